/** Blocking TLS links between coordinators, and their places in the list. */
@NullMarked
package dev.knotwork.replication.link;

import org.jspecify.annotations.NullMarked;

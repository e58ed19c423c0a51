/** A member's files, and how far they can be believed after a crash. */
@NullMarked
package dev.knotwork.replication.folder;

import org.jspecify.annotations.NullMarked;

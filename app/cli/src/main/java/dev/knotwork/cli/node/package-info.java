/** The commands that run one node in the foreground, and the credentials that nodes need. */
@NullMarked
package dev.knotwork.cli.node;

import org.jspecify.annotations.NullMarked;

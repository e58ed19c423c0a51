/** What many commands share: naming a cluster, asking it questions, and being interrupted. */
@NullMarked
package dev.knotwork.cli.common;

import org.jspecify.annotations.NullMarked;

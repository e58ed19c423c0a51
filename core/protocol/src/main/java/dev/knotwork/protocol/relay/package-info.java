/** What a hub and a coordinator both do for the nodes below them: merge claims, pass work around and poll. */
@NullMarked
package dev.knotwork.protocol.relay;

import org.jspecify.annotations.NullMarked;

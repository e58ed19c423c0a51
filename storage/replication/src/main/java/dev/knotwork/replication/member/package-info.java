/** A coordinator's members for the life of the process: starting, rebuilding and catching up, and who should lead. */
@NullMarked
package dev.knotwork.replication.member;

import org.jspecify.annotations.NullMarked;

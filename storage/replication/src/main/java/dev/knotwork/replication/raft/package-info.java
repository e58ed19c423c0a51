/**
 * Raft as a state machine with no threads, clocks, sockets or files, so that the simulator runs the same code as a
 * coordinator does. {@code Raft} takes events and holds elections, {@code Leader} sends the log, and {@code Admission}
 * makes both safe for members that lose their disks. Everything else is asked of a {@code RaftHost}.
 */
@NullMarked
package dev.knotwork.replication.raft;

import org.jspecify.annotations.NullMarked;

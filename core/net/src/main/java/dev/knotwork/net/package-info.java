/**
 * Sockets, TLS and credentials.
 *
 * <p>No caller can exhaust a listener's memory. It holds at most 1,024 sockets that are not yet admitted, and drops the
 * oldest, silent ones first. Each has 5 s for its first byte, and 20 s and 16 KB in all. Handshakes have threads of
 * their own, so they never delay an open link. A frame from a client may be 4 MB, and a message between nodes 32 MB.
 * Every frame has a CRC-32C, and a decoder allocates only for bytes that have arrived.
 *
 * <p>Nor can a slow reader. {@code Intake} holds a caller's requests back while 8 MB of its answers wait. A link closes
 * once its backlog is a quarter of the heap, from 64 to 512 MB, or 1 MB when all links' buffers together reach three
 * quarters of the heap's size.
 */
@NullMarked
package dev.knotwork.net;

import org.jspecify.annotations.NullMarked;

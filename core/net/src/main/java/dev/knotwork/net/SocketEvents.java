package dev.knotwork.net;

import io.netty.buffer.ByteBuf;

/** What happens on one socket, told in order on the thread of the {@link SocketLoop} that uses it. */
interface SocketEvents {
    /** TCP has connected. */
    default void connected() {}

    /** Some bytes have come, perhaps only a part of a TLS record. */
    void heard();

    /** Takes and releases decrypted bytes. */
    void read(ByteBuf bytes);

    /** An event of TLS, such as the end of its handshake. */
    void tlsEvent(Object event);

    /** The socket has begun or ceased to keep up with what is written to it. */
    default void writabilityChanged() {}

    void disconnected();

    void failed(Throwable cause);
}

package dev.knotwork.worker.trial;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Wire;
import dev.knotwork.worker.restart.Restart;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.function.Consumer;

/** Messages between a worker and its child. It is a socket, since user code can write to the standard streams. */
final class Pipe {
    private final SocketChannel channel;

    Pipe(SocketChannel channel) {
        this.channel = channel;
    }

    /** Starts the thread that reads, until the other process has gone. */
    void listen(Consumer<Message> onMessage, Runnable onEnd) {
        Restart.essential("pipe").start(() -> {
            try (DataInputStream in = new DataInputStream(Channels.newInputStream(channel))) {
                while (true) {
                    byte[] bytes = new byte[in.readInt()];
                    in.readFully(bytes);
                    onMessage.accept(Wire.decode(bytes));
                }
            } catch (IOException ended) {
                onEnd.run();
            }
        });
    }

    void send(Message message) {
        byte[] bytes = Wire.encode(message);
        try {
            channel.write(ByteBuffer.allocate(Integer.BYTES + bytes.length)
                    .putInt(bytes.length)
                    .put(bytes)
                    .flip());
        } catch (IOException _) {
            // The other process has gone, which the reader sees too.
        }
    }
}

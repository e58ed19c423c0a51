package dev.knotwork.worker.isolation;

import dev.knotwork.protocol.ChildMessage;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireException;
import dev.knotwork.values.Pinned;
import dev.knotwork.worker.restart.Restart;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * Messages between a worker and its child. It is a socket, since user code can write to the standard streams. Sending
 * never blocks, so a frozen child cannot stop its worker. The windows at both ends bound the queue.
 */
public final class Pipe {
    private final BlockingQueue<ChildMessage> unsent = new LinkedBlockingQueue<>();

    /** Any thread may call it, even before the other process has connected. */
    public void send(ChildMessage message) {
        Pinned.run(() -> unsent.add(message));
    }

    /** Carries messages both ways, and returns when the other process has gone. */
    public void serve(SocketChannel channel, Consumer<ChildMessage> onMessage) {
        Thread writer = Restart.essential("pipe-writer").start(() -> write(channel));
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Channels.newInputStream(channel)))) {
            while (true) {
                byte[] bytes = new byte[in.readInt()];
                in.readFully(bytes);
                onMessage.accept((ChildMessage) Wire.decode(bytes));
            }
        } catch (IOException | WireException ended) {
            writer.interrupt();
        }
    }

    private void write(SocketChannel channel) {
        DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
        try {
            while (true) {
                byte[] bytes = Wire.encode(unsent.take());
                out.writeInt(bytes.length);
                out.write(bytes);
                if (unsent.isEmpty()) {
                    out.flush();
                }
            }
        } catch (IOException | InterruptedException _) {
            // The other process has gone, which the reader sees too.
        }
    }
}

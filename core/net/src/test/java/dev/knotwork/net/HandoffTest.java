package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HandoffTest {
    @Test
    void aLoopHearsNothingMoreOfASocketThatHasLostBytes(@TempDir Path dir) {
        List<String> events = new CopyOnWriteArrayList<>();
        try (Probe probe = new Probe("worker", Credentials.create(dir))) {
            EmbeddedChannel socket = new EmbeddedChannel();
            Handoff handoff = new Handoff(probe.loop, socket);
            handoff.passTo(notingIn(events));
            socket.pipeline().addLast(handoff);

            socket.writeInbound(Unpooled.wrappedBuffer(new byte[] {1}));
            socket.pipeline().fireExceptionCaught(new OutOfMemoryError());
            socket.writeInbound(Unpooled.wrappedBuffer(new byte[] {3}));
        }

        assertThat(events).containsExactly("read 1", "heard", "failed");
    }

    private static SocketEvents notingIn(List<String> events) {
        return new SocketEvents() {
            @Override
            public void heard() {
                events.add("heard");
            }

            @Override
            public void read(ByteBuf bytes) {
                events.add("read " + bytes.readByte());
            }

            @Override
            public void tlsEvent(Object event) {}

            @Override
            public void disconnected() {}

            @Override
            public void failed(Throwable cause) {
                events.add("failed");
            }
        };
    }
}

package dev.knotwork.net;

import static org.assertj.core.api.Assertions.as;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.type;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Links keep all their rules when other threads serve their sockets, as they do between machines. */
class SocketThreadsTest extends LinkTest {
    @BeforeAll
    static void serveLoopbackToo() {
        System.setProperty(SocketThreads.PROPERTY, "2");
    }

    @AfterAll
    static void restore() {
        System.clearProperty(SocketThreads.PROPERTY);
    }

    @Test
    void aWorkerLeavesItsSocketToThemAndAClientDoesNot(@TempDir Path dir) throws Exception {
        try (Node own = new Node(dir)) {
            assertThat(own.caller.open(own.address, Node.WORKER))
                    .extracting("channel", as(type(Channel.class)))
                    .doesNotReturn(own.caller.loop.io(), Channel::eventLoop);
            assertThat(own.caller.open(own.address, Node.CLIENT))
                    .extracting("channel", as(type(Channel.class)))
                    .returns(own.caller.loop.io(), Channel::eventLoop);
        }
    }

    @Test
    void socketsAreSpreadOverTheThreads() {
        InetAddress peer = InetAddress.getLoopbackAddress();
        assertThat(SocketThreads.forPeer(peer)).isNotNull().isNotSameAs(SocketThreads.forPeer(peer));
    }
}

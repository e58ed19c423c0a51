package dev.knotwork.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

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
    void socketsAreSpreadOverTheThreads() {
        InetAddress peer = InetAddress.getLoopbackAddress();
        assertThat(SocketThreads.forPeer(peer)).isNotNull().isNotSameAs(SocketThreads.forPeer(peer));
    }
}

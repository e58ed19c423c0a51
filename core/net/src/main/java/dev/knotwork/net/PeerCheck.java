package dev.knotwork.net;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.NodeMessage.Leaving;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** A link must not outlast the certificate that opened it, or its authority. */
final class PeerCheck {
    private PeerCheck() {}

    static void make(SocketLoop loop, SocketLink link, Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            return;
        }
        SSLEngine engine = tls.engine();
        try {
            loop.credentials().requireTrusted(engine.getSession());
        } catch (SSLException e) {
            // The worker is alive, and as a rule returns with a newer certificate. If its hub took it for dead,
            // that would count against its calls and begin them all again.
            if (link.hello().role() == Hello.Role.WORKER && link.hello().service() == Hello.HUB) {
                if (engine.getUseClientMode()) {
                    link.send(new Leaving(), 0);
                } else {
                    loop.endpoint().received(link, new Leaving());
                }
            }
            link.close("the " + link + " is no longer trusted: " + e.getMessage());
        }
    }
}

package dev.knotwork.net;

import dev.knotwork.protocol.Hello;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Locale;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Whom a certificate is issued to. Each may do all that the later ones may. */
public enum Bearer {
    /** A coordinator, a hub or an operator. */
    NODE,

    /** Any function can read its worker's key, so this allows no more than a worker needs. */
    WORKER,

    CLIENT;

    /** It means something only once a trust manager has accepted the certificate. */
    static Bearer of(Certificate certificate) {
        String subject = certificate instanceof X509Certificate x509
                ? x509.getSubjectX500Principal().getName()
                : "";
        for (Bearer bearer : values()) {
            if (subject.startsWith("CN=" + bearer + ",")) {
                return bearer;
            }
        }
        return CLIENT;
    }

    /** The other end of a socket that has passed TLS. */
    static Bearer ofPeer(SslHandler tls) {
        try {
            return of(tls.engine().getSession().getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            return CLIENT;
        }
    }

    /** Who may open a link that begins so. */
    static Bearer toSay(Hello hello) {
        return switch (hello.role()) {
            case CLIENT -> CLIENT;
            case WORKER, READER -> hello.service() == Hello.HUB || hello.service() == Hello.PEER ? WORKER : NODE;
            case HUB, COORDINATOR -> NODE;
        };
    }

    /** Who may answer it. */
    static Bearer toAnswer(Hello hello) {
        return hello.service() == Hello.PEER ? WORKER : NODE;
    }

    public boolean mayActAs(Bearer other) {
        return compareTo(other) <= 0;
    }

    /** Also the name of its folder, and the common name in its certificate. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

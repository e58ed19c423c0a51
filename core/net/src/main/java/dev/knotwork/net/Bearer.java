package dev.knotwork.net;

import dev.knotwork.protocol.Hello;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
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

    /** A person, or all who share the folder of this name. */
    CLIENT;

    /** It means something only once a trust manager has accepted the certificate. */
    static Bearer of(Certificate certificate) {
        String name = certificate instanceof X509Certificate x509 ? commonName(x509) : "";
        return name.equals(NODE.toString()) ? NODE : name.equals(WORKER.toString()) ? WORKER : CLIENT;
    }

    static String commonName(X509Certificate certificate) {
        String subject = certificate.getSubjectX500Principal().getName();
        return subject.startsWith("CN=") ? subject.substring(3, (subject + ",").indexOf(',')) : "";
    }

    /** That of the other end of a socket that has passed TLS. */
    static X509Certificate certificateOf(SslHandler tls) {
        try {
            return (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
        } catch (SSLPeerUnverifiedException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Bearer ofPeer(SslHandler tls) {
        return of(certificateOf(tls));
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

    /** The alternative name that marks a certificate as meant for such a bearer. */
    String dnsName() {
        return "knotwork-" + this;
    }

    /** Also the name of its folder, and the common name in its certificate. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

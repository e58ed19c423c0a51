package dev.knotwork.net;

import dev.knotwork.protocol.Hello;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;

/** Whom a certificate is issued to. Each may do all that the later ones may. */
public enum Bearer {
    /** A coordinator, a hub or an operator. */
    NODE,

    /** Any function can read its worker's key, so this allows no more than a worker needs. */
    WORKER,

    /** A person, or all who share the folder of this name. */
    CLIENT;

    /** The kinds of alternative name that give a role, as RFC 5280 numbers them. An authority's limits hold for one kind each. */
    private static final int DNS_NAME = 2;

    private static final int URI = 6;

    /**
     * Of the roles that its alternative names give, the one that its subject begins with, and otherwise the least. Only Knotwork's
     * own authorities, which sign for nothing else, give one by the subject alone. It means something only once a trust manager has
     * accepted the certificate.
     */
    static Bearer of(X509Certificate certificate) {
        String subject = certificate.getSubjectX500Principal().getName() + ",";
        for (Bearer bearer : List.of(NODE, WORKER)) {
            if (subject.startsWith("CN=" + bearer + ",")
                    && (Authorities.isKnotworks(certificate.getIssuerX500Principal())
                            || bearer.isNamedIn(certificate))) {
                return bearer;
            }
        }
        return Stream.of(CLIENT, WORKER, NODE)
                .filter(bearer -> bearer.isNamedIn(certificate))
                .findFirst()
                .orElse(CLIENT);
    }

    /** An authority that may issue only the firm's own DNS names can give the URI. */
    boolean isNamedIn(X509Certificate certificate) {
        try {
            return Stream.ofNullable(certificate.getSubjectAlternativeNames())
                    .flatMap(Collection::stream)
                    .anyMatch(name -> name.equals(List.of(DNS_NAME, dnsName()))
                            || name.equals(List.of(URI, "urn:knotwork:" + this)));
        } catch (CertificateParsingException _) {
            return false;
        }
    }

    /** The most specific, if there are several, as in {@code CN=ann,CN=Users,DC=firm}. */
    static String commonName(X509Certificate certificate) {
        try {
            return new LdapName(certificate.getSubjectX500Principal().getName())
                    .getRdns().reversed().stream()
                            .filter(part -> part.getType().equals("CN") && part.getValue() instanceof String)
                            .map(part -> (String) part.getValue())
                            .findFirst()
                            .orElse("");
        } catch (InvalidNameException _) {
            return "";
        }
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

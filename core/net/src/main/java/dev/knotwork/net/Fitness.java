package dev.knotwork.net;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/**
 * What a certificate must say, whoever has signed it. A firm's own authority signs for other ends too, and sets dates. Those
 * that Knotwork makes are valid from 1970 to 9999, so a wrong clock stops none of them.
 */
final class Fitness {
    private Fitness() {}

    /** @param whose begins the message, as in "its certificate" */
    static void require(X509Certificate certificate, String whose) throws CertificateException {
        requireCurrent(certificate, whose);
        if (!isMeantForKnotwork(certificate)) {
            throw new CertificateException(whose + " was not issued for Knotwork: it needs a subject that begins with"
                    + " CN=, and the DNS name " + Bearer.of(certificate).dnsName() + " among its alternative names");
        }
    }

    static void requireCurrent(X509Certificate certificate, String whose) throws CertificateException {
        Instant now = Instant.now();
        Instant from = certificate.getNotBefore().toInstant();
        Instant until = certificate.getNotAfter().toInstant();
        if (now.isAfter(until)) {
            throw new CertificateException(whose + " expired at " + until);
        }
        if (now.isBefore(from)) {
            throw new CertificateException(whose + " is not valid until " + from);
        }
    }

    /** A user's name could be any host's. A node's or a worker's tells by itself, unless it has a host's names beside it. */
    private static boolean isMeantForKnotwork(X509Certificate certificate) throws CertificateException {
        Bearer bearer = Bearer.of(certificate);
        var names = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of());
        return names.isEmpty()
                ? bearer != Bearer.CLIENT
                : !Bearer.commonName(certificate).isEmpty()
                        && names.stream().anyMatch(name -> bearer.dnsName().equals(name.get(1)));
    }
}

package dev.knotwork.net;

import dev.knotwork.protocol.Caller;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;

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
            throw new CertificateException(
                    whose + " was not issued for Knotwork: it needs knotwork-node, knotwork-worker or"
                            + " knotwork-client among its alternative DNS names, and a client's needs the user's name as its CN,"
                            + " in visible characters and other than node, worker and operator");
        }
    }

    static void requireCurrent(X509Certificate certificate, String whose) throws CertificateException {
        Instant now = Instant.now();
        Instant from = certificate.getNotBefore().toInstant();
        Instant until = certificate.getNotAfter().toInstant();
        if (now.isAfter(until)) {
            throw new CertificateExpiredException(whose + " expired at " + until);
        }
        if (now.isBefore(from)) {
            throw new CertificateNotYetValidException(whose + " is not valid until " + from);
        }
    }

    static boolean isCurrent(X509Certificate certificate) {
        try {
            requireCurrent(certificate, "");
            return true;
        } catch (CertificateException _) {
            return false;
        }
    }

    /** Whatever names no role is taken for a client's at first, and a user's name could be any host's. */
    private static boolean isMeantForKnotwork(X509Certificate certificate) {
        return Bearer.of(certificate) != Bearer.CLIENT
                || (Bearer.CLIENT.isNamedIn(certificate) && Caller.isUsersName(Bearer.commonName(certificate)));
    }
}

package dev.knotwork.net;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Comparator;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts what one of a cluster's authorities signed itself, if it has {@link Fitness}. Host names play no part, and neither do
 * chains. Only the first authority vouches for nodes and workers.
 */
final class Trust extends X509ExtendedTrustManager {
    private final List<X509Certificate> authorities;
    private final Bearer leastCaller;
    private final Bearer leastServer;

    Trust(List<X509Certificate> authorities, Bearer leastCaller, Bearer leastServer) {
        this.authorities = authorities;
        this.leastCaller = leastCaller;
        this.leastServer = leastServer;
    }

    private void check(X509Certificate[] chain, Bearer least) throws CertificateException {
        if (chain.length == 0) {
            throw new CertificateException("it showed no certificate");
        }
        if (chain[0].getBasicConstraints() >= 0) {
            throw new CertificateException("its certificate is an authority's, which is only for issuing others");
        }
        Bearer shown = Bearer.of(chain[0]);
        List<X509Certificate> competent = shown == Bearer.CLIENT ? authorities : authorities.subList(0, 1);
        // An authority that has been renewed with its old key may be listed twice.
        X509Certificate signer = competent.stream()
                .filter(authority -> hasSigned(authority, chain[0]))
                .max(Comparator.comparing(X509Certificate::getNotAfter))
                .orElseThrow(() -> new CertificateException("its certificate is from another cluster"));
        Fitness.require(chain[0], "its certificate");
        Fitness.requireCurrent(signer, "the certificate of its authority");
        require(shown, least);
    }

    static boolean hasSigned(X509Certificate authority, X509Certificate certificate) {
        try {
            certificate.verify(authority.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    static void require(Bearer shown, Bearer least) throws CertificateException {
        if (!shown.mayActAs(least)) {
            throw new CertificateException("its certificate is a " + shown + "'s, and a " + least + "'s is needed");
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        check(chain, leastCaller);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        check(chain, leastCaller);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        check(chain, leastCaller);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        check(chain, leastServer);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        check(chain, leastServer);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        check(chain, leastServer);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.toArray(X509Certificate[]::new);
    }
}

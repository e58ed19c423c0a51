package dev.knotwork.net;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts what one authority signed itself. Host names play no part, and neither do chains: the authority issues only
 * one certificate for each {@link Bearer}.
 */
final class Trust extends X509ExtendedTrustManager {
    private final X509Certificate authority;
    private final Bearer leastCaller;
    private final Bearer leastServer;

    Trust(X509Certificate authority, Bearer leastCaller, Bearer leastServer) {
        this.authority = authority;
        this.leastCaller = leastCaller;
        this.leastServer = leastServer;
    }

    private void check(X509Certificate[] chain, Bearer least) throws CertificateException {
        if (chain.length == 0) {
            throw new CertificateException("it showed no certificate");
        }
        try {
            chain[0].verify(authority.getPublicKey());
        } catch (GeneralSecurityException e) {
            throw new CertificateException("its certificate is from another cluster", e);
        }
        require(Bearer.of(chain[0]), least);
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
        return new X509Certificate[] {authority};
    }
}

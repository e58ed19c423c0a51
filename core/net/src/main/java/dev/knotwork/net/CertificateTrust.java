package dev.knotwork.net;

import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/** Trusts a certificate that the {@link Authorities} vouch for, if its role is enough. Host names play no part. */
final class CertificateTrust extends X509ExtendedTrustManager {
    private final Authorities authorities;
    private final Bearer leastCaller;
    private final Bearer leastServer;

    CertificateTrust(Authorities authorities, Bearer leastCaller, Bearer leastServer) {
        this.authorities = authorities;
        this.leastCaller = leastCaller;
        this.leastServer = leastServer;
    }

    private void check(X509Certificate[] chain, Bearer least) throws CertificateException {
        require(
                Bearer.of(
                        authorities.vouchFor(List.of(chain), "its certificate").getFirst()),
                least);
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
        return authorities.all().toArray(X509Certificate[]::new);
    }
}

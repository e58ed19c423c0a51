package dev.knotwork.net;

import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * Trusts what one authority signed itself. Host names play no part, and neither do chains: the authority issues only
 * the nodes' certificate and the clients'.
 */
final class Trust extends X509ExtendedTrustManager {
    private final X509Certificate authority;
    private final boolean admitsClients;

    Trust(X509Certificate authority, boolean admitsClients) {
        this.authority = authority;
        this.admitsClients = admitsClients;
    }

    private void check(X509Certificate[] chain, boolean mayBeClient) throws CertificateException {
        if (chain.length == 0) {
            throw new CertificateException("it showed no certificate");
        }
        try {
            chain[0].verify(authority.getPublicKey());
        } catch (GeneralSecurityException e) {
            throw new CertificateException("its certificate is from another cluster", e);
        }
        if (!mayBeClient && !Credentials.isNode(chain[0])) {
            throw new CertificateException("its certificate is a client's, and a node's is needed");
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type) throws CertificateException {
        check(chain, admitsClients);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        check(chain, admitsClients);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        check(chain, admitsClients);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type) throws CertificateException {
        check(chain, false);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, Socket socket) throws CertificateException {
        check(chain, false);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String type, SSLEngine engine) throws CertificateException {
        check(chain, false);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[] {authority};
    }
}

package dev.knotwork.net;

import dev.knotwork.protocol.Certified;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** What a folder of credentials held at one time. */
final class Papers {
    final Authorities authorities;

    /** The holder's own certificate, and then those of any authorities between it and a trusted one. */
    final List<X509Certificate> chain;

    final PrivateKey key;
    final Bearer bearer;

    /** They are not shared with later papers, since a resumed session would go on showing this certificate. */
    private final Map<List<Bearer>, SSLContext> contexts = new ConcurrentHashMap<>();

    private volatile boolean keyFits;
    private volatile @Nullable Certified certified;

    Papers(Authorities authorities, List<X509Certificate> chain, PrivateKey key) {
        this.authorities = authorities;
        this.chain = chain;
        this.key = key;
        bearer = Bearer.of(certificate());
    }

    X509Certificate certificate() {
        return chain.getFirst();
    }

    /** Throws if these show by themselves that nobody will accept them. A client need not know its own authority. */
    void requireSound(String whose) throws CertificateException {
        Fitness.require(certificate(), whose);
        if (bearer != Bearer.CLIENT) {
            var _ = authorities.vouchFor(chain, whose);
        }
        if (!keyFits()) {
            throw new CertificateException(whose + " does not belong to the key beside it");
        }
    }

    boolean keyFits() {
        boolean fits = keyFits || signsAsCertified();
        keyFits = fits;
        return fits;
    }

    private boolean signsAsCertified() {
        try {
            String kind = key.getAlgorithm();
            Signature signature = Signature.getInstance(
                    kind.equals("EC") ? "SHA256withECDSA" : kind.equals("RSA") ? "SHA256withRSA" : kind);
            signature.initSign(key);
            byte[] signed = signature.sign();
            signature.initVerify(certificate().getPublicKey());
            return signature.verify(signed);
        } catch (GeneralSecurityException _) {
            return false;
        }
    }

    Certified certified() {
        Certified known = certified;
        if (known == null) {
            List<X509Certificate> path = ownPath();
            X509Certificate first = path.stream()
                    .min(Comparator.comparing(X509Certificate::getNotAfter))
                    .orElseThrow();
            known = new Certified(
                    first.getNotBefore().toInstant().getEpochSecond(),
                    first.getNotAfter().toInstant().getEpochSecond(),
                    tagOf(path.getLast()),
                    tagsOf(authorities.ofNodes()),
                    tagsOf(authorities.all()));
            certified = known;
        }
        return known;
    }

    private List<X509Certificate> ownPath() {
        try {
            return authorities.vouchFor(chain, "");
        } catch (CertificateException _) {
            return chain;
        }
    }

    private static List<Integer> tagsOf(List<X509Certificate> authorities) {
        return authorities.stream()
                .map(Papers::tagOf)
                .distinct()
                .limit(Certified.MOST_TRUSTED)
                .toList();
    }

    private static int tagOf(X509Certificate authority) {
        return Arrays.hashCode(authority.getPublicKey().getEncoded());
    }

    SSLContext tls(Bearer leastCaller, Bearer leastServer) {
        return contexts.computeIfAbsent(List.of(leastCaller, leastServer), _ -> {
            try {
                SSLContext context = SSLContext.getInstance("TLSv1.3");
                context.init(
                        new KeyManager[] {new Identity(chain, key)},
                        new TrustManager[] {new CertificateTrust(authorities, leastCaller, leastServer)},
                        null);
                return context;
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(e);
            }
        });
    }
}

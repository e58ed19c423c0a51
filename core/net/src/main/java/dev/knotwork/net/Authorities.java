package dev.knotwork.net;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CertificateException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathBuilderResult;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;

/** Whose word a process takes, for each role. The JDK finds and validates the path from a certificate to one of them. */
final class Authorities {
    private static final int MOST_REMEMBERED = 4096;

    /** As many as a serial number may have. */
    private static final int PROOF_BYTES = 20;

    private final List<X509Certificate> ofNodes;
    private final List<X509Certificate> all;

    /** Every open link is checked each second, and most show the same chain. */
    private final Map<List<X509Certificate>, List<X509Certificate>> paths = new ConcurrentHashMap<>();

    /**
     * @param ofNodes these vouch for anybody
     * @param ofUsers these vouch for clients only
     */
    Authorities(List<X509Certificate> ofNodes, List<X509Certificate> ofUsers) {
        this.ofNodes = ofNodes.stream().distinct().toList();
        all = Stream.concat(ofNodes.stream(), ofUsers.stream()).distinct().toList();
    }

    List<X509Certificate> ofNodes() {
        return ofNodes;
    }

    /** Those of the nodes come first. */
    List<X509Certificate> all() {
        return all;
    }

    Authorities and(Authorities more) {
        return new Authorities(
                Stream.concat(ofNodes.stream(), more.ofNodes.stream()).toList(),
                Stream.concat(all.stream(), more.all.stream()).toList());
    }

    /** All that a worker or a client needs, since no client is ever at the other end of their links. */
    Authorities withoutUsers() {
        return new Authorities(ofNodes, List.of());
    }

    /** Credentials from before there were users have none but the authorities that Knotwork made for their nodes. */
    boolean knowUsers() {
        return all.size() > ofNodes.size() || !ofNodes.stream().allMatch(Authorities::isKnotworks);
    }

    static boolean isKnotworks(X509Certificate authority) {
        return isKnotworks(authority.getSubjectX500Principal());
    }

    static boolean isKnotworks(X500Principal authority) {
        return authority.getName().matches("CN=authority,OU=\\w+,O=Knotwork \\w+");
    }

    /**
     * Tells one of a user's certificates from the others. Knotwork draws a serial number, and keeps it through a rotation. A firm's
     * authorities may each count from 1, so theirs go by a digest.
     */
    static String proofOf(X509Certificate certificate) {
        if (isKnotworks(certificate.getIssuerX500Principal())) {
            return certificate.getSerialNumber().toString(16);
        }
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(certificate.getEncoded());
            return HexFormat.of().formatHex(digest, 0, PROOF_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /**
     * Returns the certificates from the first of a chain up to an authority for its role, or throws if there is no such path now.
     *
     * @param whose begins the message, as in "its certificate"
     */
    List<X509Certificate> vouchFor(List<X509Certificate> chain, String whose) throws CertificateException {
        List<X509Certificate> path = paths.get(chain);
        if (path == null || !path.stream().allMatch(Fitness::isCurrent)) {
            path = find(chain, whose);
            if (paths.size() >= MOST_REMEMBERED) {
                paths.clear();
            }
            paths.put(chain, path);
        }
        return path;
    }

    private List<X509Certificate> find(List<X509Certificate> chain, String whose) throws CertificateException {
        if (chain.isEmpty()) {
            throw new CertificateException("it showed no certificate");
        }
        X509Certificate own = chain.getFirst();
        if (own.getBasicConstraints() >= 0 || all.contains(own)) {
            throw new CertificateException(whose + " is an authority's, which is only for issuing others");
        }
        Fitness.require(own, whose);
        List<X509Certificate> competent = Bearer.of(own) == Bearer.CLIENT ? all : ofNodes;
        Optional<List<X509Certificate>> path = build(chain, latestOf(competent));
        if (path.isPresent()) {
            return path.get();
        }
        // The JDK gives no cause, so the usual ones are looked for.
        for (X509Certificate link : build(chain, competent).orElse(chain)) {
            Fitness.requireCurrent(link, link.equals(own) ? whose : "the certificate of its authority");
        }
        throw new CertificateException(
                whose + " is from another cluster, or has no valid chain to an authority for " + Bearer.of(own) + "s");
    }

    /** The JDK ignores an authority's own dates. One that has been renewed with its old key may be listed twice. */
    private static Collection<X509Certificate> latestOf(List<X509Certificate> authorities) {
        return authorities.stream()
                .filter(Fitness::isCurrent)
                .collect(toMap(
                        one -> List.of(one.getSubjectX500Principal(), one.getPublicKey()),
                        one -> one,
                        BinaryOperator.maxBy(Comparator.comparing(X509Certificate::getNotAfter))))
                .values();
    }

    private static Optional<List<X509Certificate>> build(
            List<X509Certificate> chain, Collection<X509Certificate> anchors) {
        try {
            X509CertSelector target = new X509CertSelector();
            target.setCertificate(chain.getFirst());
            PKIXBuilderParameters parameters = new PKIXBuilderParameters(
                    anchors.stream().map(one -> new TrustAnchor(one, null)).collect(toSet()), target);
            parameters.setRevocationEnabled(false);
            parameters.addCertStore(CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
            var found = (PKIXCertPathBuilderResult)
                    CertPathBuilder.getInstance("PKIX").build(parameters);
            return Optional.of(Stream.concat(
                            found.getCertPath().getCertificates().stream().map(X509Certificate.class::cast),
                            Stream.of(found.getTrustAnchor().getTrustedCert()))
                    .toList());
        } catch (GeneralSecurityException _) {
            return Optional.empty();
        }
    }
}

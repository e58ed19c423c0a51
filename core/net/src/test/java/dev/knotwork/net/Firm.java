package dev.knotwork.net;

import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/**
 * An authority that is not Knotwork's. Dates are in days from now.
 *
 * @param path its own certificate, and then those above it
 */
record Firm(X500Principal name, KeyPair keys, List<X509Certificate> path) {
    static Firm root(String kind, double from, double until) throws Exception {
        return new Firm(new X500Principal("CN=Firm CA,O=Firm"), newKeys(kind), List.of()).renewed(from, until);
    }

    Firm renewed(double from, double until) throws Exception {
        return new Firm(
                name,
                keys,
                List.of(sign(name.getName(), null, new BasicConstraints(true), from, until, keys.getPublic())));
    }

    /** @param depth how many authorities may be under that one, or -1 if it is none itself */
    Firm under(String subject, int depth, double from, double until) throws Exception {
        KeyPair own = newKeys(keys.getPublic().getAlgorithm());
        var constraints = depth < 0 ? new BasicConstraints(false) : new BasicConstraints(depth);
        X509Certificate issued = sign(subject, null, constraints, from, until, own.getPublic());
        return new Firm(
                new X500Principal(subject),
                own,
                Stream.concat(Stream.of(issued), path.stream()).toList());
    }

    X509Certificate certificate() {
        return path.getFirst();
    }

    /** @param names the alternative names, with spaces between them */
    Papers papers(String subject, @Nullable String names, double from, double until, String kind) throws Exception {
        KeyPair own = newKeys(kind);
        X509Certificate issued = sign(subject, names, new BasicConstraints(false), from, until, own.getPublic());
        return new Papers(
                new Authorities(List.of(path.getLast()), List.of()),
                Stream.concat(Stream.of(issued), path.stream().limit(path.size() - 1))
                        .toList(),
                own.getPrivate());
    }

    private X509Certificate sign(
            String subject, @Nullable String names, BasicConstraints kind, double from, double until, PublicKey key)
            throws Exception {
        var builder = new JcaX509v3CertificateBuilder(
                        name, BigInteger.ONE, inDays(from), inDays(until), new X500Principal(subject), key)
                .addExtension(Extension.basicConstraints, true, kind);
        if (names != null) {
            GeneralName[] each =
                    Stream.of(names.split(" ")).map(Firm::alternativeName).toArray(GeneralName[]::new);
            builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(each));
        }
        String algorithm = keys.getPublic().getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
        var signer = new JcaContentSignerBuilder(algorithm).build(keys.getPrivate());
        return PemFolder.parse(builder.build(signer).getEncoded()).getFirst();
    }

    private static GeneralName alternativeName(String text) {
        return text.startsWith("email:")
                ? new GeneralName(GeneralName.rfc822Name, text.substring("email:".length()))
                : new GeneralName(
                        text.contains(":") ? GeneralName.uniformResourceIdentifier : GeneralName.dNSName, text);
    }

    private static KeyPair newKeys(String kind) throws Exception {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(kind);
        if (kind.equals("RSA")) {
            generator.initialize(2048);
        }
        return kind.equals("EC") ? Authority.newKeys() : generator.generateKeyPair();
    }

    private static Date inDays(double days) {
        return Date.from(Instant.now().plus(Duration.ofSeconds(Math.round(days * 86_400))));
    }
}

package dev.knotwork.net;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Issues certificates. A cluster has two: that of its nodes, whose key is forgotten at once, and that of its users. The client's
 * jar leaves out Bouncy Castle, so a client must never load this class.
 */
final class Authority {
    /** No dates to speak of, so that neither a wrong clock nor an anniversary stops a cluster. */
    private static final Instant FOR_EVER = Instant.parse("9999-12-31T23:59:59Z");

    private static final SecureRandom RANDOM = new SecureRandom();
    private final KeyPair keys;
    private final X500Principal ownName;

    /** @param unit the organizational unit in every name that it issues */
    Authority(String unit) throws GeneralSecurityException {
        keys = newKeys();
        ownName = new X500Principal(
                "CN=authority,OU=" + unit + ",O=Knotwork " + HexFormat.of().toHexDigits(RANDOM.nextLong()));
    }

    Authority(X509Certificate own, PrivateKey key) {
        keys = new KeyPair(own.getPublicKey(), key);
        ownName = own.getSubjectX500Principal();
    }

    static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    PrivateKey key() {
        return keys.getPrivate();
    }

    byte[] ownCertificate() throws GeneralSecurityException, IOException {
        return sign(begin("authority", keys.getPublic(), newSerial())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(true))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
    }

    /** A client's certificate is no good for a server. */
    byte[] issue(Bearer bearer, String name, PublicKey key) throws GeneralSecurityException, IOException {
        return issue(bearer, name, key, newSerial());
    }

    static BigInteger newSerial() {
        return new BigInteger(120, RANDOM).setBit(120);
    }

    byte[] issue(Bearer bearer, String name, PublicKey key, BigInteger serial)
            throws GeneralSecurityException, IOException {
        // Curl and Prometheus verify no server that lacks such a name.
        GeneralNames names = new GeneralNames(new GeneralName(GeneralName.dNSName, bearer.dnsName()));
        KeyPurposeId[] purposes = bearer != Bearer.CLIENT
                ? new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth}
                : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
        return sign(begin(name, key, serial)
                .addExtension(Extension.subjectAlternativeName, false, names)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, true, new ExtendedKeyUsage(purposes)));
    }

    private X509v3CertificateBuilder begin(String subject, PublicKey key, BigInteger serial)
            throws GeneralSecurityException, IOException {
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        ownName, serial, Date.from(Instant.EPOCH), Date.from(FOR_EVER), name(subject), key)
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private byte[] sign(X509v3CertificateBuilder certificate) throws GeneralSecurityException, IOException {
        try {
            return certificate
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate()))
                    .getEncoded();
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private X500Principal name(String common) {
        return new X500Principal(ownName.getName().replace("CN=authority,", "CN=" + common + ","));
    }
}

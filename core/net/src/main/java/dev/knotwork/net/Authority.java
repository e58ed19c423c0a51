package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.util.HexFormat;
import javax.security.auth.x500.X500Principal;

/**
 * Issues one cluster's certificates, and is then forgotten along with its key. The JDK makes the keys and signatures,
 * but has no public way to lay out a certificate, so the few fields of RFC 5280 that we need are written here.
 */
final class Authority {
    private static final int BOOLEAN = 0x01;
    private static final int INTEGER = 0x02;
    private static final int BITS = 0x03;
    private static final int OCTETS = 0x04;
    private static final int UTC_TIME = 0x17;
    private static final int LONG_TIME = 0x18;
    private static final int SEQUENCE = 0x30;
    private static final int DNS_NAME = 0x82;
    private static final int VERSION = 0xa0;
    private static final int EXTENSIONS = 0xa3;

    private static final byte[] TRUE = der(BOOLEAN, new byte[] {-1});
    private static final byte[] ECDSA_SHA256 = der(SEQUENCE, oid("2a8648ce3d040302"));
    private static final byte[] BASIC_CONSTRAINTS = oid("551d13");
    private static final byte[] OTHER_NAMES = oid("551d11");
    private static final byte[] KEY_USAGE = oid("551d0f");
    private static final byte[] EXTENDED_KEY_USAGE = oid("551d25");
    private static final byte[] MAY_SERVE = oid("2b06010505070301");
    private static final byte[] MAY_CONNECT = oid("2b06010505070302");
    private static final byte[] SIGNS_DATA = der(BITS, new byte[] {7, (byte) 0x80});
    private static final byte[] SIGNS_CERTIFICATES = der(BITS, new byte[] {2, 0x04});

    /** No dates to speak of, so that neither a wrong clock nor an anniversary stops a cluster. */
    private static final byte[] ALWAYS = der(
            SEQUENCE,
            der(UTC_TIME, "700101000000Z".getBytes(UTF_8)),
            der(LONG_TIME, "99991231235959Z".getBytes(UTF_8)));

    private final SecureRandom random = new SecureRandom();
    private final KeyPair keys = newKeys();
    private final String cluster;

    /** @param unit the organizational unit in every name that it issues */
    Authority(String unit) throws GeneralSecurityException {
        cluster = ",OU=" + unit + ",O=Knotwork " + HexFormat.of().toHexDigits(random.nextLong());
    }

    static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    byte[] ownCertificate() throws GeneralSecurityException {
        return sign(
                "authority",
                keys.getPublic(),
                extension(BASIC_CONSTRAINTS, der(SEQUENCE, TRUE)),
                extension(KEY_USAGE, SIGNS_CERTIFICATES));
    }

    /** Only a node's certificate is good for a server, which is how the two kinds are told apart. */
    byte[] issue(boolean node, PublicKey key) throws GeneralSecurityException {
        String kind = node ? "node" : "client";
        return sign(
                kind,
                key,
                // Knotwork ignores this name, but curl and Prometheus verify no server that lacks one.
                extension(OTHER_NAMES, der(SEQUENCE, der(DNS_NAME, ("knotwork-" + kind).getBytes(UTF_8)))),
                extension(BASIC_CONSTRAINTS, der(SEQUENCE)),
                extension(KEY_USAGE, SIGNS_DATA),
                extension(
                        EXTENDED_KEY_USAGE, node ? der(SEQUENCE, MAY_SERVE, MAY_CONNECT) : der(SEQUENCE, MAY_CONNECT)));
    }

    private byte[] sign(String subject, PublicKey key, byte[]... extensions) throws GeneralSecurityException {
        byte[] body = der(
                SEQUENCE,
                der(VERSION, der(INTEGER, new byte[] {2})),
                der(INTEGER, new BigInteger(120, random).setBit(120).toByteArray()),
                ECDSA_SHA256,
                name("authority"),
                ALWAYS,
                name(subject),
                key.getEncoded(),
                der(EXTENSIONS, der(SEQUENCE, extensions)));
        Signature signature = Signature.getInstance("SHA256withECDSA");
        signature.initSign(keys.getPrivate());
        signature.update(body);
        return der(SEQUENCE, body, ECDSA_SHA256, der(BITS, new byte[1], signature.sign()));
    }

    private byte[] name(String common) {
        return new X500Principal("CN=" + common + cluster).getEncoded();
    }

    private static byte[] extension(byte[] id, byte[] value) {
        return der(SEQUENCE, id, TRUE, der(OCTETS, value));
    }

    private static byte[] oid(String hex) {
        return der(0x06, HexFormat.of().parseHex(hex));
    }

    private static byte[] der(int tag, byte[]... parts) {
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        for (byte[] part : parts) {
            content.writeBytes(part);
        }
        int length = content.size();
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(tag);
        if (length > 0xff) {
            out.write(0x82);
            out.write(length >> 8);
        } else if (length > 0x7f) {
            out.write(0x81);
        }
        out.write(length);
        out.writeBytes(content.toByteArray());
        return out.toByteArray();
    }
}

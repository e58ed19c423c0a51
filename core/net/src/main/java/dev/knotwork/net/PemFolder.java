package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.values.DurableFolders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The files of one holder's credentials, which only their owner may read. */
final class PemFolder {
    private static final String AUTHORITIES = "ca.pem";
    private static final String CERTIFICATE = "cert.pem";
    private static final String KEY = "key.pem";

    /** The authorities that may issue nodes and workers. Without this file, only the first in {@code ca.pem} may. */
    static final String NODE_AUTHORITIES = "node-ca.pem";

    /** What the files held at one look. */
    record Texts(String authorities, Optional<String> nodeAuthorities, String chain, String key) {
        static Texts in(Path folder) throws IOException {
            Path ofNodes = folder.resolve(NODE_AUTHORITIES);
            return new Texts(
                    read(folder.resolve(AUTHORITIES)),
                    Files.notExists(ofNodes, NOFOLLOW_LINKS) ? Optional.empty() : Optional.of(read(ofNodes)),
                    read(folder.resolve(CERTIFICATE)),
                    read(folder.resolve(KEY)));
        }

        Papers parse() throws GeneralSecurityException {
            List<X509Certificate> listed = certificatesIn(AUTHORITIES, authorities);
            List<X509Certificate> ofNodes = nodeAuthorities.isPresent()
                    ? certificatesIn(NODE_AUTHORITIES, nodeAuthorities.get())
                    : listed.subList(0, 1);
            List<X509Certificate> own = certificatesIn(CERTIFICATE, chain);
            return new Papers(new Authorities(ofNodes, listed), own, keyIn(key, own.getFirst()));
        }
    }

    private PemFolder() {}

    static boolean exists(Path folder) {
        return Files.exists(folder.resolve(CERTIFICATE));
    }

    static Papers papers(Path folder) throws IOException, GeneralSecurityException {
        return Texts.in(folder).parse();
    }

    private static String read(Path file) throws IOException {
        return Files.readString(file, ISO_8859_1);
    }

    /** The JDK drops a last certificate that has no end, and says nothing. */
    private static List<X509Certificate> certificatesIn(String file, String text) throws CertificateException {
        if (text.isEmpty() || text.lastIndexOf("-----BEGIN") > text.lastIndexOf("-----END")) {
            throw new CertificateException(file + " is cut short");
        }
        return parse(text.getBytes(ISO_8859_1));
    }

    private static PrivateKey keyIn(String text, X509Certificate certificate) throws GeneralSecurityException {
        Matcher block =
                Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]*)-----END").matcher(text);
        if (!block.find()) {
            throw new InvalidKeyException(KEY + " holds no key in PKCS #8 without a password."
                    + " `openssl pkcs8 -topk8 -nocrypt` converts one");
        }
        return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(block.group(1))));
    }

    static List<X509Certificate> parse(byte[] encoded) throws CertificateException {
        var found = CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(encoded));
        if (found.isEmpty()) {
            throw new CertificateException("a file holds no certificate");
        }
        return found.stream().map(X509Certificate.class::cast).toList();
    }

    /** The folder appears whole or not at all, and replaces none that holds anything. */
    static void write(Path folder, Papers papers) throws IOException, GeneralSecurityException {
        Path parent =
                createPrivate(Objects.requireNonNull(folder.toAbsolutePath().getParent()));
        Path draft = Files.createTempDirectory(parent, ".new");
        setAuthorities(draft, papers.authorities);
        setHolder(draft, papers);
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        DurableFolders.sync(parent);
    }

    /** A file that has been there stays, since copying a folder over another removes nothing. */
    static void setAuthorities(Path folder, Authorities authorities) throws IOException, GeneralSecurityException {
        if (authorities.ofNodes().size() > 1 || Files.exists(folder.resolve(NODE_AUTHORITIES))) {
            replace(folder, NODE_AUTHORITIES, pem(authorities.ofNodes()));
        }
        replace(folder, AUTHORITIES, pem(authorities.all()));
        DurableFolders.sync(folder);
    }

    static void setHolder(Path folder, Papers papers) throws IOException, GeneralSecurityException {
        replace(folder, KEY, pem("PRIVATE KEY", papers.key.getEncoded()));
        replace(folder, CERTIFICATE, pem(papers.chain));
        DurableFolders.sync(folder);
    }

    static void remove(Path dir) throws IOException {
        try (var files = Files.walk(dir)) {
            for (Path file : files.toList().reversed()) {
                Files.delete(file);
            }
        }
    }

    static Path createPrivate(Path dir) throws IOException {
        return DurableFolders.create(dir, permissions("rwx------"));
    }

    static FileAttribute<?> permissions(String modes) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(modes));
    }

    private static void replace(Path folder, String file, String text) throws IOException {
        Path draft = Files.createTempFile(folder, ".new", "", permissions("rw-------"));
        Files.move(
                Files.writeString(draft, text, US_ASCII, WRITE, SYNC),
                folder.resolve(file),
                StandardCopyOption.ATOMIC_MOVE);
    }

    private static String pem(List<X509Certificate> certificates) throws CertificateException {
        StringBuilder text = new StringBuilder();
        for (X509Certificate certificate : certificates) {
            text.append(pem("CERTIFICATE", certificate.getEncoded()));
        }
        return text.toString();
    }

    private static String pem(String label, byte[] der) {
        String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
    }
}

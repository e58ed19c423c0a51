package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.US_ASCII;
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
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/** The three files of one holder's credentials, which only their owner may read. */
final class PemFolder {
    private static final String AUTHORITIES = "ca.pem";
    private static final String CERTIFICATE = "cert.pem";
    private static final String KEY = "key.pem";

    private PemFolder() {}

    static boolean exists(Path folder) {
        return Files.exists(folder.resolve(CERTIFICATE));
    }

    /** That of the nodes comes first. */
    static List<X509Certificate> authorities(Path folder) throws IOException, GeneralSecurityException {
        return parse(Files.readAllBytes(folder.resolve(AUTHORITIES)));
    }

    static X509Certificate certificate(Path folder) throws IOException, GeneralSecurityException {
        return parse(Files.readAllBytes(folder.resolve(CERTIFICATE))).getFirst();
    }

    static PrivateKey key(Path folder) throws IOException, GeneralSecurityException {
        String base64 = Files.readString(folder.resolve(KEY)).replaceAll("-----[A-Z ]+-----", "");
        return KeyFactory.getInstance("EC")
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    }

    static List<X509Certificate> parse(byte[] encoded) throws CertificateException {
        var found = CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(encoded));
        if (found.isEmpty()) {
            throw new CertificateException("a file holds no certificate");
        }
        return found.stream().map(X509Certificate.class::cast).toList();
    }

    /** The folder appears whole or not at all, and replaces none that holds anything. */
    static void write(Path folder, X509Certificate authority, X509Certificate certificate, PrivateKey key)
            throws IOException, GeneralSecurityException {
        Path parent =
                createPrivate(Objects.requireNonNull(folder.toAbsolutePath().getParent()));
        Path draft = Files.createTempDirectory(parent, ".new");
        replace(draft, AUTHORITIES, pem("CERTIFICATE", authority.getEncoded()));
        replace(draft, KEY, pem("PRIVATE KEY", key.getEncoded()));
        replace(draft, CERTIFICATE, pem("CERTIFICATE", certificate.getEncoded()));
        DurableFolders.sync(draft);
        Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
        DurableFolders.sync(parent);
    }

    static void addAuthority(Path folder, X509Certificate authority) throws IOException, GeneralSecurityException {
        String before = Files.readString(folder.resolve(AUTHORITIES)).strip();
        replace(folder, AUTHORITIES, before + "\n" + pem("CERTIFICATE", authority.getEncoded()));
        DurableFolders.sync(folder);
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

    private static String pem(String label, byte[] der) {
        String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
        return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
    }
}

package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Set;

/**
 * Makes the folders that are handed out. Beside them it keeps the users' authority, whose key can make no node and no worker.
 */
public final class Issuer {
    static final String AUTHORITY = "authority";

    /** @param upgraded the nodes' folder has only now come to know users */
    public record Issued(Path folder, boolean upgraded) {}

    private Issuer() {}

    static void newCluster(Path dir, String unit) throws IOException, GeneralSecurityException {
        Authority authority = new Authority(unit);
        X509Certificate own = PemFolder.parse(authority.ownCertificate()).getFirst();
        for (Bearer bearer : Bearer.values()) {
            KeyPair keys = Authority.newKeys();
            byte[] issued = authority.issue(bearer, bearer.toString(), keys.getPublic());
            PemFolder.write(
                    dir.resolve(bearer.toString()), own, PemFolder.parse(issued).getFirst(), keys.getPrivate());
        }
        enableUsers(dir);
    }

    /** Makes a person's own folder among a cluster's credentials. */
    public static Issued newUser(Path dir, String name) {
        Path folder = dir.resolve("users").resolve(Caller.checkName(name));
        if (name.equalsIgnoreCase(Caller.SHARED)) {
            throw new KnotworkException("The name " + name + " is reserved for the folder that clients share.");
        } else if (!PemFolder.exists(nodes(dir))) {
            throw new KnotworkException(dir
                    + " has no node folder. Give the folder that `knotwork credentials --dir` wrote for this cluster.");
        } else if (Files.exists(folder)) {
            throw new KnotworkException(folder + " already exists. To issue this user another, move it away first.");
        }
        try {
            boolean upgraded = enableUsers(dir);
            KeyPair keys = Authority.newKeys();
            X509Certificate issued = sign(dir.resolve(AUTHORITY), name, keys);
            PemFolder.write(folder, PemFolder.authorities(nodes(dir)).getFirst(), issued, keys.getPrivate());
            return new Issued(folder, upgraded);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new KnotworkException("Cannot issue credentials in " + dir + ": " + e, e);
        }
    }

    /** The cluster hears nothing of this, so it is recorded beside the key. */
    private static X509Certificate sign(Path kept, String name, KeyPair keys)
            throws IOException, GeneralSecurityException {
        X509Certificate own = PemFolder.certificate(kept);
        X509Certificate issued = PemFolder.parse(
                        new Authority(own, PemFolder.key(kept)).issue(Bearer.CLIENT, name, keys.getPublic()))
                .getFirst();
        if (!Trust.hasSigned(own, issued)) {
            throw new KnotworkException(
                    "The key in " + kept + " does not belong to its certificate. Restore that folder.");
        }
        String line = "%s %s issued certificate %x to %s%n"
                .formatted(Instant.now(), System.getProperty("user.name"), issued.getSerialNumber(), name);
        try (var log = Files.newByteChannel(
                kept.resolve("issued.log"), Set.of(CREATE, APPEND, SYNC), PemFolder.permissions("rw-------"))) {
            log.write(UTF_8.encode(line));
        }
        DurableFolders.sync(kept);
        return issued;
    }

    /** Returns whether the nodes' folder had to change. */
    private static boolean enableUsers(Path dir) throws IOException, GeneralSecurityException {
        Path kept = dir.resolve(AUTHORITY);
        List<X509Certificate> trusted = PemFolder.authorities(nodes(dir));
        if (!PemFolder.exists(kept)) {
            if (trusted.size() > 1) {
                throw new KnotworkException(
                        kept
                                + " is missing, and only its key can issue a user. Put it back. If it is lost, see docs/security.md.");
            }
            Authority authority = new Authority("users");
            X509Certificate own = PemFolder.parse(authority.ownCertificate()).getFirst();
            PemFolder.write(kept, trusted.getFirst(), own, authority.key());
        }
        X509Certificate own = PemFolder.certificate(kept);
        if (!trusted.contains(own)) {
            PemFolder.addAuthority(nodes(dir), own);
        }
        return !trusted.contains(own);
    }

    private static Path nodes(Path dir) {
        return dir.resolve(Bearer.NODE.toString());
    }
}

package dev.knotwork.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.math.BigInteger;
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
    static final String CLUSTER_UNIT = "cluster";

    /** @param upgraded the nodes' folder has only now come to know users */
    public record Issued(Path folder, boolean upgraded) {}

    private Issuer() {}

    static void newCluster(Path dir, String unit) throws IOException, GeneralSecurityException {
        newRoles(dir, unit, Authority.newSerial());
        enableUsers(dir);
    }

    /** @param shared the serial number of the certificate that clients share */
    static void newRoles(Path dir, String unit, BigInteger shared) throws IOException, GeneralSecurityException {
        Authority authority = new Authority(unit);
        Authorities own = new Authorities(PemFolder.parse(authority.ownCertificate()), List.of());
        for (Bearer bearer : Bearer.values()) {
            KeyPair keys = Authority.newKeys();
            BigInteger serial = bearer == Bearer.CLIENT ? shared : Authority.newSerial();
            byte[] issued = authority.issue(bearer, bearer.toString(), keys.getPublic(), serial);
            PemFolder.write(
                    dir.resolve(bearer.toString()), new Papers(own, PemFolder.parse(issued), keys.getPrivate()));
        }
    }

    /** Makes a person's own folder among a cluster's credentials. */
    public static Issued newUser(Path dir, String name) {
        Path folder = dir.resolve("users").resolve(Caller.checkNewName(name));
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
            PemFolder.write(folder, sign(dir, name, Authority.newSerial()));
            return new Issued(folder, upgraded);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new KnotworkException("Cannot issue credentials in " + dir + ": " + e, e);
        }
    }

    /** The cluster hears nothing of this, so it is recorded beside the key. */
    static Papers sign(Path dir, String name, BigInteger serial) throws IOException, GeneralSecurityException {
        Path kept = dir.resolve(AUTHORITY);
        Papers own = PemFolder.papers(kept);
        if (!own.keyFits()) {
            throw new KnotworkException(
                    "The key in " + kept + " does not belong to its certificate. Restore that folder.");
        }
        KeyPair keys = Authority.newKeys();
        byte[] issued = new Authority(own.certificate(), own.key).issue(Bearer.CLIENT, name, keys.getPublic(), serial);
        String line = "%s %s issued certificate %x to %s%n"
                .formatted(Instant.now(), System.getProperty("user.name"), serial, name);
        try (var log = Files.newByteChannel(
                kept.resolve("issued.log"), Set.of(CREATE, APPEND, SYNC), PemFolder.permissions("rw-------"))) {
            log.write(UTF_8.encode(line));
        }
        DurableFolders.sync(kept);
        return new Papers(
                PemFolder.papers(nodes(dir)).authorities.withoutUsers(), PemFolder.parse(issued), keys.getPrivate());
    }

    /** Returns whether the nodes' folder had to change. It gains only an authority that is made here, so none that was dropped comes back. */
    static boolean enableUsers(Path dir) throws IOException, GeneralSecurityException {
        Path kept = dir.resolve(AUTHORITY);
        Authorities trusted = PemFolder.papers(nodes(dir)).authorities;
        boolean hasOneForUsers = trusted.all().size() > trusted.ofNodes().size();
        if (PemFolder.exists(kept)) {
            if (trusted.all().contains(PemFolder.papers(kept).certificate())) {
                return false;
            }
            throw new KnotworkException(kept + " holds an authority that " + nodes(dir) + " does not trust. "
                    + (hasOneForUsers
                            ? "A rotation has replaced it, or it is another cluster's. Put back the one that the last rotation"
                                    + " wrote there. If that is lost, rotate again."
                            : "Move it away, and this command makes a new one."));
        } else if (hasOneForUsers) {
            throw new KnotworkException(
                    kept
                            + " is missing, and only its key can issue a user. Put it back. If it is lost, see docs/security.md.");
        }
        Authority authority = new Authority("users");
        List<X509Certificate> own = PemFolder.parse(authority.ownCertificate());
        PemFolder.write(kept, new Papers(trusted.withoutUsers(), own, authority.key()));
        PemFolder.setAuthorities(nodes(dir), trusted.and(new Authorities(List.of(), own)));
        return true;
    }

    static Path nodes(Path dir) {
        return dir.resolve(Bearer.NODE.toString());
    }
}

package dev.knotwork.net;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Replaces the authorities and all the keys of a cluster's credentials. The holders of the folders of two neighbouring steps
 * accept each other, so they may get them in any order. The new credentials wait in {@code next}, and a step that was cut
 * short can be taken again.
 */
public final class Rotation {
    public enum Step {
        /** Every folder trusts the new authorities beside the old. */
        TRUST,
        /** Every folder has a new key and certificate. */
        ISSUE,
        /** No folder trusts the old authorities. */
        DROP;

        /** As the command takes it. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Path dir;
    private final Path next;
    private final List<Path> roles;
    private final List<Path> users = new ArrayList<>();

    private Rotation(Path dir) throws IOException {
        this.dir = dir;
        next = dir.resolve("next");
        roles = Stream.of(Bearer.values())
                .map(bearer -> dir.resolve(bearer.toString()))
                .filter(PemFolder::exists)
                .toList();
        if (Files.isDirectory(dir.resolve("users"))) {
            try (Stream<Path> folders = Files.list(dir.resolve("users"))) {
                folders.filter(PemFolder::exists).sorted().forEach(users::add);
            }
        }
    }

    /** Returns the folders that are now to be handed out. */
    public static List<Path> take(Path dir, Step step) {
        if (!PemFolder.exists(Issuer.nodes(dir))) {
            throw new KnotworkException(dir
                    + " has no node folder. Give the folder that `knotwork credentials --dir` wrote for this cluster.");
        }
        try {
            Rotation rotation = new Rotation(dir);
            switch (step) {
                case TRUST -> rotation.trust();
                case ISSUE -> rotation.issue();
                case DROP -> rotation.drop();
            }
            return rotation.folders();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new KnotworkException("Cannot rotate the credentials in " + dir + ": " + e, e);
        }
    }

    private List<Path> folders() {
        return Stream.concat(roles.stream(), users.stream()).toList();
    }

    private void trust() throws IOException, GeneralSecurityException {
        if (!Files.exists(next)) {
            prepare();
        }
        for (Path folder : folders()) {
            PemFolder.setAuthorities(
                    folder, PemFolder.papers(folder).authorities.and(comingFor(folder)));
        }
    }

    private void prepare() throws IOException, GeneralSecurityException {
        Authorities now = PemFolder.papers(Issuer.nodes(dir)).authorities;
        if (!now.ofNodes().stream().allMatch(Authorities::isKnotworks)) {
            throw new KnotworkException("The credentials in " + dir
                    + " come from your own authority, so only that can replace them. See docs/security.md.");
        }
        Path draft = Files.createTempDirectory(dir, ".new");
        Issuer.newRoles(
                draft,
                Credentials.load(dir).isForLoopback() ? Credentials.LOOPBACK_UNIT : Issuer.CLUSTER_UNIT,
                sharedSerial());
        // A run that was opened under its client's own word would not be that client's any more.
        if (now.knowUsers()) {
            Issuer.enableUsers(draft);
        }
        Files.move(draft, next, StandardCopyOption.ATOMIC_MOVE);
        DurableFolders.sync(dir);
    }

    /** `revoke --except` names a serial number, so the shared folder keeps its own, as each user's does. */
    private BigInteger sharedSerial() throws IOException, GeneralSecurityException {
        Path shared = dir.resolve(Bearer.CLIENT.toString());
        return PemFolder.exists(shared)
                ? PemFolder.papers(shared).certificate().getSerialNumber()
                : Authority.newSerial();
    }

    private void issue() throws IOException, GeneralSecurityException {
        for (Path folder : folders()) {
            if (!Files.exists(next)
                    || !PemFolder.papers(folder)
                            .authorities
                            .all()
                            .containsAll(comingFor(folder).all())) {
                throw outOfTurn(folder + " trusts no new authority", "trust");
            }
        }
        for (Path folder : roles) {
            PemFolder.setHolder(folder, PemFolder.papers(next.resolve(folder.getFileName())));
        }
        if (!users.isEmpty() && !PemFolder.exists(next.resolve(Issuer.AUTHORITY))) {
            throw outOfTurn("The cluster has come to know users since this rotation began. Remove " + next, "trust");
        }
        replaceKeptKey();
        for (Path folder : users) {
            Papers old = PemFolder.papers(folder);
            if (!isNew(old) || !old.keyFits()) {
                X509Certificate own = old.certificate();
                PemFolder.setHolder(folder, Issuer.sign(dir, Bearer.commonName(own), own.getSerialNumber()));
            }
        }
    }

    /** The old key is not needed, so it may be offline or lost. */
    private void replaceKeptKey() throws IOException, GeneralSecurityException {
        if (PemFolder.exists(next.resolve(Issuer.AUTHORITY))) {
            Papers coming = PemFolder.papers(next.resolve(Issuer.AUTHORITY));
            Path kept = PemFolder.createPrivate(dir.resolve(Issuer.AUTHORITY));
            PemFolder.setAuthorities(kept, coming.authorities);
            PemFolder.setHolder(kept, coming);
        }
    }

    private void drop() throws IOException, GeneralSecurityException {
        if (!Files.exists(next)) {
            throw outOfTurn("No rotation is under way in " + dir, "trust");
        }
        for (Path folder : folders()) {
            if (!isNew(PemFolder.papers(folder))) {
                throw outOfTurn(folder + " still has its old certificate", "issue");
            }
        }
        for (Path folder : folders()) {
            PemFolder.setAuthorities(folder, comingFor(folder));
        }
        Path spent = Files.createTempDirectory(dir, ".old");
        Files.move(next, spent, StandardCopyOption.ATOMIC_MOVE);
        DurableFolders.sync(dir);
        PemFolder.remove(spent);
    }

    private boolean isNew(Papers papers) throws IOException, GeneralSecurityException {
        Authorities coming = comingFor(Issuer.nodes(dir));
        try {
            return !coming.vouchFor(papers.chain, "").isEmpty();
        } catch (CertificateException _) {
            return false;
        }
    }

    private Authorities comingFor(Path folder) throws IOException, GeneralSecurityException {
        Authorities coming = PemFolder.papers(Issuer.nodes(next)).authorities;
        return folder.equals(Issuer.nodes(dir)) ? coming : coming.withoutUsers();
    }

    private static KnotworkException outOfTurn(String cause, String step) {
        return new KnotworkException(cause + ". Run `--rotate " + step + "` first, and hand out the folders.");
    }
}

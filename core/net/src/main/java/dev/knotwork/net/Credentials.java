package dev.knotwork.net;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.Certified;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * What a process shows to prove that it belongs to a cluster, and the authorities whose word it takes about others. On
 * disk there is a folder for each {@link Bearer} and each user, complete in itself. These follow its changes.
 */
public final class Credentials {
    /** The environment variable that names a folder of credentials. */
    public static final String VARIABLE = "KNOTWORK_CREDENTIALS";

    /** Marks the per-user default in its certificates, so that the mark survives a copy. */
    static final String LOOPBACK_UNIT = "loopback";

    private final Path path;
    private final Renewal papers;

    private Credentials(Path path, Path folder) throws IOException, GeneralSecurityException {
        this.path = path.toAbsolutePath();
        papers = new Renewal(folder.toAbsolutePath());
    }

    /** Makes a new cluster's credentials in {@code dir}, which must hold none yet, and returns the nodes'. */
    public static Credentials create(Path dir) {
        if (foldersIn(dir).anyMatch(Files::exists) || Files.exists(dir.resolve(Issuer.AUTHORITY))) {
            throw new KnotworkException(
                    dir + " already has a node, worker, client or authority folder. Choose another folder,"
                            + " or remove those if no cluster uses them.");
        }
        try {
            Issuer.newCluster(PemFolder.createPrivate(dir), Issuer.CLUSTER_UNIT);
        } catch (IOException | GeneralSecurityException e) {
            throw new KnotworkException("Cannot write credentials to " + dir + ": " + e, e);
        }
        return load(dir);
    }

    /** Reads one bearer's folder, or the folder above, where it takes those that allow most. */
    public static Credentials load(Path path) {
        for (Path folder : Stream.concat(Stream.of(path), foldersIn(path)).toList()) {
            if (PemFolder.exists(folder)) {
                try {
                    return new Credentials(path, folder);
                } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
                    throw new KnotworkException(
                            "Cannot read the credentials in " + folder + " (" + e + "). Copy the folder again.", e);
                }
            }
        }
        throw new KnotworkException("There are no credentials that this user can read in " + path + ". Set " + VARIABLE
                + " to a folder made by `knotwork credentials`, or to its client folder.");
    }

    /** Those that {@link #VARIABLE} names, or else this user's own, which are good for a cluster on loopback only. */
    public static Credentials find() {
        return find(Credentials::userDefault);
    }

    /** The same, for a client that has no means of making them. A node on this machine would have made them. */
    public static Credentials findExisting() {
        return find(home -> load(home.resolve("credentials")));
    }

    private static Credentials find(Function<Path, Credentials> inHome) {
        String named = System.getenv(VARIABLE);
        return named == null || named.isBlank()
                ? inHome.apply(Path.of(System.getProperty("user.home"), ".knotwork"))
                : load(Path.of(named));
    }

    static Credentials userDefault(Path home) {
        Path dir = home.resolve("credentials");
        if (!Files.exists(dir)) {
            try {
                Path draft = Files.createTempDirectory(PemFolder.createPrivate(home), "new");
                Issuer.newCluster(draft, LOOPBACK_UNIT);
                publish(draft, dir);
                DurableFolders.sync(home);
            } catch (IOException | GeneralSecurityException e) {
                throw new KnotworkException(
                        "Cannot make this user's credentials in " + dir + " (" + e + "). Set " + VARIABLE
                                + " to a folder made by `knotwork credentials`.",
                        e);
            }
        }
        return load(dir);
    }

    private static Stream<Path> foldersIn(Path dir) {
        return Stream.of(Bearer.values()).map(bearer -> dir.resolve(bearer.toString()));
    }

    public Bearer bearer() {
        return papers.current().bearer;
    }

    /** Whether a node with these tells users apart. */
    public boolean knowUsers() {
        return authorities().knowUsers();
    }

    /** Who these stand for in a cluster that has users. */
    public Caller holder() {
        return callerOf(papers.current().certificate(), "", true);
    }

    /** Who has shown a certificate that these have accepted, and has given this name. */
    public Caller callerOf(X509Certificate shown, String name) {
        return callerOf(shown, name, knowUsers());
    }

    private static Caller callerOf(X509Certificate shown, String name, boolean named) {
        Bearer bearer = Bearer.of(shown);
        if (bearer == Bearer.NODE) {
            return Caller.operator(name);
        } else if (!named) {
            return new Caller(Caller.Kind.UNNAMED, name, "");
        }
        return bearer == Bearer.WORKER
                ? new Caller(Caller.Kind.WORKER, Caller.WORKERS, name)
                : new Caller(Caller.Kind.USER, Bearer.commonName(shown), Authorities.proofOf(shown));
    }

    public boolean isNode() {
        return bearer() == Bearer.NODE;
    }

    /** The worker's, if these were loaded from a folder that has those too, or from one beside them. */
    public Credentials forWorker() {
        String name = Bearer.WORKER.toString();
        return Stream.of(path.resolve(name), path.resolveSibling(name))
                .filter(folder -> isNode() && PemFolder.exists(folder))
                .map(Credentials::load)
                .filter(other -> !Collections.disjoint(
                        other.authorities().ofNodes(), authorities().ofNodes()))
                .findFirst()
                .orElse(this);
    }

    /** Returns these, or throws unless they allow what that bearer may do. */
    public Credentials require(Bearer least) {
        if (!bearer().mayActAs(least)) {
            throw new KnotworkException(path + " holds a " + bearer() + "'s credentials. Set " + VARIABLE + " to the "
                    + least + " folder that `knotwork credentials` made.");
        }
        return this;
    }

    /** Tell their cluster from any other. There are two while it changes its authority, and a user's default credentials have none. */
    public List<UUID> clusterIds() {
        return authorities().ofNodes().stream()
                .filter(_ -> !isForLoopback())
                .map(authority ->
                        UUID.nameUUIDFromBytes(authority.getPublicKey().getEncoded()))
                .toList();
    }

    /** Runs a task, on a thread that may wait for a disk, whenever these have taken up changed files. */
    public void onChange(Runnable task) {
        papers.onChange(task);
    }

    /** Any use looks for changed files, and this is for a process that has no other. */
    void follow() {
        var _ = papers.current();
    }

    public Certified certified() {
        return papers.current().certified();
    }

    private Authorities authorities() {
        return papers.current().authorities;
    }

    boolean isForLoopback() {
        return papers.current()
                .certificate()
                .getSubjectX500Principal()
                .getName()
                .contains("OU=" + LOOPBACK_UNIT);
    }

    /** Where they were loaded from. */
    public Path path() {
        return path;
    }

    public X509ExtendedKeyManager keyManager() {
        Papers now = papers.current();
        return new Identity(now.chain, now.key);
    }

    /** Accepts this cluster's nodes and nobody else, at either end of a connection. It checks no host name. */
    public X509ExtendedTrustManager nodeTrustManager() {
        return new CertificateTrust(authorities(), Bearer.NODE, Bearer.NODE);
    }

    /**
     * Throws if the other end's certificate has run out, or its authority has been dropped. TLS asks no trust manager about a
     * session that is open or resumed.
     */
    public void requireTrusted(SSLSession session) throws SSLException {
        try {
            var _ = authorities()
                    .vouchFor(
                            Stream.of(session.getPeerCertificates())
                                    .map(X509Certificate.class::cast)
                                    .toList(),
                            "its certificate");
        } catch (CertificateException e) {
            throw new SSLException(e.getMessage(), e);
        }
    }

    /** Why nobody accepts these, if their own certificate shows it. TLS tells a caller only that it was refused. */
    Optional<String> flaw() {
        try {
            papers.current().requireSound("the certificate in " + path);
            return Optional.empty();
        } catch (CertificateException e) {
            return Optional.of(e.getMessage() + ". Ask its authority for another, or check this machine's clock.");
        }
    }

    /** TLS that takes no client for a server, and any bearer for a caller. A server must ask for a certificate. */
    public SSLContext sslContext() {
        return CurrentTls.of(() -> papers.current().tls(Bearer.CLIENT, Bearer.WORKER));
    }

    /** TLS with nodes only, at either end. */
    public SSLContext sslContextOfNodes() {
        return CurrentTls.of(() -> papers.current().tls(Bearer.NODE, Bearer.NODE));
    }

    /** Throws unless a server with these credentials may listen at {@code address}. */
    public void checkMayListen(Address address) {
        require(Bearer.WORKER);
        flaw().ifPresent(flaw -> {
            throw new KnotworkException("Cannot listen on " + address + ": " + flaw);
        });
        try {
            if (isForLoopback() && !InetAddress.getByName(address.host()).isLoopbackAddress()) {
                throw new KnotworkException("Listening on " + address + " needs the cluster's own credentials:"
                        + " this user's default ones are for loopback only. Run `knotwork credentials`,"
                        + " copy its folder for the role to each machine, and set " + VARIABLE + " to it.");
            }
        } catch (UnknownHostException e) {
            throw new KnotworkException("Cannot listen on " + address + ": the host name is unknown.", e);
        }
    }

    /** Processes that start together each make a draft. One rename wins, and the others take the winner's. */
    private static void publish(Path draft, Path dir) throws IOException {
        try {
            Files.move(draft, dir, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            PemFolder.remove(draft);
            if (!Files.exists(dir)) {
                throw e;
            }
        }
    }
}

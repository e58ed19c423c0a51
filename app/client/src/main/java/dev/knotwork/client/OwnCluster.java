package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.net.Preparation;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/** A cluster that this process has started from the jars in {@code knotwork-local}, and that ends with it. */
public final class OwnCluster implements AutoCloseable {
    /** Begins the line by which the host gives the cluster's address. */
    public static final String READY = "ready at ";

    private static final String JARS = "dev/knotwork/cli/lib/";
    private static final String DEBUG_PORT = "knotwork.debugPort";

    private final Path dir;
    private final Process host;

    private OwnCluster(Path dir, Process host) {
        this.dir = dir;
        this.host = host;
    }

    /** A worker initializes the class of each lambda that it is sent, which may keep its cluster in a static field. */
    public static boolean isAskedOnWorker() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.anyMatch(frame ->
                        frame.getDeclaringClass().getClassLoader() instanceof Hooks.Host loader && loader.isWorker()));
    }

    /** Returns at once. */
    public static OwnCluster start() {
        URL mark = OwnCluster.class.getResource("/" + JARS + "common.args");
        if (mark == null) {
            throw new KnotworkException(
                    "Cluster.local() needs dev.knotwork:knotwork-local. Add that dependency, in the test scope if you like.");
        }
        Preparation.begin();
        List<String> workerFlags = debugFlags();
        try {
            Path dir = Files.createTempDirectory("knotwork-").toRealPath();
            try {
                unpack(mark, Files.createDirectory(dir.resolve("lib")));
                List<String> command = new ArrayList<>(List.of(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@" + dir.resolve("lib/common.args")));
                command.addAll(InheritedOptions.overrides());
                Collections.addAll(
                        command,
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        dir + "/lib/*",
                        "dev.knotwork.cli.local.Host",
                        dir.toString());
                command.addAll(workerFlags);
                return new OwnCluster(
                        dir,
                        new ProcessBuilder(command).redirectErrorStream(true).start());
            } catch (IOException | RuntimeException e) {
                remove(dir);
                throw e;
            }
        } catch (IOException e) {
            throw new KnotworkException("Cannot start a local cluster: " + e, e);
        }
    }

    /** Waits until it takes calls. */
    public String awaitAddress() {
        BufferedReader output = host.inputReader();
        StringJoiner said = new StringJoiner("\n");
        try {
            for (String line; (line = output.readLine()) != null; said.add(line)) {
                if (line.startsWith(READY)) {
                    return line.substring(READY.length());
                }
            }
        } catch (IOException e) {
            said.add(e.toString());
        }
        throw new KnotworkException("The local cluster did not start. " + said);
    }

    public Path credentials() {
        return dir.resolve("credentials");
    }

    /** Returns when its nodes and files have gone. */
    @Override
    public void close() {
        try {
            host.getOutputStream().close();
            awaitExit(host);
            remove(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> debugFlags() {
        String given = System.getProperty(DEBUG_PORT);
        if (given == null) {
            return List.of();
        }
        int port = Integer.getInteger(DEBUG_PORT, 0);
        if (port < 1 || port > 65_535) {
            throw new KnotworkException(DEBUG_PORT + " must be a port from 1 to 65535, not '" + given + "'.");
        }
        Session.STANDARD_ERROR.accept("The worker waits for a debugger on 127.0.0.1:" + port + ".");
        return List.of("-agentlib:jdwp=transport=dt_socket,server=y,suspend=y,address=127.0.0.1:" + port);
    }

    private static void unpack(URL mark, Path lib) throws IOException {
        JarURLConnection connection = (JarURLConnection) mark.openConnection();
        connection.setUseCaches(false);
        try (JarFile jar = connection.getJarFile()) {
            for (JarEntry entry : Collections.list(jar.entries())) {
                if (entry.getName().startsWith(JARS) && !entry.isDirectory()) {
                    try (InputStream in = jar.getInputStream(entry)) {
                        Files.copy(in, lib.resolve(entry.getName().substring(JARS.length())));
                    }
                }
            }
        }
    }

    /** The host's own cleaner may be at work there too, which {@code rm} does not mind. */
    private static void remove(Path dir) throws IOException {
        awaitExit(new ProcessBuilder("rm", "-rf", dir.toString()).start());
    }

    /** {@code onExit} needs a thread of the common pool, and this may be its only one. */
    private static void awaitExit(Process process) {
        boolean interrupted = false;
        while (process.isAlive()) {
            try {
                process.waitFor();
            } catch (InterruptedException _) {
                interrupted = true;
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }
}

package dev.knotwork.cli;

import com.fasterxml.jackson.core.Version;
import dev.knotwork.cli.local.Ports;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.net.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.IntStream;
import training.Desk;

/** Plays every role in one JVM for a moment, so that the build can cache the classes that they load. */
final class Training {
    private static final int COORDINATORS = 3;

    private Training() {}

    /** Takes a folder for the data. {@link Credentials#VARIABLE} must name a node's credentials. */
    public static void main(String[] arguments) throws IOException {

        Path dir = Path.of(arguments[0]);
        int first = Ports.findFree(COORDINATORS * Ports.PER_NODE);
        List<String> addresses = IntStream.range(0, COORDINATORS)
                .mapToObj(i -> Ports.HOST + ":" + (first + i * Ports.PER_NODE))
                .toList();
        String cluster = "--cluster=" + String.join(",", addresses);
        for (String address : addresses) {
            start("coordinator", cluster, "--shards=1", "--listen=" + address, "--dir=" + dir.resolve(address));
        }
        start("worker", cluster, "--slots=2");
        Main.commandLine().execute("health", cluster, "--wait=60");
        int status =
                Main.commandLine().execute("stress", cluster, "--portfolios=20", "--scenarios=1", "--cost=0", "--json");
        if (status != 0) {
            System.exit(status);
        }
        // This comes last, because run changes the class path property.
        String jar = writeProgram(dir.resolve("desk.jar")).toString();
        Main.main(
                Guard.isInstalled()
                        ? new String[] {"run", cluster, jar}
                        : new String[] {"call", cluster, jar, "training.Desk.curve", "{\"rates\":{\"EUR\":{\"1\":0.5}}}"
                        });
    }

    private static Path writeProgram(Path jar) throws IOException {
        Manifest manifest = new Manifest();
        Attributes attributes = manifest.getMainAttributes();
        attributes.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        attributes.put(Attributes.Name.MAIN_CLASS, Desk.class.getName());
        attributes.put(
                Attributes.Name.CLASS_PATH,
                ClassLocation.of(Version.class).toUri().toString());
        try (JarOutputStream out = new JarOutputStream(Files.newOutputStream(jar), manifest)) {
            for (Class<?> type : Desk.class.getNestMembers()) {
                String name = type.getName().replace('.', '/') + ".class";
                out.putNextEntry(new JarEntry(name));
                try (InputStream in = Objects.requireNonNull(type.getResourceAsStream("/" + name))) {
                    in.transferTo(out);
                }
            }
        }
        return jar;
    }

    private static void start(String... command) {
        Thread.ofPlatform().daemon().start(() -> Main.main(command));
    }
}

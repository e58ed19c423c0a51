package dev.knotwork.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.knotwork.client.InheritedOptions;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.guard.jdk.PatchedJdk;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Commands that start another JVM on this one's classes, with the flags that {@code bin/knotwork} would give it. */
public final class Jvm {
    private static final String MAIN = "dev.knotwork.cli.Main";
    private static final String CACHE = "-XX:AOTCache=";

    /** Management and agents listen on ports, which a worker's child processes must leave to it. */
    public static final Predicate<String> LISTENS = Pattern.compile(
                    "-(Dcom\\.sun\\.management\\.|agentlib:|agentpath:|javaagent:|Xrun).*")
            .asMatchPredicate();

    private Jvm() {}

    /** What {@code bin/knotwork} runs for a command other than a node, up to the arguments. */
    public static List<String> command() {
        return command(false, flagsIn("common"), MAIN);
    }

    /** The same with a command's name at the end, and on the patched JDK if that command runs a program's code. */
    public static List<String> commandNamed(String name) {
        List<String> command = command(runsPrograms(name), flagsIn("common"), MAIN);
        command.add(name);
        return command;
    }

    /** What runs such a command for a user, with only some of this process's options, and then the user's own. */
    public static List<String> hosted(String name, Predicate<String> inherited, List<String> own, String main) {
        List<String> flags = new ArrayList<>(flagsIn("common"));
        flags.addAll(name.equals("run") ? flagsIn("client") : List.of());
        return command(runsPrograms(name), flags, Stream.concat(options().filter(inherited), own.stream()), main);
    }

    private static boolean runsPrograms(String name) {
        return List.of("run", "inspect", "replay", "diff", "worker").contains(name);
    }

    /** A JVM for a class that does little, with none of this process's options. */
    public static List<String> small(Class<?> main) {
        List<String> command = new ArrayList<>(List.of(PatchedJdk.plainJava()));
        command.addAll(flagsIn("common"));
        command.addAll(List.of("-XX:-UseParallelGC", "-XX:+UseSerialGC", "-Xmx32m", "-XX:TieredStopAtLevel=1"));
        command.addAll(List.of("-XX:-UsePerfData", "-cp", classPath(), main.getName()));
        return command;
    }

    /** What {@code bin/knotwork} runs for a node, up to the arguments. */
    public static List<String> command(Role role, List<String> moreFlags) {
        return command(role, moreFlags, MAIN);
    }

    /** The same, with another main class. */
    public static List<String> command(Role role, List<String> moreFlags, String main) {
        List<String> flags = new ArrayList<>(flagsIn("common"));
        flags.addAll(flagsIn("node"));
        flags.addAll(flagsIn(role.toString()));
        Path directives = directives();
        if (role == Role.WORKER && Files.exists(directives)) { // Only an installation has it as a file.
            flags.addAll(List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:CompilerDirectivesFile=" + directives));
        }
        flags.addAll(moreFlags);
        return command(role == Role.WORKER, flags, main);
    }

    private static List<String> command(boolean guarded, List<String> flags, String main) {
        return command(guarded, flags, options(), main);
    }

    private static List<String> command(boolean guarded, List<String> flags, Stream<String> options, String main) {
        List<String> command = new ArrayList<>(guarded ? PatchedJdk.launcher() : List.of(PatchedJdk.plainJava()));
        command.addAll(flags);
        for (String own : ManagementFactory.getRuntimeMXBean().getInputArguments()) {
            if (own.startsWith(CACHE)) {
                command.addAll(flagsIn("cached"));
                command.add(own);
            }
        }
        command.addAll(InheritedOptions.overrides());
        options.forEach(command::add);
        List<String> caches =
                command.stream().filter(word -> word.startsWith(CACHE)).toList();
        if (!caches.isEmpty()) {
            // The last one counts, as in the JVM, which refuses a cache beside the flag that stands for a missing one.
            command.removeAll(caches);
            command.add(cacheFor(guarded, caches.getLast()));
        }
        command.addAll(List.of("-cp", classPath(), main));
        return command;
    }

    /** Adds a flag to such a command, where it counts for more than the same one in {@code KNOTWORK_JAVA_OPTS}. */
    public static void override(List<String> command, String flag) {
        command.add(command.lastIndexOf("-cp"), flag);
    }

    private static Stream<String> options() {
        return Stream.of(System.getenv().getOrDefault("KNOTWORK_JAVA_OPTS", "").split("\\s+"))
                .filter(flag -> !flag.isEmpty());
    }

    /** Each JDK has its own cache of loaded classes. Naming a missing one would turn off the JDK's default cache too. */
    private static String cacheFor(boolean guarded, String flag) {
        Path cache = Path.of(flag.substring(CACHE.length())).resolveSibling(guarded ? "guarded.aot" : "classes.aot");
        return guarded && !Files.exists(cache) ? "-Xshare:auto" : CACHE + cache;
    }

    private static Path directives() {
        try {
            return ClassLocation.of(Jvm.class).resolveSibling("compiler.json");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String classPath() {
        return Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(joining(File.pathSeparator));
    }

    /** What goes before a worker's command, to start another JVM whenever one crashes. */
    static List<String> supervisor() {
        return script("supervise.sh", "knotwork-supervisor");
    }

    /** Runs one of the scripts among the resources, under this name. */
    public static List<String> script(String file, String name) {
        String script =
                linesOf(file).filter(line -> !line.strip().startsWith("#")).collect(joining("\n"));
        return List.of("bash", "--norc", "-c", script, name);
    }

    public static List<String> flagsIn(String file) {
        return linesOf(file + ".args").filter(line -> line.startsWith("-")).toList();
    }

    private static Stream<String> linesOf(String file) {
        try (InputStream in = requireNonNull(Jvm.class.getResourceAsStream("/jvm/" + file))) {
            return new String(in.readAllBytes(), UTF_8).lines();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

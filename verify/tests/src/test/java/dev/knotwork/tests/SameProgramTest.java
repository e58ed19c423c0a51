package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.classes;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A worker runs the classes, resources and services that the client has, or the call is refused. */
class SameProgramTest extends OnSharedCluster {
    private static final String KNOTWORK = System.getProperty("java.class.path");

    /** Prints what a lambda gives here and on the cluster. */
    private static final String BOTH = """
            static void both(Cluster cluster, Cluster.Work<Object, Exception> work) throws Exception {
                Object there;
                try {
                    there = cluster.call(work);
                } catch (KnotworkException refusal) {
                    there = "refused";
                    System.err.println(refusal.getMessage());
                }
                System.out.println(work.get() + " " + there);
            }
            """;

    private static final String FINDS = BOTH + """
            @Knot static int count(String name) throws IOException {
                return Collections.list(Main.class.getClassLoader().getResources(name)).size();
            }

            public static void main(String[] args) throws Exception {
                try (Cluster cluster = Cluster.connect()) {
                    for (String name : args) both(cluster, () -> count(name));
                }
            }
            """;

    private Command java(Object classPath, Object... words) throws IOException {
        List<String> all = new ArrayList<>(List.of("-cp", classPath + File.pathSeparator + KNOTWORK));
        Stream.of(words).map(Object::toString).forEach(all::add);
        return Command.java(cluster.environment(), all);
    }

    private Path write(String name, String text) throws IOException {
        Path file = dir.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    private static void tool(String name, Object... words) {
        String[] all = Stream.of(words).map(Object::toString).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, all))
                .isZero();
    }

    private Path fees(String folder, int rate) throws IOException {
        String source = "public class Fees { public static int rate() { return " + rate + "; } }";
        tool("javac", "-d", dir.resolve(folder), write("source/Fees.java", source));
        return dir.resolve(folder);
    }

    private Path compiled(String members, Path library) throws IOException {
        Path source =
                write("source/Main.java", Cases.IMPORTS + "import java.io.*; public class Main {" + members + "}");
        tool("javac", "-cp", library + File.pathSeparator + KNOTWORK, "-d", dir.resolve("main"), source);
        return dir.resolve("main");
    }

    @Test
    void whatAFolderHasIsFoundOrRefusedEvenIfItsAbsenceWasSaved() throws Exception {
        String path = classes(program(FINDS))
                + File.pathSeparator
                + write("conf/x", "").getParent();
        Object[] words = {"Main", "overrides", ".config/rate", "absent"};
        assertThat(java(path, words).await().output().lines()).containsExactly("0 0", "0 0", "0 0");

        Files.createDirectory(dir.resolve("conf/overrides"));
        write("conf/.config/rate", "0.05");

        Command.Result result = java(path, words).await();
        assertThat(result.output().lines()).containsExactly("1 1", "1 refused", "0 0");
        assertThat(result.err()).contains(".config/rate", "hidden");
    }

    @Test
    void aFileBesideALaunchedSourceIsRefused() throws Exception {
        write("desk/rate.txt", "0.05");
        Path source = write("desk/Main.java", Cases.IMPORTS + "import java.io.*; public class Main {" + FINDS + "}");

        assertThat(java(dir.resolve("none"), source, "rate.txt", "absent")
                        .await()
                        .output()
                        .lines())
                .containsExactly("1 refused", "0 0");
    }

    @Test
    @KnownBug("file-beside-source-reruns")
    void aNewFileBesideALaunchedSourceThatNobodyLooksForRunsNothingAgain() throws Exception {
        Path source = write("alone/Main.java", """
                public class Main {
                    @dev.knotwork.Knot static boolean has(String name) { return Main.class.getResource(name) != null; }
                    public static void main(String[] args) { System.out.print(has("absent")); }
                }
                """);
        assertThat(cluster.knotwork("run", source).await().output()).isEqualTo("false");
        write("alone/notes.txt", "");

        String table = cluster.knotwork("run", source).await().err();

        ExpectedFailure.shows(() -> assertThat(table).containsPattern("Main.has\\(String\\) +1 +0 "));
    }

    @Test
    void aManifestIsReadByTheRulesOfTheJvm() throws Exception {
        write("conf/rate.txt", "0.05");
        tool("jar", "-cfm", dir.resolve("edition.jar"), write("edition", "Edition: 2027\nClass-Path: conf\n"));
        UserProgram program = program(BOTH + """
                @Knot static boolean hasEdition() throws IOException {
                    for (var url : Collections.list(Main.class.getClassLoader().getResources("META-INF/MANIFEST.MF"))) {
                        if (new String(url.openStream().readAllBytes()).contains("Edition: 2027")) return true;
                    }
                    return false;
                }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        both(cluster, () -> hasEdition());
                        both(cluster, () -> Main.class.getResource("/rate.txt") != null);
                    }
                }
                """);

        assertThat(java(classes(program) + File.pathSeparator + dir.resolve("edition.jar"), "Main")
                        .await()
                        .output()
                        .lines())
                .containsExactly("true true", "false false");
    }

    @Test
    void aFolderHasNoVersionedClasses() throws Exception {
        fees("main/META-INF/versions/21", 75);
        write("main/META-INF/MANIFEST.MF", "Manifest-Version: 1.0\nMulti-Release: true\n");
        Path main = compiled(BOTH + """
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) { both(cluster, () -> Fees.rate()); }
                }
                """, fees("main", 25));

        assertThat(java(main, "Main").await().output()).isEqualTo("25 25\n");
    }

    @Test
    void aModulesProvidersAreFound() throws Exception {
        Path descriptor = write("desk/module-info.java", """
                module desk {
                    requires jdk.unsupported;
                    opens desk;
                    uses desk.Main.Fee;
                    uses desk.Main.Tax;
                    provides desk.Main.Fee with desk.Main.Stamp, desk.Main.Levy;
                    provides desk.Main.Tax with desk.Main.Maker;
                }""");
        Path source =
                write("desk/desk/Main.java", "package desk;" + Cases.IMPORTS + "public class Main {" + BOTH + """
                public interface Fee {}
                public interface Tax {}
                public record Stamp() implements Fee {}
                public record Levy() implements Fee {}
                public record Maker(int rate) implements Tax { public static Tax provider() { return new Maker(5); } }

                static String all(Class<?> service) {
                    return ServiceLoader.load(service).stream().map(p -> p.get().toString()).collect(Collectors.joining());
                }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        both(cluster, () -> all(Fee.class));
                        both(cluster, () -> all(Tax.class));
                    }
                }}""");
        String reads = "--add-reads=desk=ALL-UNNAMED";
        tool("javac", reads, "-cp", KNOTWORK, "-d", dir.resolve("module"), descriptor, source);

        Command.Result result = java(dir.resolve("none"), reads, "-p", dir.resolve("module"), "-m", "desk/desk.Main")
                .await();
        assertThat(result.output().lines())
                .as(result.err())
                .containsExactly("Stamp[]Levy[] Stamp[]Levy[]", "Maker[rate=5] refused");
    }

    @Test
    void whatOnlyTheContextLoaderHasIsRefused() throws Exception {
        write("plugins/META-INF/services/Main$Fee", "Main$Stamp\n");
        UserProgram program = program(BOTH + """
                public interface Fee {}
                public record Stamp() implements Fee {}

                @Knot static long fees() { return ServiceLoader.load(Fee.class).stream().count(); }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        both(cluster, () -> fees());
                        Thread.currentThread().setContextClassLoader(
                                new java.net.URLClassLoader(new java.net.URL[] {Path.of(args[0]).toUri().toURL()}));
                        both(cluster, () -> fees());
                        both(cluster, () -> Main.class.getResource("/absent") == null);
                    }
                }
                """);

        assertThat(java(classes(program), "Main", dir.resolve("plugins"))
                        .await()
                        .output()
                        .lines())
                .containsExactly("0 0", "1 refused", "true true");
    }

    @Test
    void whatOnlyMainsContextLoaderHasIsRefusedUnderRun() throws Exception {
        write("plugins/META-INF/services/Main$Fee", "Main$Stamp\n");
        UserProgram program = program("""
                public interface Fee {}
                public record Stamp() implements Fee {}

                @Knot static long fees() { return ServiceLoader.load(Fee.class).stream().count(); }

                @Knot static boolean lacks(String name) { return Main.class.getResource(name) == null; }

                public static void main(String[] args) throws Exception {
                    System.out.println(fees());
                    Thread.currentThread().setContextClassLoader(
                            new java.net.URLClassLoader(new java.net.URL[] {Path.of(args[0]).toUri().toURL()}));
                    System.out.println(lacks("/absent"));
                    System.out.println(fees());
                }
                """);

        Command.Result run =
                cluster.knotwork("run", program.jar(), dir.resolve("plugins")).await();

        assertThat(run.out().lines()).containsExactly("0", "true");
        assertThat(run.err()).contains("META-INF/services/Main$Fee", "context class loader");
    }

    @Test
    void aChildFirstLoaderIsRefusedOnlyForAClassThatItShadows() throws Exception {
        Path main = compiled(BOTH + """
                public static void run(Runnable grow) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        both(cluster, () -> Fees.rate());
                        for (int i = 0; i < 2; i++, grow.run()) both(cluster, () -> Main.class.getResource("/late") != null);
                    }
                }
                """, fees("main", 75));
        tool("javac", "-d", dir.resolve("host"), write("source/Host.java", """
                import java.net.*;
                public class Host extends URLClassLoader {
                    Host() { super(new URL[0]); }
                    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
                        try {
                            return findLoadedClass(name) != null ? findLoadedClass(name) : findClass(name);
                        } catch (ClassNotFoundException absent) {
                            return super.loadClass(name, resolve);
                        }
                    }
                    public static void main(String[] args) throws Exception {
                        Host host = new Host();
                        host.addURL(new java.io.File(args[0]).toURI().toURL());
                        URL late = new java.io.File(args[1]).toURI().toURL();
                        Runnable grow = () -> host.addURL(late);
                        host.loadClass("Main").getMethod("run", Runnable.class).invoke(null, grow);
                    }
                }"""));
        Object[] words = {"Host", main, write("more/late", "").getParent()};

        assertThat(java(fees("host", 25), words).await().output().lines())
                .containsExactly("75 refused", "false false", "true true");
        assertThat(java(fees("host", 75), words).await().output().lines())
                .containsExactly("75 75", "false false", "true true");
    }

    @Test
    void aLoadedClassThatIsRebuiltIsRefused() throws Exception {
        Path main = compiled(BOTH + """
                public static void main(String[] args) throws Exception {
                    if (args[1].contains("connected")) Cluster.connect().close();
                    if (args[1].contains("loaded")) Fees.rate();
                    try (var mark = new FileOutputStream(args[0], true)) { mark.write(0); }
                    System.in.read();
                    try (Cluster cluster = Cluster.connect()) { both(cluster, () -> Fees.rate()); }
                }
                """, fees("main", 25));
        record Edit(String after, int rate) {}
        int marks = 0;
        for (var expected : List.of(
                Map.entry(new Edit("loaded", 75), "25 refused\n"),
                Map.entry(new Edit("connected and loaded", 75), "25 refused\n"),
                Map.entry(new Edit("connected and loaded", 25), "25 25\n"),
                Map.entry(new Edit("started", 75), "75 75\n"))) {
            fees("main", 25);
            Command client = java(main, "Main", dir.resolve("ready"), expected.getKey().after);
            awaitMarks(dir, "ready", ++marks);
            fees("main", expected.getKey().rate);
            release(client);

            assertThat(client.await().output()).as("%s", expected.getKey()).isEqualTo(expected.getValue());
        }
    }

    @Test
    void aWorkerWithNoLocaleRunsAJarWithAnAccent() throws Exception {
        UserProgram program = program("""
                @Knot static int square(int n) { return n * n; }

                public static void main(String[] args) { System.out.print(square(7)); }
                """);
        try (TestCluster own = TestCluster.start("--coordinators", "1", "--shards", "1", "--workers", "0")) {
            Map<String, String> bare = new HashMap<>(own.environment());
            bare.putAll(Map.of(
                    "LC_ALL", "POSIX", "KNOTWORK_CACHE", dir.resolve("cache").toString()));
            Path supervisor = Path.of("../../app/cli/src/main/resources/jvm/supervise.sh");
            String script = "export LC_ALL=C.UTF-8; jar=$0/$'mod\\xc3\\xa8le.jar'; cp $1 $jar; shift; exec \"$@\" $jar";
            try (var _ = Command.start(bare, "bash", supervisor, Jvm.commandNamed("worker"), "--slots=1");
                    Command run = Command.start(
                            own.environment(), "bash", "-c", script, dir, program.jar(), Jvm.commandNamed("run"))) {
                assertThat(run.await().output()).isEqualTo("49");
            }
        }
    }
}

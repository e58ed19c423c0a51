package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No call or program sees what another has opened or closed in the JDK's tables of open jars. */
class OpenJarsTest extends OnSharedCluster {
    private static void put(Path jar, String text) throws IOException {
        try (FileSystem files = FileSystems.newFileSystem(jar, Map.of("create", "true"))) {
            Files.writeString(files.getPath("rate.txt"), text);
            Files.writeString(files.getPath("index.txt"), "rate");
        }
    }

    /** Makes the call {@code second} while another run's call {@code first} waits in {@code meet}. */
    private String whileAnotherRunCalls(String functions) throws Exception {
        UserProgram program = program(functions + """
                static void meet(String dir) {
                    mark(dir, "waiting");
                    while (!Probe.exists(dir, "go")) work(20);
                }

                public static void main(String[] args) throws Exception {
                    System.out.print(args.length == 1 ? first(args[0]) : second(args[0]));
                }
                """);
        put(program.jar(), "0.25");
        Command first = cluster.knotwork("run", program.jar(), dir);
        Snippets.awaitMarks(dir, "waiting", 1);
        String second;
        try {
            second = cluster.run(program, dir, "second");
        } finally {
            Files.createFile(dir.resolve("go"));
        }
        return first.await().output() + " " + second;
    }

    @Test
    void aCallClosesNoJarForAnother() throws Exception {
        assertThat(whileAnotherRunCalls("""
                @Knot(acceptFirstAnswer = true) static String first(String dir) throws Exception {
                    var connection = Main.class.getResource("/rate.txt").openConnection();
                    connection.connect();
                    meet(dir);
                    return new String(connection.getInputStream().readAllBytes());
                }

                @Knot static String second(String dir) throws Exception {
                    try (var jar = ((java.net.JarURLConnection) Main.class.getResource("/rate.txt").openConnection()).getJarFile()) {
                        return "" + jar.getEntry("rate.txt").getSize();
                    }
                }
                """)).isEqualTo("0.25 4");
    }

    @Test
    void eachCallHasItsOwnFileSystems() throws Exception {
        assertThat(whileAnotherRunCalls("""
                static String read(Runnable meanwhile) throws Exception {
                    var uri = Main.class.getResource("/rate.txt").toURI();
                    try (var _ = FileSystems.newFileSystem(uri, Map.of())) {
                        meanwhile.run();
                        return Files.readString(Path.of(uri));
                    }
                }

                @Knot(acceptFirstAnswer = true) static String first(String dir) throws Exception { return read(() -> meet(dir)); }

                @Knot static String second(String dir) throws Exception { return read(() -> {}); }
                """)).isEqualTo("0.25 0.25");
    }

    @Test
    void anEditIsSeenThoughAnotherProgramHadTheJarOpen() throws Exception {
        UserProgram program = program("""
                @Knot static String rate(String dir, String zone) throws Exception {
                    var uri = Main.class.getResource("/index.txt").toURI();
                    try { Path.of(uri); } catch (FileSystemNotFoundException e) { FileSystems.newFileSystem(uri, Map.of()); }
                    return Files.readString(Path.of(uri).resolveSibling(Files.readString(Path.of(uri)) + ".txt"));
                }

                public static void main(String[] args) throws Exception {
                    TimeZone.setDefault(TimeZone.getTimeZone(args[1]));
                    System.out.print(rate(args[0], args[1]));
                }
                """);
        put(program.jar(), "0.25");
        cluster.run(program, dir, "Europe/London");
        assertThat(cluster.run(program, dir, "Asia/Tokyo")).isEqualTo("0.25");

        put(program.jar(), "0.5");

        assertThat(cluster.run(program, dir, "Asia/Tokyo")).isEqualTo("0.5");
    }

    @Test
    void anInitializersFileSystemServesEveryCallAndNoneMayCloseIt() throws Exception {
        UserProgram program = program("""
                static class Jar {
                    static {
                        try { FileSystems.newFileSystem(uri(), Map.of()); } catch (IOException e) { throw new UncheckedIOException(e); }
                    }

                    static java.net.URI uri() { return java.net.URI.create("" + Main.class.getResource("/rate.txt")); }
                }

                @Knot static String rate(String dir, int step) throws Exception {
                    if (step == 1) FileSystems.getFileSystem(Jar.uri()).close();
                    return Files.readString(Path.of(Jar.uri()));
                }

                public static void main(String[] args) throws Exception {
                    for (int step : upTo(3)) {
                        try { System.out.println(rate(args[0], step)); } catch (KnotworkException e) { System.out.println("refused"); }
                    }
                }
                """);
        put(program.jar(), "0.25");

        assertThat(cluster.run(program, dir).lines()).containsExactly("0.25", "refused", "0.25");
    }

    @Test
    void anArchiveOutsideTheProgramIsOpenedAnewByEachCall() throws Exception {
        UserProgram program = program("""
                static String read(String file) throws IOException {
                    try (var in = java.net.URI.create("jar:file:" + file + "!/rate.txt").toURL().openStream()) {
                        return new String(in.readAllBytes());
                    }
                }

                @Knot(acceptFirstAnswer = true) static String rate(String file, String edition) throws IOException { return read(file); }

                @Knot static String undeclared(String file) throws IOException { return read(file); }

                public static void main(String[] args) throws Exception {
                    System.out.print(rate(args[0], args[1]));
                    try { System.out.print(undeclared(args[0])); } catch (KnotworkException e) { System.out.print(" refused"); }
                }
                """);
        Path archive = dir.resolve("rates.zip");
        put(archive, "0.25");
        assertThat(cluster.run(program, archive, 1)).isEqualTo("0.25 refused");

        put(archive, "0.5");

        assertThat(cluster.run(program, archive, 2)).isEqualTo("0.5 refused");
    }

    private UserProgram probing(String main) throws IOException {
        UserProgram program = program("""
                static java.net.URI uri() { return java.net.URI.create("" + Main.class.getResource("/rate.txt")); }
                static String read() throws IOException {
                    try { return Files.readString(Path.of(uri())); } catch (FileSystemNotFoundException e) { return "none"; }
                }
                static String open() throws IOException { FileSystems.newFileSystem(uri(), Map.of()); return ""; }
                @Knot static String rate(String dir) throws IOException { return read(); }
                @Knot static String above(String dir) throws IOException { return rate(dir); }
                @Knot static String opens(String dir) throws IOException { return open(); }
                @Knot(acceptFirstAnswer = true) static String first(String dir) throws IOException { return read(); }
                @Knot static String around(String dir) throws IOException {
                    try (var _ = FileSystems.newFileSystem(uri(), Map.of())) { return above(dir); } catch (RuntimeException e) { return "caught"; }
                }
                public static void main(String[] args) throws Exception { String dir = args[0]; System.out.print(%s); }
                """.formatted(main));
        put(program.jar(), "0.25");
        return program;
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "around(dir)",
                "rate(dir) + around(dir)",
                "opens(dir) + rate(dir)",
                "open() + first(dir)",
                "open() + above(dir)"
            })
    void noCallDoesWithoutAFileSystemThatAnotherMayHaveOpened(String main) throws Exception {
        Command.Result result =
                cluster.knotwork("run", probing(main).jar(), dir).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", "FileSystems.newFileSystem");
    }

    @Test
    void aCallKeepsItsJarUntilItClosesIt() throws Exception {
        UserProgram program = program("""
                static java.net.JarURLConnection connect() throws IOException {
                    return (java.net.JarURLConnection) Main.class.getResource("/rate.txt").openConnection();
                }
                @Knot static String same() throws IOException {
                    var one = connect();
                    var jar = one.getJarFile();
                    String before = (jar == one.getJarFile()) + " " + (jar == connect().getJarFile());
                    jar.close();
                    return before + " " + (jar == one.getJarFile()) + " " + connect().getJarFile().getEntry("rate.txt");
                }
                public static void main(String[] args) throws Exception { System.out.print(same()); }
                """);
        put(program.jar(), "0.25");

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void aCallFindsTheFileSystemThatARunningCallHasPutInACache() throws Exception {
        assertThat(whileAnotherRunCalls("""
                @Cache static java.nio.file.FileSystem jar;
                static synchronized String read() throws Exception {
                    var uri = Main.class.getResource("/rate.txt").toURI();
                    if (jar == null) jar = FileSystems.newFileSystem(uri, Map.of());
                    return Files.readString(Path.of(uri));
                }
                @Knot static String first(String dir) throws Exception { String rate = read(); meet(dir); return rate; }
                @Knot static String second(String dir) throws Exception { return read(); }
                """)).isEqualTo("0.25 0.25");
    }

    @Test
    void anEditIsSeenThoughAnotherProgramHadReadTheArchiveInItsFolder() throws Exception {
        UserProgram program = program("""
                @Knot static String rate(String dir, String zone) throws Exception {
                    var archive = Main.class.getResource("/index.txt").toURI().resolve("rates.zip");
                    try (var in = java.net.URI.create("jar:" + archive + "!/rate.txt").toURL().openStream()) {
                        return new String(in.readAllBytes());
                    }
                }
                public static void main(String[] args) throws Exception {
                    TimeZone.setDefault(TimeZone.getTimeZone(args[1]));
                    System.out.print(rate(args[0], args[1]));
                }
                """).withClassPath("conf/");
        Path conf = Files.createDirectory(program.jar().resolveSibling("conf"));
        Files.writeString(conf.resolve("index.txt"), dir.toString());
        put(conf.resolve("rates.zip"), "0.25");
        cluster.run(program, dir, "Europe/London");
        assertThat(cluster.run(program, dir, "Asia/Tokyo")).isEqualTo("0.25");

        put(conf.resolve("rates.zip"), "0.5");

        assertThat(cluster.run(program, dir, "Asia/Tokyo")).isEqualTo("0.5");
    }

    @Test
    void norDoesAnInitializer() throws Exception {
        UserProgram program = program("""
                static class Rates {
                    static final boolean IS_OPEN = isOpen();
                    static boolean isOpen() {
                        try { return Path.of(Main.class.getResource("/rate.txt").toURI()) != null; } catch (Exception e) { return false; }
                    }
                }
                @Knot static boolean isOpen(String dir) { return Rates.IS_OPEN; }
                public static void main(String[] args) {
                    for (int call : upTo(2)) {
                        try { isOpen(args[0] + call); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    }
                }
                """);
        put(program.jar(), "0.25");

        assertThat(cluster.run(program, dir).lines()).hasSize(2).allMatch(line -> line.contains("does without"));
    }

    /** The first call is still running when the second ends. Both must be on one worker to share static state. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "static class Rates { static final boolean IS_OPEN = look(); } static boolean isOpen() { return Rates.IS_OPEN; }",
                "@Cache static Boolean known; static synchronized boolean isOpen() { return known = known != null ? known : look(); }"
            })
    void norDoesACallThatTakesOverTheMissOfARunningOne(String state) throws Exception {
        UserProgram program = program(state + """
                static boolean look() {
                    try { return Path.of(Main.class.getResource("/rate.txt").toURI()) != null; } catch (Exception e) { return false; }
                }
                @Knot static boolean first(String dir) { boolean found = isOpen(); mark(dir, "waiting"); Probe.await(dir, "go"); return found; }
                @Knot static boolean second(String dir) { return isOpen(); }
                public static void main(String[] args) {
                    var running = Knotwork.fork(() -> first(args[0]));
                    Probe.await(args[0], "waiting");
                    try { System.out.println(second(args[0])); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    mark(args[0], "go");
                    try { System.out.println(running.join()); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                }
                """);
        put(program.jar(), "0.25");
        try (TestCluster small = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2")) {
            assertThat(small.run(program, dir).lines()).hasSize(2).allMatch(line -> line.contains("does without"));
        }
    }
}

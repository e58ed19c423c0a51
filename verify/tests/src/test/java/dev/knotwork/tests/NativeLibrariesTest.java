package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listed class's results follow the native libraries that it loads, as they follow a jar. */
class NativeLibrariesTest extends OnSharedCluster {
    private static final String SOURCE = Cases.IMPORTS + """
            import java.lang.foreign.*;

            public class Main {
                static class Pricer {
                    static native int price(int notional);

                    static int jni(String library, int notional) {
                        System.load(library);
                        return price(notional);
                    }

                    static int foreign(String way, String library, int notional) throws Throwable {
                        var function = (way.equals("path")
                                ? SymbolLookup.libraryLookup(java.nio.file.Path.of(library), Arena.global())
                                : SymbolLookup.libraryLookup(library, Arena.global())).findOrThrow("price");
                        var type = FunctionDescriptor.of(ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
                        return (int) Linker.nativeLinker().downcallHandle(function, type).invokeExact(notional);
                    }

                    static int unpacked(int notional) throws Throwable {
                        var file = java.nio.file.Files.createTempFile("shim", ".so");
                        file.toFile().deleteOnExit();
                        java.nio.file.Files.write(file, Main.class.getResourceAsStream("/libpricer.so").readAllBytes());
                        return jni("" + file, notional);
                    }

                    static int searched(String library, int notional) {
                        System.loadLibrary("pricer");
                        return price(notional);
                    }
                }

                @Knot static int value(String way, String library, int notional) throws Throwable {
                    return switch (way) {
                        case "jni" -> Pricer.jni(library, notional);
                        case "foreign", "path" -> Pricer.foreign(way, library, notional);
                        case "unpacked" -> Pricer.unpacked(notional);
                        default -> Pricer.searched(library, notional);
                    };
                }

                @Knot static int book(String way, String library) throws Throwable { return value(way, library, 100); }

                public static void main(String[] args) throws Throwable {
                    try {
                        System.out.print(args.length > 2 ? value(args[0], args[1], 100) : book(args[0], args[1]));
                    } catch (KnotworkException e) {
                        System.out.print(e.getMessage());
                    }
                }
            }
            """;

    private static final String PRICER = """
            int price(int notional) { return notional * FACTOR; }
            int Java_Main_00024Pricer_price(void *jni, void *type, int notional) { return notional * FACTOR; }
            """;

    @SuppressWarnings("NullAway.Init")
    private static UserProgram program;

    @BeforeAll
    static void compile() throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/gcc")), "It needs gcc.");
        program = UserProgram.ofSource("Main", SOURCE).withResource("META-INF/knotwork/caches", "Main$Pricer\n");
    }

    /** The parent's first run finds its callee's result saved, and so loads nothing. */
    @ParameterizedTest
    @ValueSource(strings = {"jni", "foreign"})
    void aReplacedLibraryMakesItsCallersRunAgain(String way) throws Exception {
        Path library = build(dir, "pricer", PRICER.replace("FACTOR", "2"));
        assertThat(cluster.run(program, way, library, "alone")).isEqualTo("200");
        assertThat(cluster.run(program, way, library)).isEqualTo("200");

        build(dir, "pricer", PRICER.replace("FACTOR", "3"));

        assertThat(cluster.run(program, way, library)).isEqualTo("300");
    }

    @Test
    void aContainedCrashEndsWithTheLibraryThatHasCausedIt() throws Exception {
        // After a full heap the function runs in a child process, so the worker that these tests share is spared.
        String source = SOURCE.replace(
                        "case \"jni\" ->", "case \"hog\" -> new long[Integer.MAX_VALUE - 8].length; case \"jni\" ->")
                .replace("{ return value(way, library, 100); }", """
                    { int hog = tried("hog", library); return hog < 0 ? tried(way, library) : 0; }
                    static int tried(String way, String library) {
                        var pv = Knotwork.contain(() -> {
                            try { return value(way, library, 100); } catch (Error e) { throw e; } catch (Throwable e) { throw new IllegalStateException(e); }
                        });
                        return pv.failed() ? -1 : pv.value();
                    }
                    """);
        UserProgram night =
                UserProgram.ofSource("Main", source).withResource("META-INF/knotwork/caches", "Main$Pricer\n");
        Path library = build(dir, "pricer", "void _exit(int);" + PRICER.replace("FACTOR", "(_exit(9), 2)"));
        assertThat(cluster.run(night, "jni", library)).isEqualTo("-1");

        build(dir, "pricer", PRICER.replace("FACTOR", "3"));

        assertThat(cluster.run(night, "jni", library)).isEqualTo("300");
    }

    @Test
    void soDoesOneThatItNeedsOnceTheWorkerHasForgottenTheOldVersion() throws Exception {
        build(dir, "terms", "int factor(void) { return 2; }");
        Path library = build(
                dir,
                "pricer",
                "int factor(void);" + PRICER.replace("FACTOR", "factor()"),
                "-L" + dir,
                "-lterms",
                "-Wl,-rpath,$ORIGIN");
        assertThat(cluster.run(program, "jni", library)).isEqualTo("200");

        build(dir, "terms", "int factor(void) { return 3; }");

        assertThat(cluster.run(program, "jni", library)).contains("libterms.so", "Restart the workers");
        cluster.restartWith("worker-1", Map.of());
        assertThat(cluster.run(program, "jni", library)).isEqualTo("300");
    }

    @Test
    void soDoesOneThatItOpensItself() throws Exception {
        Path model = build(dir, "model", "int factor(void) { return 2; }");
        String factor = "((int (*)(void)) dlsym(dlopen(\"" + model + "\", RTLD_NOW), \"factor\"))()";
        Path library = build(dir, "pricer", "#include <dlfcn.h>\n" + PRICER.replace("FACTOR", factor), "-ldl");
        assertThat(cluster.run(program, "jni", library)).isEqualTo("200");

        build(dir, "model", "int factor(void) { return 3; }");

        assertThat(cluster.run(program, "jni", library)).contains("libmodel.so", "Restart the workers");
        cluster.restartWith("worker-1", Map.of());
        assertThat(cluster.run(program, "jni", library)).isEqualTo("300");
    }

    @Test
    void oneThatItOpensAndClosesServesOnlyItsRun() throws Exception {
        Path model = build(dir, "shut", "int factor(void) { return 2; }");
        String factor = "({ void *m = dlopen(\"" + model
                + "\", RTLD_NOW); int f = ((int (*)(void)) dlsym(m, \"factor\"))(); dlclose(m); f; })";
        Path library = build(dir, "pricer", "#include <dlfcn.h>\n" + PRICER.replace("FACTOR", factor), "-ldl");
        assertThat(cluster.run(program, "jni", library)).isEqualTo("200");

        build(dir, "shut", "int factor(void) { return 3; }");

        assertThat(cluster.run(program, "jni", library)).isEqualTo("300");
    }

    @Test
    void oneThatOnlyAFirstAnswerUsesMayCloseOthers() throws Exception {
        Path model = build(dir, "probed", "int factor(void) { return 2; }");
        Path library = build(
                dir,
                "door",
                "#include <dlfcn.h>\nint Java_org_vendor_Db_query(void *jni, void *type) { return dlclose(dlopen(\""
                        + model + "\", RTLD_NOW)); }",
                "-ldl");
        UserProgram vendor = UserProgram.ofSource("org.vendor.Db", """
        package org.vendor;
        public class Db {
            static native int query();
            public static int open(String library) { System.load(library); return query(); }
        }
        """);
        UserProgram door = Snippets.program(vendor, """
        static class Listed {}
        @Knot(acceptFirstAnswer = true) static int read(String library) { return org.vendor.Db.open(library); }
        @Knot static int total(String library) { return read(library) + 1; }
        public static void main(String[] args) { System.out.print(total(args[0])); }
        """).withResource("META-INF/knotwork/caches", "Main$Listed\n");

        assertThat(cluster.run(door, library)).isEqualTo("1");
    }

    @Test
    void aRunDoesNotGetTheLibraryThatAnotherHasLoaded() throws Exception {
        assertThat(cluster.run(program, "jni", build(dir, "old", PRICER.replace("FACTOR", "2"))))
                .isEqualTo("200");
        assertThat(cluster.run(program, "jni", build(dir, "new", PRICER.replace("FACTOR", "3"))))
                .isEqualTo("300");
    }

    @Test
    void aNewFirstAnswerComesOfTheLibraryAsItIsNow() throws Exception {
        UserProgram door = UserProgram.ofSource(
                "Main", SOURCE.replace("@Knot static int value", "@Knot(acceptFirstAnswer = true) static int value"));
        Path library = build(dir, "pricer", PRICER.replace("FACTOR", "2"));
        assertThat(cluster.run(door, "jni", library)).isEqualTo("200");

        build(dir, "pricer", PRICER.replace("FACTOR", "3"));

        assertThat(cluster.run(door, "jni", library)).isEqualTo("200");
        assertThat(cluster.run(door, "jni", dir + "/./libpricer.so")).isEqualTo("300");
    }

    @Test
    void soDoesWhatItsCalleesGiveIt() throws Exception {
        UserProgram door = UserProgram.ofSource(
                        "Main",
                        SOURCE.replace(
                                "@Knot static int book(String way, String library) throws Throwable { return value(way,",
                                "@Knot(acceptFirstAnswer = true) static int book(String way, String library) throws Throwable { return value(\"jni\","))
                .withResource("META-INF/knotwork/caches", "Main$Pricer\n");
        Path library = build(dir, "pricer", PRICER.replace("FACTOR", "2"));
        assertThat(cluster.run(door, "monday", library)).isEqualTo("200");

        build(dir, "pricer", PRICER.replace("FACTOR", "3"));

        assertThat(cluster.run(door, "monday", library)).isEqualTo("200");
        assertThat(cluster.run(door, "tuesday", library)).isEqualTo("300");
    }

    @Test
    void runsThatBeginTogetherEachGetTheirOwn() throws Exception {
        UserProgram meeting = UserProgram.ofSource("Main", SOURCE.replace("System.load(library);", """
                        java.io.File own = new java.io.File(library);
                        new java.io.File(own + ".begun").mkdir();
                        while (own.getParentFile().list((_, name) -> name.endsWith(".begun")).length < 2) {
                            java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
                        }
                        System.load(library);
                        """))
                .withResource("META-INF/knotwork/caches", "Main$Pricer\n");
        Path old = build(dir, "old", PRICER.replace("FACTOR", "2"));
        Path fresh = build(dir, "new", PRICER.replace("FACTOR", "3"));

        try (Command one = cluster.knotwork("run", meeting.jar(), "jni", old);
                Command other = cluster.knotwork("run", meeting.jar(), "jni", fresh)) {
            assertThat(one.await().output()).isEqualTo("200");
            assertThat(other.await().output()).isEqualTo("300");
        }
    }

    @Test
    void aResultFollowsALinkThatIsMoved() throws Exception {
        Path link =
                Files.createSymbolicLink(dir.resolve("current.so"), build(dir, "old", PRICER.replace("FACTOR", "2")));
        assertThat(cluster.run(program, "path", link)).isEqualTo("200");

        Files.delete(link);
        Files.createSymbolicLink(link, build(dir, "new", PRICER.replace("FACTOR", "3")));

        assertThat(cluster.run(program, "path", link)).isEqualTo("300");
    }

    @Test
    void aResultFollowsWhatALibraryFromTheJarNeeds() throws Exception {
        build(dir, "rates", "int factor(void) { return 2; }");
        String shim = "int factor(void);" + PRICER.replace("FACTOR", "factor()");
        build(dir, "pricer", shim, "-L" + dir, "-lrates", "-Wl,-rpath," + dir);
        UserProgram packed =
                UserProgram.ofSource("Main", SOURCE).withResource("META-INF/knotwork/caches", "Main$Pricer\n");
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "-uf", "" + packed.jar(), "-C", "" + dir, "libpricer.so");
        assertThat(cluster.run(packed, "unpacked", "")).isEqualTo("200");

        build(dir, "rates", "int factor(void) { return 3; }");

        assertThat(cluster.run(packed, "unpacked", "")).contains("librates.so", "Restart the workers");
    }

    @Test
    void aLibraryGetsNoOtherFoldersVersionOfWhatItNeeds() throws Exception {
        List<String> printed = new ArrayList<>();
        for (String factor : List.of("2", "3")) {
            Path folder = Files.createDirectory(dir.resolve(factor));
            build(folder, "curves", "int factor(void) { return " + factor + "; }");
            String source = "int factor(void);" + PRICER.replace("FACTOR", "factor()");
            Path library = build(folder, "pricer", source, "-L" + folder, "-lcurves", "-Wl,-rpath,$ORIGIN");
            printed.add(cluster.run(program, "jni", library));
        }

        assertThat(printed.getFirst()).isEqualTo("200");
        assertThat(printed.getLast()).contains("libcurves.so", "Restart the workers");
    }

    @Test
    void aCallerWhoHasAnotherVersionThanTheWorkersIsRefused() throws Exception {
        Path own = Files.createDirectory(dir.resolve("own"));
        build(dir, "pricer", PRICER.replace("FACTOR", "2"));
        build(own, "pricer", PRICER.replace("FACTOR", "3"));
        cluster.restartWith("worker-1", Map.of("LD_LIBRARY_PATH", dir.toString()));

        assertThat(searching(dir)).isEqualTo("200");
        assertThat(searching(own)).contains("another version of the native library libpricer.so");
    }

    @Test
    void aLibraryThatOnlyTheSystemCouldFindIsRefused() throws Exception {
        assertThat(cluster.run(program, "foreign", "libpricer.so"))
                .contains("Main.java:", "Give libraryLookup its path");
    }

    private String searching(Path libraryPath) throws Exception {
        return WrongAnswers.withFlags(cluster, "-Djava.library.path=" + libraryPath, "run", program.jar(), "name", "")
                .await()
                .output();
    }

    private static Path build(Path folder, String name, String source, String... options) throws Exception {
        Path file = Files.writeString(folder.resolve(name + ".c"), source);
        Path library = folder.resolve("lib" + name + ".so");
        Command.start(Map.of(), "gcc", "-shared", "-fPIC", "-nostdlib", "-o", library, file, List.of(options))
                .await()
                .output();
        return library;
    }
}

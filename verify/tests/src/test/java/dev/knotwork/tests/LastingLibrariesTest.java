package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A worker keeps a program's large libraries across edits, and no answer shows that. */
class LastingLibrariesTest extends OnSharedCluster {
    private static final String LOADED = "the library is loaded";

    /** Each holder's initializer keeps a plain number, which leads to nothing of the program. */
    private static final String LIBRARY = """
            package org.lib;

            import com.google.common.cache.*;
            import java.util.*;
            import java.util.concurrent.Callable;
            import java.util.function.IntSupplier;

            public class Lib {
                static { System.out.println("LOADED"); }

                public static int twice(int x) { return 2 * x; }

                private static int get(Callable<Integer> source) {
                    try { return source.call(); } catch (Exception absent) { return 1; }
                }

                private static ClassLoader context() { return Thread.currentThread().getContextClassLoader(); }

                public static class Provided {
                    public static final int RATE = ServiceLoader.load(IntSupplier.class).findFirst().get().getAsInt();
                }
                public static class Named {
                    public static final int RATE = get(() -> Class.forName("app.desk.Main$Rate").getField("RATE").getInt(null));
                }
                public static class Present {
                    public static final int RATE = get(() -> context().loadClass("app.desk.Main$Rate2") == null ? 0 : 2);
                }
                public static class Gone {
                    public static final int RATE = 3 - get(() -> context().loadClass("app.desk.Main$Rate1") == null ? 0 : 2);
                }
                public static class Scanned {
                    public static final int RATE = context().getResource("app/desk/Main$Rate2.class") == null ? 1 : 2;
                }
                public static class Configured {
                    public static final int RATE = get(() -> context().getResourceAsStream("rate.txt").read() - '0');
                }
                public static class Property {
                    public static final int RATE = Integer.getInteger("rate", 0);
                }
                public static class Local {
                    public static final int RATE = Locale.getDefault().getLanguage().equals("de") ? 5 : 6;
                }
                public static class Shared {
                    public static final Cache<String, Integer> RATES = CacheBuilder.newBuilder().build();
                }
            }
            """.replace("LOADED", LOADED);

    private static final String PROGRAM = "package app.desk;\n" + Cases.IMPORTS + """
            import org.lib.Lib;

            public class Main {
                MEMBERS

                @Knot static int value(String run, int x) throws Exception { return Lib.twice(BODY) + 0 * "VERSION".length(); }

                public static void main(String[] args) throws Exception {
                    if (args.length > 2) Locale.setDefault(Locale.of(args[2]));
                    System.out.print(value(args[0], Integer.parseInt(args[1])));
                }
            }
            """;

    private static UserProgram library;

    @BeforeAll
    static void compileLibrary() throws IOException {
        library = UserProgram.compile(
                "org.lib.Lib", LIBRARY, UserProgram.library("guava").jar().toString());
    }

    @Test
    void anEditKeepsTheLibraryAndNothingOfTheProgram() throws Exception {
        String members = "static final int RATE = Integer.parseInt(\"VERSION\");";

        assertThat(LoggedRun.of(cluster, version(1, members, "RATE"), dir, 0))
                .isEqualTo(new LoggedRun("2", LOADED + "\n"));
        assertThat(LoggedRun.of(cluster, version(2, members, "RATE"), dir, 0)).isEqualTo(new LoggedRun("4", ""));
    }

    @Test
    void aLaterRunKeepsTheLibraryAndNotTheProgramsCache() throws Exception {
        UserProgram program = version(
                1,
                "@Cache static final Map<String, Integer> HELD = new java.util.concurrent.ConcurrentHashMap<>();",
                "HELD.computeIfAbsent(run, name -> x)");

        assertThat(LoggedRun.of(cluster, program, dir, 1).output()).isEqualTo("2");
        assertThat(LoggedRun.of(cluster, program, dir, 2)).isEqualTo(new LoggedRun("4", ""));
    }

    /** The second version's copy never reads the locale, since the initializer that did has run already. */
    @Test
    void whatTheLibraryHasReadCountsForTheNextVersion() throws Exception {
        assertThat(LoggedRun.of(cluster, version(1, "", "Lib.Local.RATE"), dir, 0, "de")
                        .output())
                .isEqualTo("10");
        UserProgram edited = version(2, "", "Lib.Local.RATE");

        assertThat(LoggedRun.of(cluster, edited, dir, 0, "de")).isEqualTo(new LoggedRun("10", ""));
        assertThat(cluster.run(edited, dir, 0, "fr")).isEqualTo("12");
    }

    static Stream<Arguments> waysIntoTheLibrary() {
        return Stream.of(
                Arguments.of(
                        "Lib.Provided.RATE",
                        "public static class Rate implements java.util.function.IntSupplier {"
                                + " public int getAsInt() { return VERSION; } }",
                        "META-INF/services/java.util.function.IntSupplier",
                        "app.desk.Main$Rate"),
                Arguments.of(
                        "Lib.Named.RATE",
                        "public static class Rate { public static final int RATE = VERSION; }",
                        "names.txt",
                        "app.desk.Main$Rate"),
                Arguments.of("Lib.Present.RATE", "static class RateVERSION {}", "names.txt", "app.desk.Main$Rate2"),
                Arguments.of("Lib.Gone.RATE", "static class RateVERSION {}", "names.txt", "app.desk.Main$Rate1"),
                Arguments.of("Lib.Scanned.RATE", "static class RateVERSION {}", "names.txt", ""),
                Arguments.of("Lib.Configured.RATE", "", "rate.txt", "VERSION"),
                Arguments.of(
                        "Rate.of()",
                        "static class Rate { static { System.setProperty(\"rate\", \"VERSION\"); }"
                                + " static int of() { return Lib.Property.RATE; } }",
                        "names.txt",
                        ""),
                Arguments.of("Lib.Shared.RATES.get(\"rate\", () -> VERSION)", "", "names.txt", ""));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource
    void waysIntoTheLibrary(String body, String members, String resource, String text) throws Exception {
        for (int version = 1; version <= 2; version++) {
            UserProgram program =
                    version(version, members, body).withResource(resource, text.replace("VERSION", "" + version));

            assertThat(LoggedRun.of(cluster, program, dir, 0).output()).isEqualTo("" + 2 * version);
        }
    }

    /** A resource of its own keeps each test's libraries from the others. */
    private UserProgram version(int version, String members, String body) throws IOException {
        String source =
                PROGRAM.replace("MEMBERS", members).replace("BODY", body).replace("VERSION", "" + version);
        String jars = Stream.of(library, UserProgram.library("guava"), UserProgram.library("failureaccess"))
                .map(each -> each.jar().toAbsolutePath().toString())
                .collect(Collectors.joining(" "));
        return UserProgram.compile(
                        "app.desk.Main",
                        source,
                        (jars + " ").replace(" ", File.pathSeparator) + System.getProperty("java.class.path"))
                .withClassPath(jars)
                .withResource("test.txt", dir.toString());
    }
}

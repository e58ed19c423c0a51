package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.explain.Explanation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What {@code explain} lists before a program has run. */
class RefusalsTest {
    private static final String FRAME = """
            import java.io.*; import java.nio.file.*;
            class Model {
                %s static Object value(String name, int[] sizes, List<String> names) throws Exception {
                    %s;
                    return name;
                }
                static int count;
                static final Map<String, String> SEEN = new HashMap<>();
                @Cache static final Map<String, String> KEPT = new ConcurrentHashMap<>();
                private static String lazy;
                static String lazy() { if (lazy == null) lazy = "made"; return lazy; }
                static native int price();
                @Knot static int other(int n) { return n; }
            }
            """;

    private static final String DOOR = "@Knot(acceptFirstAnswer = true)";

    /** The second column is what an ordinary function is told, and the third what one that accepts its first answer is. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Files.readString(Path.of(name))                           | reads a file            |
            new File(name).exists()                                   | asks about one          |
            names.stream().map(Path::of).filter(Files::exists).count() | asks about one         |
            Files.writeString(Path.of(name), name)                    | write it in main        | write it in main
            new FileWriter(name, true).close()                        | changes a file          | createTempFile
            Files.writeString(Files.createTempFile("a", "b"), name)   | temporary file          |
            new java.net.Socket(name, 1).close()                      | uses the network        |
            new ProcessBuilder(name).start()                          | starts a process        |
            price()                                                   | calls native code       |
            System.in.read()                                          | standard input          | standard input
            name += ProcessHandle.current().pid()                     | state of its machine    |
            name += System.nanoTime()                                 | reads the clock         |
            name += java.time.LocalDate.now()                         | today's date            |
            name += Math.random()                                     | Pass a seed             |
            CompletableFuture.supplyAsync(() -> Math.random()).join() | on another thread       | on another thread
            names.parallelStream().map(n -> other(1)).toList()        | Knotwork.map            | Knotwork.map
            IntStream.of(sizes).parallel().map(Model::other).sum()    | Knotwork.map            | Knotwork.map
            count++                                                   | Model.count             | Model.count
            SEEN.computeIfAbsent(name, n -> n)                        | mark it @Cache          | mark it @Cache
            Arrays.sort(sizes)                                        | changes an argument     | changes an argument
            sizes[0] = 1                                              | changes an argument     | changes an argument
            names.add(name)                                           | changes an argument     | changes an argument
            System.exit(1)                                            | Throw an exception      | Throw an exception
            System.out.println(System.nanoTime())                     |                         |
            new Random(7).nextInt()                                   |                         |
            KEPT.computeIfAbsent(name, n -> n)                        |                         |
            lazy()                                                    |                         |
            sizes = sizes.clone(); Arrays.sort(sizes)                 |                         |
            new PrintWriter(new StringWriter()).print(Path.of(name))  |                         |
            Files.size(Path.of(Model.class.getResource(name).toURI())) |                        |
            names.parallelStream().count(); names.stream().map(n -> other(1)).toList() |        |
            """)
    void aLineIsListedIfItsFunctionWouldBeRefusedThere(String line, String ordinary, String door) {
        assertListed(refusalsOf(Sample.compile(FRAME.formatted("@Knot", line))), ordinary);
        assertListed(refusalsOf(Sample.compile(FRAME.formatted(DOOR, line))), door);
    }

    private static void assertListed(List<String> refusals, String words) {
        if (words == null) {
            assertThat(refusals).isEmpty();
        } else {
            assertThat(refusals).singleElement().asString().contains("Model.value(", "(Model.java:4)", words);
        }
    }

    @Test
    void allOfAProgramsAreListedOnceInTheOrderOfTheirLines() {
        Sample sample = Sample.of("""
                static double rate = 1;
                static long now() { return System.currentTimeMillis(); }
                static final int ONE = one(), DAY = java.time.LocalDate.now().getDayOfYear();
                @Knot static int one() { return 1; }
                @Knot static double first() { return now() * rate; }
                @Knot static double second() { return now(); }
                @Knot(acceptFirstAnswer = true) static double door() { return first() + Math.random(); }
                public static void main(String[] args) { rate = Math.random(); new java.io.File("out").delete(); door(); }
                """);

        assertThat(refusalsOf(sample))
                .satisfiesExactly(
                        text -> assertThat(text).contains("reads the clock, at Model.now(Model.java:2)"),
                        text -> assertThat(text).contains("calls Model.one() in a class initializer", ":3)"),
                        text -> assertThat(text).contains("date in a class initializer", ":3)"),
                        text -> assertThat(text).contains("main changes the field Model.rate", ":8)"));
    }

    @Test
    void aListedClassMayUseTheOutsideButTheCodeThatItCallsMayNot() {
        Sample sample = Sample.of("""
                static class Audit { static void note(String file) { new java.io.File(file).delete(); stamp(); } }
                static long stamp() { return System.nanoTime(); }
                @Knot static int value(String file) { Audit.note(file); return 1; }
                """);

        assertThat(refusalsOf(sample)).hasSize(2);
        assertThat(refusalsOf(sample.with("META-INF/knotwork/caches", "Model$Audit")))
                .singleElement()
                .asString()
                .contains("Model.stamp(");
    }

    private static List<String> refusalsOf(Sample sample) {
        return Explanation.refusalsOf(sample.bundle());
    }
}

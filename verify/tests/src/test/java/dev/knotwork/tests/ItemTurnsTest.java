package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.core.Appender;
import dev.knotwork.guard.jdk.ClassLocation;
import java.nio.file.Files;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

/** An item of a {@code map} leaves no trace before its turn, and none at all if plain Java never reaches it. */
class ItemTurnsTest extends OnSharedCluster {
    /** Every fourth call waits until the next has begun, and gives 0 if that takes a minute. */
    private static final String MEET = """
            @Knot static int meet(String dir, int i) {
                signals.Signals.give(dir + "/begun" + i);
                for (int looks = 0; i % 4 == 0 && !signals.Signals.isGiven(dir + "/begun" + (i + 1)); looks++) {
                    if (looks == 600) return 0;
                    work(100);
                }
                return 1;
            }
            """;

    @ParameterizedTest
    @ValueSource(strings = {"", "@Knot"})
    void aFirstAnswerIsNotTakenPastAnItemThatThrows(String place) throws Exception {
        printsAsInPlainJava(program("""
                @Knot(acceptFirstAnswer = true) static int read(String dir, int i) {
                    if (i == 1) {
                        work(2000);
                        throw new IllegalArgumentException();
                    }
                    mark(dir, "read" + i);
                    return i;
                }

                %s static int load(String dir) {
                    try {
                        return sum(Knotwork.map(upTo(4), i -> read(dir, i)));
                    } catch (IllegalArgumentException e) {
                        return -1;
                    }
                }

                public static void main(String[] args) {
                    System.out.print(load(args[0]) + " " + new TreeSet<>(List.of(new File(args[0]).list())));
                }
                """.formatted(place)));
    }

    @Test
    void aMapsNewFirstAnswersReadTheirFilesSideBySide() throws Exception {
        UserProgram program = program(Snippets.signals(), """
                @Knot static int meet(String dir, int i) {
                    signals.Signals.give(dir + "/came" + i);
                    while (i == 0 && !signals.Signals.isGiven(dir + "/came1")) work(10);
                    return 0;
                }

                @Knot(acceptFirstAnswer = true) static int read(String dir, int i) {
                    return (int) new File(dir, "fixing").length() + meet(dir, i);
                }

                public static void main(String[] args) {
                    String dir = args[0];
                    mark(dir, "fixing");
                    System.out.print(sum(Knotwork.map(upTo(20), i -> read(dir, i))));
                    mark(dir, "fixing");
                    System.out.print(" " + read(dir, 7) + " " + sum(Knotwork.map(upTo(22), i -> read(dir, i))));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("20 1 24");
    }

    /** The line comes late, so any draft that runs beside it has read the log by then. */
    @Test
    void aFirstAnswerSeesWhatAnEarlierItemsLambdaHasAppended() throws Exception {
        printsAsInPlainJava(program("""
                static int append(String dir) { work(300); mark(dir, "log"); return 0; }

                @Knot(acceptFirstAnswer = true) static int count(String dir, int i) { return (int) new File(dir, "log").length(); }

                public static void main(String[] args) {
                    String dir = args[0];
                    mark(dir, "log");
                    System.out.print(Knotwork.map(upTo(20), i -> count(dir, i == 3 ? 3 + append(dir) : i)));
                }
                """));
    }

    @ParameterizedTest
    @ValueSource(strings = {"fetch", "prepare"})
    void aFirstAnswerSeesWhatAnEarlierItemsProcessHasWritten(String first) throws Exception {
        printsAsInPlainJava(program("""
                @Knot(acceptFirstAnswer = true) static int fetch(String dir) {
                    try {
                        return new ProcessBuilder("sh", "-c", "sleep 1; echo 1 > $0/rates", dir).start().waitFor();
                    } catch (IOException | InterruptedException e) {
                        throw new IllegalStateException(e);
                    }
                }

                @Knot static int prepare(String dir) { return fetch(dir); }

                @Knot(acceptFirstAnswer = true) static int size(String dir, int i) { return (int) new File(dir, "rates").length(); }

                public static void main(String[] args) {
                    String dir = args[0];
                    System.out.print(Knotwork.map(upTo(20), i -> { if (i == 0) return %s(dir); return size(dir, i); }));
                }
                """.formatted(first)));
    }

    @Test
    void aMapRunsNoDraftForAFirstAnswerThatHasOutlivedAnEdit() throws Exception {
        String source = """
                @Knot(acceptFirstAnswer = true) static int read(String dir, int i) {
                    try {
                        return Files.readString(Path.of(dir, "fixing")).length();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                public static void main(String[] args) {
                    if (args.length > 1) mark(args[0], "fixing");
                    System.out.print(sum(Knotwork.map(upTo(20), i -> read(args[0], i))));
                    new File(args[0], "fixing").delete();
                }
                """;
        UserProgram edited = LastingAnswersTest.withResource(program(source), "META-INF/knotwork/caches", "org.X.y\n");

        assertThat(cluster.run(program(source), dir, "make")).isEqualTo("20");
        assertThat(cluster.run(edited, dir)).isEqualTo("20");
    }

    @Test
    void aDraftPastAnItemThatThrowsBecomesNoAnswer() throws Exception {
        UserProgram program = program(Snippets.signals(), """
                @Knot static int meet(String dir, int i) {
                    signals.Signals.give(dir + "/came" + i);
                    while (i == 2 && !signals.Signals.isGiven(dir + "/came3")) work(10);
                    return 0;
                }

                @Knot(acceptFirstAnswer = true) static int read(String dir, int i) {
                    int fixing = (int) new File(dir, "fixing").length() + meet(dir, i);
                    if (i == 2) throw new IllegalArgumentException("" + fixing);
                    return fixing;
                }

                public static void main(String[] args) {
                    String dir = args[0];
                    for (int round = 0; round < 2; round++) {
                        mark(dir, "fixing");
                        try { Knotwork.map(upTo(20), i -> read(dir, i)); } catch (IllegalArgumentException e) { System.out.print(e.getMessage()); }
                    }
                    mark(dir, "fixing");
                    System.out.print(" " + read(dir, 1) + " " + sum(Knotwork.map(upTo(20), i -> read(dir, i + 3))));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("11 1 60");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "while (size != 0) size |= 1;",
                "while (size != 0) size |= STEPS.computeIfAbsent(size, s -> 1);",
                "work(size * 100_000_000L);",
                "new Semaphore(1 - size).acquireUninterruptibly();",
                "if (i > 0) Knotwork.map(upTo(3), j -> { while (i != 0) {} return j; });"
            })
    void anEndlessItemAfterOneThatThrowsIsNeverReached(String endless) throws Exception {
        printsAsInPlainJava(program("""
                @Cache static final ConcurrentMap<Integer, Integer> STEPS = new ConcurrentHashMap<>();

                @Knot static int check(String dir, int i) { throw new IllegalArgumentException(); }

                @Knot static int total(String dir) {
                    try {
                        return sum(Knotwork.map(upTo(2), i -> {
                            int size = i;
                            %s
                            return check(dir, size);
                        }));
                    } catch (IllegalArgumentException e) {
                        return -1;
                    }
                }

                public static void main(String[] args) { System.out.print(total(args[0])); }
                """.formatted(endless)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "mark(dir, \"total\" + total[0]);"})
    void aForkThatIsNeverJoinedKeepsItsChangeThroughALaterMap(String effect) throws Exception {
        printsAsInPlainJava(program("""
                @Knot static int leg(String dir, int id, int millis) { work(millis); return id; }

                static int swap(String dir, int id) {
                    int[] total = {0};
                    Knotwork.fork(() -> total[0] += leg(dir, id + 1, 50));
                    int legs = sum(Knotwork.map(upTo(2), leg -> 1 + leg(dir, 100 + 10 * id + leg, 1500)));
                    %s
                    return total[0] + legs;
                }

                @Knot static List<Integer> book(String dir) { return Knotwork.map(upTo(2), id -> swap(dir, id)); }

                public static void main(String[] args) {
                    System.out.print(book(args[0]) + " " + new TreeSet<>(List.of(new File(args[0]).list())));
                }
                """.formatted(effect)));
    }

    @Test
    void aForkThatIsNeverJoinedDoesNotHideARefusal() throws Exception {
        UserProgram program = program("""
                @Knot static int fee() { return java.time.Year.now().getValue() > 2000 ? 5 : 0; }

                @Knot static int total() {
                    int[] total = {100};
                    Knotwork.fork(() -> total[0] += fee());
                    return total[0];
                }

                public static void main(String[] args) {
                    try { System.out.print(total()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """);

        assertThat(cluster.run(program)).contains("acceptFirstAnswer");
    }

    @Test
    void aForkInMainDoesNotHideARefusalThatCutItsLambdaShort() throws Exception {
        UserProgram program = program("""
                @Knot static int fee() { return java.time.Year.now().getValue() > 2000 ? 5 : 0; }

                static String total() {
                    int[] total = {100};
                    try {
                        Knotwork.fork(() -> total[0] += fee());
                        return "" + total[0];
                    } catch (KnotworkException e) {
                        return e.getMessage().contains("acceptFirstAnswer") ? "refused" : e.getMessage();
                    }
                }

                public static void main(String[] args) {
                    System.out.print(total());
                    synchronized (Main.class) { System.out.print(" " + total()); }
                    Fork<Integer> endsInItsCall = Knotwork.fork(() -> fee());
                    try { endsInItsCall.join(); } catch (KnotworkException e) { System.out.print(" joined"); }
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("refused refused joined");
    }

    @Test
    void anItemsForkMayMakeAChangeWhileTheItemWaits() throws Exception {
        printsAsInPlainJava(program("""
                @Knot static int leg(int id, int millis) { work(millis); return id; }

                static int swap(int id) {
                    int[] fees = {0};
                    Fork<Integer> fixed = Knotwork.fork(() -> leg(id, 50) + fees[0]++);
                    int floating = leg(id + 10, 2000);
                    return fixed.join() + floating + fees[0];
                }

                @Knot static List<Integer> book() { return Knotwork.map(upTo(2), id -> swap(id)); }

                public static void main(String[] args) { System.out.print(book()); }
                """));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                     | feed.Feed.DESK
            ''                                     | new feed.Feed.Front().desk()
            Supplier<String> get = feed.Feed::desk; | get.get()
            Supplier<Own> make = Own::new;         | make.get().desk
            ''                                     | reflect(() -> feed.Feed.class.getField("DESK").get(null))
            ''                                     | reflect(() -> Own.class.getDeclaredConstructor().newInstance().desk)
            ''                                     | reflect(() -> Class.forName("Main$Own").getName())
            """)
    void aClassIsInitializedInItsItemsTurn(String setUp, String use) throws Exception {
        UserProgram library = UserProgram.ofSource("feed.Feed", """
                package feed;
                public class Feed {
                    public static final String DESK = System.getProperty("desk");
                    public static String desk() { return DESK; }
                    public static class Front { public String desk() { return DESK; } }
                }
                """);
        printsAsInPlainJava(program(library, """
                static class Own {
                    static final String DESK = System.getProperty("desk");
                    final String desk = DESK;
                }

                static Object reflect(Callable<Object> use) {
                    try { return use.call(); } catch (Exception e) { return e; }
                }

                @Knot static String slow(String text) { work(500); return text; }

                public static void main(String[] args) {
                    %s
                    System.out.print(Knotwork.map(upTo(2), i -> i == 0
                            ? System.setProperty("desk", slow(args[0]).isEmpty() ? "" : "rates")
                            : "at " + %s));
                    System.out.print(Own.DESK);
                }
                """.formatted(setUp, use)));
    }

    /** Every fourth item is the first to need a class. */
    @Test
    void itemsThatStartClassesAreStillParallel() throws Exception {
        UserProgram library = UserProgram.ofSource("signals.Signals", Snippets.SIGNALS + """
                    static int heavy(int n) { return java.math.BigInteger.TEN.pow(n).signum() - 1; }
                    static class A { static final int N = heavy(1); }
                    static class B { static final int N = heavy(2); }
                    static class C { static final int N = heavy(3); }
                    static class D { static final int N = heavy(4); }
                    static class E { static final int N = heavy(5); }
                    public static int shift(int i) {
                        int shift = switch (i / 4) { case 0 -> A.N; case 1 -> B.N; case 2 -> C.N; case 3 -> D.N; default -> E.N; };
                        return i + shift + (int) (System.nanoTime() & 0);
                    }
                }
                """);
        UserProgram program = program(library, MEET + """
                public static void main(String[] args) {
                    System.out.print(sum(Knotwork.map(upTo(20), i -> meet(args[0], signals.Signals.shift(i)))));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("20");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Knotwork.fork(() -> CALL + 0).join()", "CALL"})
    void callsAreParallelIfTheirArgumentsComeFromALongLoop(String shape) throws Exception {
        UserProgram program = program(
                Snippets.signals(),
                MEET + """
                static double series(int i) {
                    double sum = 0;
                    for (int j = 1; j < 400_000; j++) sum += 1.0 / (j + i);
                    return sum;
                }

                public static void main(String[] args) {
                    int met = 0;
                    for (int i : upTo(12)) met += %s;
                    System.out.print(met);
                }
                """.formatted(shape.replace("CALL", "meet(args[0], i + (int) (series(i) / 100))")));

        assertThat(cluster.run(program, dir)).isEqualTo("12");
    }

    /** No library is loaded for it, so the thread on which the call fails shows whether it waited for its turn. */
    @Test
    void aNativeMethodBehindAnAbstractOneIsCalledInItsTurn() throws Exception {
        UserProgram library = UserProgram.ofSource("db.Db", """
                package db;
                public abstract class Db {
                    public static final Db OPEN = new Linked();
                    public abstract void step();
                    static final class Linked extends Db { public native void step(); }
                }
                """);
        printsAsInPlainJava(program(library, """
                public static void main(String[] args) {
                    Objects.requireNonNull(db.Db.OPEN);
                    System.out.print(Knotwork.map(upTo(3), i -> {
                        try {
                            db.Db.OPEN.step();
                            return "linked";
                        } catch (UnsatisfiedLinkError e) {
                            return Thread.currentThread().getName();
                        }
                    }));
                }
                """));
    }

    @Test
    void aForeignFunctionIsCalledOnceAndInOrder() throws Exception {
        printsAsInPlainJava(program("""
                static final java.lang.foreign.Linker C = java.lang.foreign.Linker.nativeLinker();
                static final java.lang.invoke.MethodHandle DRAW = C.downcallHandle(
                        C.defaultLookup().findOrThrow("lrand48"),
                        java.lang.foreign.FunctionDescriptor.of(java.lang.foreign.ValueLayout.JAVA_LONG));

                static long draw() {
                    try { return (long) DRAW.invokeExact(); } catch (Throwable e) { throw new AssertionError(e); }
                }

                public static void main(String[] args) {
                    List<Long> drawn = new ArrayList<>(List.of(draw()));
                    Knotwork.map(upTo(4), i -> drawn.addAll(List.of(draw())));
                    System.out.print(drawn);
                }
                """));
    }

    @Test
    void aLoggerWithABufferGetsEachLineOnce() throws Exception {
        UserProgram program = UserProgram.ofClient("Main", """
                import ch.qos.logback.classic.LoggerContext;
                import ch.qos.logback.classic.spi.ILoggingEvent;
                import ch.qos.logback.core.read.CyclicBufferAppender;
                import java.util.*;

                public class Main {
                    public static void main(String[] args) {
                        var buffer = new CyclicBufferAppender<ILoggingEvent>();
                        buffer.start();
                        var log = new LoggerContext().getLogger("model");
                        log.addAppender(buffer);
                        log.info("begun");
                        List<Integer> done = new ArrayList<>();
                        dev.knotwork.Knotwork.map(List.of(0, 1, 2), i -> {
                            log.info("item " + i);
                            return done.add(i);
                        });
                        for (int i = 0; i < buffer.getLength(); i++) System.out.println(buffer.get(i).getMessage());
                    }
                }
                """);
        StringJoiner classPath = new StringJoiner("\n  ");
        for (Class<?> type : List.of(LoggerContext.class, Appender.class, Logger.class)) {
            classPath.add(ClassLocation.of(type).toUri().toString());
        }
        printsAsInPlainJava(program.withClassPath(classPath.toString()));
    }

    private void printsAsInPlainJava(UserProgram program) throws Exception {
        assertThat(cluster.run(program, Files.createDirectory(dir.resolve("cluster"))))
                .isEqualTo(program.plainOutput(Files.createDirectory(dir.resolve("plain"))));
    }
}

import dev.knotwork.Cache;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import feeds.Feeds;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.*;
import java.util.concurrent.*;

/**
 * The source of doors.jar, which each release ran. The jar also has rates.txt, and lists {@code Doors$Index.uses} as a
 * cache. Every answer differs if its body runs again, and some of the bodies would now be refused.
 */
public class Doors {
    enum Side { BID, ASK }

    record Trade(String id, LocalDate day, Side side, BigDecimal size, List<Integer> tenors) {}

    static final class Curve {
        @Cache final double[] memo = new double[4];
        final double shift;
        Curve(double shift) { this.shift = shift; }
    }

    static final class Index {
        final String name = "SOFR";
        int uses;
    }

    static final class Constants { static final Index SOFR = new Index(); }

    static final class Memo { @Cache static final Map<String, Long> SEEN = new ConcurrentHashMap<>(); }

    static final class Started { @Cache static long at = System.nanoTime(); }

    static final class Ticker { static long now() { return System.nanoTime(); } }

    static final class Journal {
        static void add(String line) throws IOException {
            Path file = Files.createTempFile("doors", ".txt");
            Files.writeString(file, line, StandardOpenOption.APPEND);
            Files.delete(file);
        }
    }

    static long draw() { return ThreadLocalRandom.current().nextLong(); }

    @Knot static long ordinaryDraw(int n) { return draw(); }
    @Knot static long ordinaryClock(int n) { return Ticker.now(); }
    @Knot static boolean ordinaryQuestion(String file) { return Files.exists(Path.of(file)); }
    @Knot static long aboveDoor(int n) { return plain(n) + 1; }

    @Knot(acceptFirstAnswer = true) static long plain(int n) { return draw(); }
    @Knot(acceptFirstAnswer = true) static String ofRecord(Trade trade) { return trade.id() + draw(); }
    @Knot(acceptFirstAnswer = true) static long ofTables(Map<String, Double> sorted, Set<String> linked, double[] all) { return draw(); }
    @Knot(acceptFirstAnswer = true) static long ofAnything(Object given) { return draw(); }
    @Knot(acceptFirstAnswer = true) static Ref<long[]> ofRef(Ref<long[]> given) { return Ref.of(new long[] {given.get().length, draw()}); }
    @Knot(acceptFirstAnswer = true) static long ofCache(Curve curve) { return curve.memo.length + draw(); }
    @Knot(acceptFirstAnswer = true) static long ofListed(Index index) { index.uses++; return draw(); }
    @Knot(acceptFirstAnswer = true) static long ofConstant(Index index) { return index == Constants.SOFR ? draw() : 0; }
    @Knot(acceptFirstAnswer = true) static long withStaticCache(String name) { return Memo.SEEN.computeIfAbsent(name, key -> draw()); }
    @Knot(acceptFirstAnswer = true) static long withTicker(int n) { return Ticker.now(); }
    @Knot(acceptFirstAnswer = true) static long withSameness(String one, String other) { return one == other ? draw() : -draw(); }
    @Knot(acceptFirstAnswer = true) static String withEnumTable(int n) { return new HashSet<>(List.of(Side.values())) + " " + Map.of(1, 2, 3, 4) + draw(); }
    @Knot(acceptFirstAnswer = true) static String withLibrary(String name) { return Feeds.read(name); }
    @Knot(acceptFirstAnswer = true) static String withReflectiveLibrary(Trade trade) { return Feeds.Reflective.read(trade); }
    @Knot(acceptFirstAnswer = true) static String withReflection(String name) throws Exception { return Class.forName(name).getSimpleName() + draw(); }
    @Knot(acceptFirstAnswer = true) static long withNestedDoor(int n) { return plain(n) ^ draw(); }
    @Knot(acceptFirstAnswer = true) static long withDrawingCallee(int n) { return ordinaryDraw(n); }
    @Knot(acceptFirstAnswer = true) static long withTimingCallee(int n) { return ordinaryClock(n); }
    @Knot(acceptFirstAnswer = true) static String withAskingCallee(String file) { return ordinaryQuestion(file) + " " + draw(); }
    @Knot(acceptFirstAnswer = true) static long withTimingInitializer(int n) { return Started.at; }
    @Knot(acceptFirstAnswer = true) static List<Long> withDrawingMap(int n) { return Knotwork.map(List.of(n, n + 1), item -> item + draw()); }
    @Knot(acceptFirstAnswer = true) static long withScratchFile(int n) throws IOException { Journal.add("" + n); return draw(); }
    @Knot(acceptFirstAnswer = true) static long throwing(int n) { throw new IllegalStateException("refused " + draw()); }

    @Knot(acceptFirstAnswer = true)
    static long withWrite(String file) throws IOException {
        Files.delete(Files.writeString(Path.of(file), "written"));
        return draw();
    }

    @Knot(acceptFirstAnswer = true)
    static long withDrawingThread(int n) throws InterruptedException {
        long[] drawn = {0};
        Thread thread = new Thread(() -> drawn[0] = draw());
        thread.start();
        thread.join();
        return drawn[0];
    }

    @Knot(acceptFirstAnswer = true)
    static String withResource(int n) throws IOException {
        try (var in = Doors.class.getResourceAsStream("rates.txt")) {
            return new String(in.readAllBytes()).strip() + " " + draw();
        }
    }

    static void show(String name, Callable<Object> call) {
        try {
            System.out.println(name + ": " + call.call());
        } catch (Exception e) {
            System.out.println(name + ": " + e);
        }
    }

    public static void main(String[] args) {
        Trade trade = new Trade("T1", LocalDate.of(2026, 1, 2), Side.ASK, new BigDecimal("2.50"), List.of(3, 12));
        show("aboveDoor", () -> aboveDoor(1));
        show("ofRecord", () -> ofRecord(trade));
        show("ofTables", () -> ofTables(new TreeMap<>(Map.of("EUR", 0.02)), new LinkedHashSet<>(List.of("b", "a")), new double[] {1}));
        show("ofAnything", () -> ofAnything(List.of(trade, Optional.of(1L))));
        show("ofRef", () -> Arrays.toString(ofRef(Ref.of(new long[40_000])).get()));
        show("ofCache", () -> ofCache(new Curve(0.5)));
        show("ofListed", () -> ofListed(new Index()));
        show("ofConstant", () -> ofConstant(Constants.SOFR));
        show("withStaticCache", () -> withStaticCache("EUR"));
        show("withTicker", () -> withTicker(1));
        show("withSameness", () -> withSameness(new String("a"), new String("a")));
        show("withEnumTable", () -> withEnumTable(1));
        show("withLibrary", () -> withLibrary("SOFR"));
        show("withReflectiveLibrary", () -> withReflectiveLibrary(trade));
        show("withReflection", () -> withReflection("java.lang.String"));
        show("withResource", () -> withResource(1));
        show("withNestedDoor", () -> withNestedDoor(2));
        show("withDrawingCallee", () -> withDrawingCallee(1));
        show("withTimingCallee", () -> withTimingCallee(1));
        show("withAskingCallee", () -> withAskingCallee("/no/such/fixing"));
        show("withTimingInitializer", () -> withTimingInitializer(1));
        show("withDrawingMap", () -> withDrawingMap(1));
        show("withDrawingThread", () -> withDrawingThread(1));
        show("withScratchFile", () -> withScratchFile(1));
        show("withWrite", () -> withWrite("/tmp/knotwork-doors.txt"));
        show("throwing", () -> throwing(1));
    }
}

package com.acme;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.Refusal;
import java.awt.geom.Point2D;
import java.lang.invoke.MethodHandles;
import java.text.DecimalFormat;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.commons.lang3.builder.ToStringBuilder;
import org.apache.commons.lang3.builder.ToStringStyle;
import org.apache.commons.lang3.mutable.MutableInt;
import org.apache.commons.math3.analysis.solvers.BrentSolver;
import org.apache.commons.math3.random.MersenneTwister;
import org.apache.commons.math3.stat.descriptive.SynchronizedSummaryStatistics;
import org.library.Tables;

/** Functions whose answers would depend on what ran before them. */
@SuppressWarnings("all")
public final class Unsound {

    static final class Bean {
        double rate;
    }

    static final class Registry {
        static final List<String> NAMES = new ArrayList<>();
    }

    static final class Plugin {
        static {
            try {
                Registry.NAMES.add("plugin");
            } catch (Refusal ignored) {
                System.out.println("swallowed");
            }
        }

        static int one() {
            return 1;
        }
    }

    private static final Map<String, Double> CONTEXT = new HashMap<>();
    private static final Map<String, Double> CONCURRENT = new ConcurrentHashMap<>();
    private static final AtomicInteger NEXT = new AtomicInteger();
    private static final Bean BEAN = new Bean();
    private static final Random SEEDED = new Random(1);
    private static final ThreadLocal<Random> FOR_THREAD = ThreadLocal.withInitial(() -> new Random(1));
    private static final ThreadLocal<String> CURRENCY = new ThreadLocal<>();
    private static final Point2D POINT = new Point2D.Double();
    private static final IntSupplier COUNTER = counter();
    private static final List<int[]> MANY =
            IntStream.range(0, 50_000).mapToObj(_ -> new int[1]).toList();
    private static final MersenneTwister TWISTER = new MersenneTwister(1);
    private static final BrentSolver SOLVER = new BrentSolver();
    private static final SynchronizedSummaryStatistics STATISTICS = new SynchronizedSummaryStatistics();
    private static final MutableInt TOTAL = new MutableInt();
    private static final AtomicLongMap<String> TALLY = AtomicLongMap.create();
    private static final Multiset<String> SEEN = ConcurrentHashMultiset.create();
    private static final Table<String, String, Integer> TABLE = HashBasedTable.create();
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final com.github.benmanes.caffeine.cache.LoadingCache<Integer, double[]> CURVES =
            Caffeine.newBuilder().maximumSize(10).build(double[]::new);
    private static final com.google.common.cache.LoadingCache<String, AtomicInteger> COUNTERS =
            CacheBuilder.newBuilder().build(CacheLoader.from(_ -> new AtomicInteger()));
    private static double last = 1;
    private static double[] firstSeen;
    private static double[] lazy;
    private static int reflected;

    private static IntSupplier counter() {
        int[] count = {0};
        return () -> count[0]++;
    }

    private static double[] firstSeen(double value) {
        if (firstSeen == null) {
            firstSeen = new double[] {value};
        }
        return firstSeen;
    }

    private static double[] lazy() {
        if (lazy == null) {
            lazy = new double[3];
        }
        return lazy;
    }

    private static final DecimalFormat FORMAT = new DecimalFormat("0.0");

    private Unsound() {}

    public static Object formatReconfigured() {
        FORMAT.setMaximumFractionDigits(3);
        return FORMAT.format(0.125);
    }

    public static Object fixedKey() throws Throwable {
        return CONTEXT.put("notional", 1.0);
    }

    public static Object concurrentContext() throws Throwable {
        return CONCURRENT.put("spot", 1.0);
    }

    public static Object idCounter() throws Throwable {
        return NEXT.incrementAndGet();
    }

    public static Object warmStart() throws Throwable {
        return last = Math.sqrt(last + 2);
    }

    static final class Stop extends RuntimeException {
        private static final long serialVersionUID = 1;
        int thrown;
    }

    @SuppressWarnings("StaticAssignmentOfThrowable")
    private static final Stop STOP = new Stop();

    private static final org.library.Element ELEMENT = new org.library.Element();

    public static Object sharedException() throws Throwable {
        return ++STOP.thrown;
    }

    public static Object listMadeOnDemand() throws Throwable {
        return ELEMENT.text("a").size();
    }

    public static Object commandWithAnotherName() throws Throwable {
        ELEMENT.bind("a");
        return ELEMENT.size();
    }

    public static Object stateMadeOnDemand() throws Throwable {
        return ELEMENT.attribute("a").size();
    }

    public static Object caught() throws Throwable {
        try {
            return NEXT.incrementAndGet();
        } catch (Throwable any) {
            return 0;
        }
    }

    public static Object reflectiveReset() throws Throwable {
        Bean.class.getDeclaredField("rate").set(BEAN, 1.0);
        return BEAN.rate;
    }

    public static Object reflectiveStatic() throws Throwable {
        Unsound.class.getDeclaredField("reflected").set(null, 1);
        return reflected;
    }

    public static Object staticVarHandle() throws Throwable {
        return (int) MethodHandles.lookup()
                .findStaticVarHandle(Unsound.class, "reflected", int.class)
                .getAndAdd(1);
    }

    public static Object seededGenerator() throws Throwable {
        return SEEDED.nextGaussian();
    }

    public static Object generatorForEachThread() throws Throwable {
        return FOR_THREAD.get().nextInt();
    }

    public static Object threadLocalContext() throws Throwable {
        CURRENCY.set("USD");
        return CURRENCY.get();
    }

    public static Object otherJdkModule() throws Throwable {
        POINT.setLocation(1, 2);
        return POINT;
    }

    public static Object closure() throws Throwable {
        return COUNTER.getAsInt();
    }

    public static Object methodReference() throws Throwable {
        ImmutableSet.of(1).forEach(NEXT::addAndGet);
        return NEXT;
    }

    public static Object lazyFromAnArgument() throws Throwable {
        return firstSeen(2);
    }

    public static Object lazyConstantChanged() throws Throwable {
        return lazy()[0] = 1;
    }

    public static Object registeringInitializer() throws Throwable {
        return Plugin.one();
    }

    public static Object afterCollectionsAndLocks() throws Throwable {
        int[] cell = MANY.get(31_000);
        synchronized (cell) {
            cell.wait(1);
            System.gc();
        }
        System.gc();
        return cell[0]++;
    }

    public static Object refContent() throws Throwable {
        double[] content = new double[1];
        Guard.share(List.of(content));
        return content[0] = 1;
    }

    public static Object librarySetting() throws Throwable {
        ToStringBuilder.setDefaultStyle(ToStringStyle.JSON_STYLE);
        return 0;
    }

    public static Object libraryGenerator() throws Throwable {
        return TWISTER.nextDouble();
    }

    public static Object librarySolver() throws Throwable {
        return SOLVER.solve(100, x -> x - 1, 0, 3);
    }

    public static Object libraryStatistics() throws Throwable {
        STATISTICS.addValue(1);
        return STATISTICS.getN();
    }

    public static Object libraryNumber() throws Throwable {
        return TOTAL.incrementAndGet();
    }

    public static Object libraryTally() throws Throwable {
        return TALLY.incrementAndGet("a");
    }

    public static Object libraryMultiset() throws Throwable {
        return SEEN.add("a");
    }

    public static Object libraryTable() throws Throwable {
        return TABLE.put("a", "b", 1);
    }

    public static Object libraryConfiguration() throws Throwable {
        return MAPPER.enable(SerializationFeature.INDENT_OUTPUT);
    }

    public static Object libraryRegistry() throws Throwable {
        Tables.register("a", "b");
        return 0;
    }

    public static Object librarySettingAfterItsGetter() throws Throwable {
        Tables.zone();
        Tables.setZone("Tokyo");
        return 0;
    }

    public static Object libraryRegistryAfterItsGetter() throws Throwable {
        Tables.alias("a");
        Tables.alias("b");
        try {
            Tables.addAlias("c", "d");
        } finally {
            if (!Tables.alias("c").equals("c")) {
                System.exit(1); // The refused entry is in the map.
            }
        }
        return 0;
    }

    static final Tables.Pairs PAIRS = new Tables.Pairs();

    public static Object memoInALibrarysCollection() throws Throwable {
        return PAIRS.getIfAbsentPut("EUR", () -> 1);
    }

    public static Object libraryTicket() throws Throwable {
        return Tables.ticket();
    }

    public static Object cachedValueChanged() throws Throwable {
        return CURVES.get(3)[0] = 1;
    }

    public static Object cachedCounter() throws Throwable {
        return COUNTERS.get("a").incrementAndGet();
    }

    static final java.nio.DoubleBuffer OFF_HEAP =
            java.nio.ByteBuffer.allocateDirect(8).asDoubleBuffer();

    public static Object directBuffer() throws Throwable {
        return OFF_HEAP.put(0, 1).get(0);
    }

    static final java.nio.ByteBuffer RECEIVED = java.nio.ByteBuffer.allocateDirect(8);

    public static Object directBufferFilledByAChannel() throws Throwable {
        java.nio.channels.Pipe pipe = java.nio.channels.Pipe.open();
        pipe.sink().write(java.nio.ByteBuffer.allocate(1));
        return pipe.source().read(RECEIVED.duplicate());
    }

    public static Object sizeOfACache() throws Throwable {
        return CURVES.asMap().size();
    }

    public static Object orderOfACache() throws Throwable {
        StringBuilder keys = new StringBuilder();
        CURVES.asMap().forEach((key, _) -> keys.append(key));
        return keys;
    }

    static final org.library.Ledger LEDGER = new org.library.Ledger();

    public static Object deepCommand() throws Throwable {
        return LEDGER.set("a", "b");
    }

    public static Object deepChainedCall() throws Throwable {
        return LEDGER.with("c", "d");
    }

    public static Object entryReplacedByAQuestion() throws Throwable {
        return LEDGER.bump("rate");
    }

    public static Object fieldFilledByTheFirstCaller() throws Throwable {
        return LEDGER.open("a");
    }

    public static Object elementFilledByTheFirstCaller() throws Throwable {
        return LEDGER.seat("a");
    }

    private static final com.google.common.cache.Cache<String, Double> BY_CURRENCY =
            CacheBuilder.newBuilder().build();

    public static Object whetherACacheHasAKey() {
        return BY_CURRENCY.asMap().containsKey("USD");
    }

    public static Object cachePrinted() {
        return "" + CURVES.asMap();
    }

    public static Object cacheCopied() {
        return new HashMap<>(BY_CURRENCY.asMap());
    }

    private static final ThreadLocal<DecimalFormat> MONEY = ThreadLocal.withInitial(() -> new DecimalFormat("0.00"));

    public static Object threadsFormatReconfigured() {
        MONEY.get().setMaximumFractionDigits(1);
        return 0;
    }

    private static final java.text.DateFormat STAMP = new java.text.SimpleDateFormat("HH:mm z", java.util.Locale.US);

    public static Object parsingSetsAFormatsZone() throws Throwable {
        STAMP.parse("20:00 JST");
        return STAMP.parse("20:00 PST");
    }

    private static final java.lang.foreign.MemorySegment SEGMENT =
            java.lang.foreign.Arena.global().allocate(16);

    public static Object memorySegment() {
        SEGMENT.set(java.lang.foreign.ValueLayout.JAVA_LONG, 0, 5);
        return 0;
    }

    public static Object sliceOfAMemorySegment() {
        return SEGMENT.asSlice(4).asSlice(4).fill((byte) 1);
    }

    private static final javax.naming.Binding BINDING = new javax.naming.Binding("rate", 0.02);

    public static Object rarelyUsedJdkModule() {
        BINDING.setObject(0.09);
        return 0;
    }
}

package com.acme;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.collect.ImmutableMap;
import dev.knotwork.Cache;
import java.math.BigDecimal;
import java.security.MessageDigest;
import java.text.Collator;
import java.text.DecimalFormat;
import java.text.SimpleDateFormat;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Date;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.commons.lang3.builder.ToStringBuilder;
import org.apache.commons.lang3.builder.ToStringStyle;
import org.apache.commons.lang3.time.FastDateFormat;
import org.apache.commons.math3.analysis.integration.IterativeLegendreGaussIntegrator;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.commons.math3.distribution.WeibullDistribution;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.util.CombinatoricsUtils;
import org.apache.logging.log4j.LogManager;
import org.library.Tables;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/** Functions that only read shared state, or fill caches. */
@SuppressWarnings("all")
public final class Sound {

    record Trade(String name, List<Integer> legs, Map<String, Double> rates) {}

    enum Side {
        BUY,
        SELL;
        static final Map<String, Side> BY_NAME = new HashMap<>();

        static {
            for (Side side : values()) {
                BY_NAME.put(side.name(), side);
            }
        }
    }

    static final class Key {
        private int hash;

        @Override
        public int hashCode() {
            if (hash == 0) {
                hash = 31;
            }
            return hash;
        }
    }

    static final class Outer {
        static final List<Object> PARTS = new ArrayList<>();

        static {
            PARTS.add(Inner.OWNER.size());
        }
    }

    static final class Inner {
        static final List<Object> OWNER = Outer.PARTS;
    }

    @Cache
    private static final Map<Integer, Integer> SQUARES = new ConcurrentHashMap<>();

    @Cache
    private static volatile String lastName;

    private static double[] table;
    private static final Key KEY = new Key();
    private static final byte[] BYTES = new byte[200];
    private static final char[] CHARS = new char[200];
    private static final Map<String, Integer> SORTED = Collections.unmodifiableMap(new TreeMap<>(Map.of("a", 1)));
    private static final Map<Side, Integer> SIGNS = new EnumMap<>(Map.of(Side.BUY, 1));
    private static final Map<String, Integer> HASHED = Collections.synchronizedMap(new HashMap<>(Map.of("a", 1)));
    private static final Pattern WORD = Pattern.compile("a+");
    private static final BigDecimal RATE = new BigDecimal("1.25");
    private static final DateTimeFormatter DAY = DateTimeFormatter.ofPattern("d MMM yyyy");
    private static final Random UNSEEDED = new Random();
    private static final ThreadLocal<DecimalFormat> MONEY = ThreadLocal.withInitial(() -> new DecimalFormat("0.00"));
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final ImmutableMap<String, Integer> FIXED = ImmutableMap.of("a", 1, "b", 2);
    private static final Supplier<List<Integer>> MEMOIZED = Suppliers.memoize(() -> new ArrayList<>(List.of(1)));
    private static final com.github.benmanes.caffeine.cache.LoadingCache<Integer, double[]> CAFFEINE =
            Caffeine.newBuilder().maximumSize(50).recordStats().build(double[]::new);
    private static final com.google.common.cache.LoadingCache<Integer, String> GUAVA =
            CacheBuilder.newBuilder().maximumSize(50).recordStats().build(CacheLoader.from(String::valueOf));
    private static final NormalDistribution NORMAL = new NormalDistribution();
    private static final WeibullDistribution WEIBULL = new WeibullDistribution(1, 2);
    private static final org.slf4j.Logger SLF4J = LoggerFactory.getLogger(Sound.class);
    private static final org.apache.logging.log4j.Logger LOG4J = LogManager.getLogger(Sound.class);

    private static double[] table() {
        if (table == null) {
            table = new double[] {1, 2};
        }
        return table;
    }

    private static long inParallel(java.util.function.IntUnaryOperator work) {
        return IntStream.range(0, 5000).parallel().map(work).sum();
    }

    record Tenor(String currency, int years) {}

    private static final com.google.common.cache.Cache<Tenor, String> LABELS =
            CacheBuilder.newBuilder().build();
    private static final Date START = new Date(0);
    private static final Collator COLLATOR = Collator.getInstance(Locale.US);

    private static String label(String currency, int years) throws Exception {
        return LABELS.get(new Tenor(currency, years), () -> currency + years);
    }

    private static final DecimalFormat PERCENT = new DecimalFormat("0.0%");
    private static final SimpleDateFormat MONTH = new SimpleDateFormat("yyyy-MM", Locale.US);

    private Sound() {}

    public static Object sharedFormats() throws Exception {
        return PERCENT.format(0.5)
                + PERCENT.format(BigDecimal.ONE)
                + PERCENT.parse("5%")
                + MONTH.format(MONTH.parse("2020-03"))
                + MatrixUtils.createRealIdentityMatrix(2);
    }

    public static Object cacheWithAFullKey() throws Exception {
        return label("USD", 2);
    }

    public static Object jdkQuestions() {
        return START.toString().length() + COLLATOR.compare("a", "B");
    }

    public static Object libraryResetsWhatItNeverUses() {
        return StatUtils.variance(new double[] {1, 2, 4});
    }

    public static Object annotated() throws Throwable {
        lastName = "x";
        return SQUARES.computeIfAbsent(3, n -> n * n);
    }

    public static Object lazyConstant() throws Throwable {
        return table()[1] + KEY.hashCode();
    }

    public static Object enumLookup() throws Throwable {
        return Side.BY_NAME.get("BUY");
    }

    public static Object initializersInACycle() throws Throwable {
        return Outer.PARTS;
    }

    public static Object copies() throws Throwable {
        byte[] copy = BYTES.clone();
        copy[0] = 1;
        Arrays.sort(Arrays.copyOf(CHARS, 9));
        return copy[0];
    }

    public static Object readersOfArrays() throws Throwable {
        CRC32 sum = new CRC32();
        sum.update(BYTES);
        return new String(CHARS).length()
                + new String(BYTES, "UTF-8").length()
                + MessageDigest.getInstance("SHA-256").digest(BYTES).length
                + Base64.getEncoder().encode(BYTES).length
                + Arrays.hashCode(BYTES)
                + Arrays.mismatch(BYTES, new byte[200]);
    }

    public static Object views() throws Throwable {
        return List.of(
                        SORTED.entrySet(),
                        SORTED.keySet(),
                        SORTED.values(),
                        SIGNS.entrySet(),
                        SIGNS.keySet(),
                        HASHED.entrySet(),
                        HASHED.values())
                .toString();
    }

    public static Object jdkValues() throws Throwable {
        return WORD.matcher("aa").matches()
                + RATE.toString()
                + RATE.precision()
                + DAY.format(LocalDate.EPOCH)
                + MONEY.get().format(1.5);
    }

    public static Object unseededGenerator() throws Throwable {
        return UNSEEDED.nextGaussian() < 100;
    }

    public static Object jackson() throws Throwable {
        Trade trade = new Trade("t", List.of(1), Map.of("r", 0.5));
        String json = MAPPER.writeValueAsString(trade);
        return MAPPER.readValue(json, Trade.class).equals(trade)
                + MAPPER.readTree(json).toString()
                + MAPPER.convertValue(trade, Map.class)
                + MAPPER.writerWithDefaultPrettyPrinter().writeValueAsBytes(trade).length;
    }

    public static Object jacksonModule() throws Throwable {
        SimpleModule module = new SimpleModule().addSerializer(Long.class, ToStringSerializer.instance);
        return new ObjectMapper().registerModule(module).writeValueAsString(7L);
    }

    public static Object guava() throws Throwable {
        return FIXED.entrySet().asList().toString()
                + FIXED.values()
                + FIXED.keySet()
                + MEMOIZED.get()
                + inParallel(i -> GUAVA.getUnchecked(i % 200).length());
    }

    public static Object caffeine() throws Throwable {
        if (CAFFEINE.getIfPresent(1000) == null) {
            CAFFEINE.put(1000, new double[1]);
        }
        return inParallel(i -> CAFFEINE.get(i % 200).length);
    }

    public static Object commonsMath() throws Throwable {
        return NORMAL.cumulativeProbability(1)
                + WEIBULL.getNumericalMean()
                + CombinatoricsUtils.stirlingS2(9, 3)
                + new IterativeLegendreGaussIntegrator(5, 1e-6, 1e-6).integrate(1000, x -> x, 0, 1)
                + new IterativeLegendreGaussIntegrator(9, 1e-6, 1e-6).integrate(1000, x -> x, 0, 1);
    }

    public static Object commonsLang() throws Throwable {
        return FastDateFormat.getInstance("yyyy").format(0L).length()
                + ToStringBuilder.reflectionToString(KEY, ToStringStyle.NO_CLASS_NAME_STYLE);
    }

    public static Object loggers() throws Throwable {
        int[] own = {1};
        MDC.put("a", "b");
        SLF4J.info("{}", own);
        LOG4J.error("{}", own);
        LoggerFactory.getLogger("other").warn("x");
        return own[0]++;
    }

    public static Object vouchedField() throws Throwable {
        return Tables.lookUp("a");
    }

    record Dated(Date day) {}

    static final Dated DATED = new Dated(new Date(0));

    public static Object dateInARecord() {
        return DATED.toString();
    }

    public static Object ownDirectBuffer() {
        return java.nio.ByteBuffer.allocateDirect(8).asDoubleBuffer().put(0, 2).get(0);
    }

    public static Object unknownLibrarysLazyConstant() {
        return org.library.MortgagePool.standardTerms();
    }

    private static final com.google.common.cache.Cache<Object, String> NAMES =
            CacheBuilder.newBuilder().build();

    private static String name(Tenor tenor, int scale) throws Exception {
        String currency = tenor.currency();
        return NAMES.get(currency, () -> currency.repeat(2))
                + NAMES.get(List.of(tenor, scale), () -> tenor.currency() + scale)
                + NAMES.get(currency + "/" + scale, () -> currency.repeat(scale));
    }

    public static Object keysThatCoverTheirValues() throws Exception {
        return name(new Tenor("USD", 2), 3);
    }

    private static final java.lang.foreign.MemorySegment SEGMENT =
            java.lang.foreign.Arena.global().allocate(16);

    public static Object readsAMemorySegment() {
        return java.lang.foreign.Arena.ofAuto()
                .allocate(8)
                .copyFrom(SEGMENT.asSlice(8))
                .get(java.lang.foreign.ValueLayout.JAVA_LONG, 0);
    }

    private static final java.util.concurrent.Semaphore LICENCES = new java.util.concurrent.Semaphore(2, true);

    public static Object permitsGivenBack() throws InterruptedException {
        LICENCES.acquire(2);
        LICENCES.release();
        LICENCES.release();
        return 0;
    }

    private static final org.apache.commons.math3.linear.LUDecomposition LU =
            new org.apache.commons.math3.linear.LUDecomposition(MatrixUtils.createRealIdentityMatrix(2));

    public static Object lazyFieldThatIsFilledAfterItIsAssigned() {
        return LU.getL();
    }
}

package com.acme;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import dev.knotwork.guard.runtime.Refusal;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.SharedCaches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Each probe makes a few calls that share a library's cache, and lists what they gave. */
@SuppressWarnings("all")
public final class Caches {
    record Position(String currency, int notional) {}

    private static final Cache<Object, Object> CAFFEINE = Caffeine.newBuilder().build();
    private static final Cache<Object, Object> BOUNDED =
            Caffeine.newBuilder().maximumSize(100).build();
    private static final AsyncCache<Object, Object> ASYNC =
            Caffeine.newBuilder().buildAsync();
    private static final LoadingCache<Object, Object> GUAVA =
            CacheBuilder.newBuilder().build(CacheLoader.from(key -> "loaded " + key));
    private static final Cache<String, Integer> TABLE = Caffeine.newBuilder().build();

    @dev.knotwork.Cache
    private static int loads;

    static {
        TABLE.put("EUR", 2);
    }

    private Caches() {}

    private static List<Object> calls(Callable<?>... bodies) {
        List<Object> outcomes = new ArrayList<>();
        for (Callable<?> body : bodies) {
            Scope scope = new Scope(Scope.Kind.FUNCTION, "call").enter();
            Object outcome;
            try {
                outcome = body.call();
            } catch (Exception | Refusal e) {
                outcome = e.getClass().getSimpleName();
            } finally {
                scope.exit();
            }
            outcomes.add(scope.refusal() == null && SharedCaches.refusalOf(scope, false) == null ? outcome : "refused");
        }
        return outcomes;
    }

    private static Object byMonth(Cache<Object, Object> cache, int days) {
        return cache.get(days / 30, _ -> days);
    }

    public static Object lossyKey() {
        return calls(
                () -> byMonth(CAFFEINE, 1),
                () -> byMonth(CAFFEINE, 2),
                () -> byMonth(BOUNDED, 1),
                () -> byMonth(BOUNDED, 2));
    }

    private static Object throughAList(int shock) throws Exception {
        List<Integer> shocks = new ArrayList<>();
        shocks.add(shock);
        return GUAVA.get("list", () -> new double[] {shocks.getFirst()}) instanceof double[] curve ? curve[0] : null;
    }

    public static Object valueThroughAList() {
        return calls(() -> throughAList(1), () -> throughAList(2));
    }

    private static Object rate(Position p) {
        return CAFFEINE.get(p.currency(), _ -> p.currency().length());
    }

    public static Object loaderReadsOnlyItsKey() {
        return calls(() -> rate(new Position("EUR", 1)), () -> rate(new Position("EUR", 2)));
    }

    private static Object counted(Position p) throws Exception {
        return GUAVA.get(p, () -> p.notional() + 10 * ++loads);
    }

    public static Object equalLoadersShareAnEntry() {
        return calls(() -> counted(new Position("EUR", 1)), () -> counted(new Position("EUR", 1)));
    }

    private static Object checkThenPut(Map<Object, Object> cache, String key, int value) {
        Object known = cache.get(key);
        if (known == null) {
            cache.put(key, value);
        }
        return cache.get(key);
    }

    public static Object checkThenPut() {
        return calls(
                () -> checkThenPut(CAFFEINE.asMap(), "put", 1),
                () -> checkThenPut(CAFFEINE.asMap(), "put", 1),
                () -> checkThenPut(CAFFEINE.asMap(), "put", 2),
                () -> checkThenPut(GUAVA.asMap(), "put", 1),
                () -> checkThenPut(GUAVA.asMap(), "put", 2));
    }

    public static Object askingWhatIsThere() {
        Function<Object, Object> look = BOUNDED::getIfPresent;
        return calls(
                () -> look.apply("asked"),
                () -> BOUNDED.get("asked", _ -> 1) + " " + look.apply("asked"),
                () -> look.apply("asked"),
                () -> BOUNDED.getAllPresent(List.of("asked")));
    }

    public static Object putBeforeAnothersLoad() {
        return calls(
                () -> {
                    GUAVA.getIfPresent("override");
                    GUAVA.put("override", "put");
                    return GUAVA.get("override");
                },
                () -> GUAVA.get("override"));
    }

    public static Object tableOfAnInitializer() {
        return calls(
                () -> TABLE.getIfPresent("EUR") + " " + TABLE.getIfPresent("JPY") + " " + TABLE.get("EUR", _ -> 0),
                () -> TABLE.asMap().put("EUR", 3),
                () -> TABLE.asMap().remove("EUR"));
    }

    public static Object bulkLoads() {
        Callable<?> load = () -> BOUNDED.getAll(List.of("a"), _ -> Map.of("a", 1)) + " " + GUAVA.getAll(List.of("a"));
        return calls(load, load, () -> {
            CAFFEINE.getIfPresent("all");
            CAFFEINE.putAll(new HashMap<>(Map.of("all", 1)));
            return CAFFEINE.getAllPresent(List.of("all"));
        });
    }

    public static Object invalidation() {
        return calls(() -> {
            CAFFEINE.get("gone", _ -> 1);
            CAFFEINE.invalidate("gone");
            return CAFFEINE.get("gone", _ -> 2);
        });
    }

    public static Object failingLoader() {
        Callable<?> fails = () -> GUAVA.get("fails", () -> {
            throw new java.text.ParseException("", 0);
        });
        return calls(fails, () -> GUAVA.get("fails", () -> 1));
    }

    private static Object later(int days) throws InterruptedException, ExecutionException {
        return ASYNC.get(days / 30, _ -> days).get();
    }

    public static Object futures() {
        return calls(() -> later(1), () -> later(1), () -> later(2));
    }

    public static Object ownThreads() {
        return calls(() -> IntStream.range(0, 20_000)
                .parallel()
                .map(i -> (int) BOUNDED.get(1000 + i % 300, _ -> i % 300) - i % 300)
                .map(Math::abs)
                .sum());
    }

    public static Object overrides() {
        return calls(
                () -> CAFFEINE.asMap().put("shock", 1),
                () -> {
                    Map.of("shock", 1).forEach(GUAVA::put);
                    return 1;
                },
                () -> {
                    BOUNDED.putAll(Map.of("shock", 1));
                    return 1;
                });
    }

    private static Object parsed(String text) {
        Object known = BOUNDED.getIfPresent("parsed" + text);
        if (known == null && !text.isEmpty()) {
            BOUNDED.put("parsed" + text, known = Integer.valueOf(text));
        }
        return known;
    }

    public static Object helperThatDoesNotAlwaysStore() {
        return calls(
                () -> "" + parsed(""),
                () -> parsed("n/a"),
                () -> IntStream.range(0, 2000)
                        .parallel()
                        .map(i -> (int) parsed("" + i % 2))
                        .sum());
    }

    private static final Map<Object, Object> VIEW =
            Caffeine.newBuilder().maximumSize(100).build().asMap();

    public static Object boundedView() {
        return calls(() -> VIEW.computeIfAbsent("a", _ -> 1));
    }

    private static final LoadingCache<List<Integer>, Boolean> WEAK_GUAVA =
            CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(key -> key instanceof ArrayList));
    private static final com.github.benmanes.caffeine.cache.LoadingCache<List<Integer>, Boolean> WEAK_CAFFEINE =
            Caffeine.newBuilder().weakKeys().build(key -> key instanceof ArrayList);

    public static Object weakKeys() {
        return calls(
                () -> WEAK_GUAVA.get(new ArrayList<>()) + " " + WEAK_GUAVA.get(List.of()),
                () -> WEAK_CAFFEINE.get(new ArrayList<>()) + " " + WEAK_CAFFEINE.get(List.of()));
    }

    private static Object stores(String key, Object value) {
        CAFFEINE.get(key, _ -> value);
        return "ok";
    }

    static final class Bean {
        double level;

        Bean(double level) {
            this.level = level;
        }
    }

    public static Object valuesThatDiffer() {
        return calls(
                () -> stores("optional", java.util.Optional.of(1.0)),
                () -> stores("optional", java.util.Optional.of(2.0)),
                () -> stores("bean", new Bean(0)),
                () -> stores("bean", new Bean(2)));
    }

    public static Object valuesThatDifferOnlyInSeeds() {
        Callable<?> mapper = () -> {
            if (CAFFEINE.getIfPresent("mapper") == null) {
                CAFFEINE.put("mapper", new com.fasterxml.jackson.databind.ObjectMapper());
            }
            return "ok";
        };
        Function<Integer, Object> normal =
                sigma -> stores("normal", new org.apache.commons.math3.distribution.NormalDistribution(0, sigma));
        return calls(mapper, mapper, () -> normal.apply(1), () -> normal.apply(1), () -> normal.apply(2));
    }

    public static Object missBeforeInvalidation() {
        return calls(() -> {
            Object taken = CAFFEINE.getIfPresent("taken");
            CAFFEINE.invalidate("taken");
            return "" + taken;
        });
    }

    public static Object invalidationByAnotherCall() {
        return calls(() -> {
            CAFFEINE.get("reset", _ -> 10);
            calls(() -> CAFFEINE.asMap().remove("reset"));
            return CAFFEINE.get("reset", _ -> 20);
        });
    }

    public static Object loadIntoATable() {
        return calls(() -> TABLE.get("GBP", _ -> 5), () -> "" + TABLE.getIfPresent("GBP"));
    }

    public static Object tallies() {
        return calls(
                () -> CAFFEINE.asMap().merge("tally", 1, (a, b) -> (int) a + (int) b),
                () -> GUAVA.asMap().compute("tally", (_, old) -> 1),
                () -> BOUNDED.asMap().replace("tally", 1));
    }
}

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Three risk programs that a model wrote from the manual alone, and that nothing was tuned on.
 *
 * <p>{@code knotwork run desks.jar KIND CORES SECONDS SEED [RATE]} does about CORES x SECONDS of
 * useful work, in units of about a microsecond. RATE is the sum of the workers' units a second, which
 * {@code Desks rate} prints for one machine with plain Java. Without it, one core is timed after
 * the answer and multiplied by CORES. The bound is the time for all units at that rate, or for the
 * longest chain of dependent calls if that is more. The wall time runs from the JVM's start to the
 * answer. Use a new SEED for each run on a cluster, since results are saved.
 *
 * <p>The work is a chain of multiplications modulo a prime. The compiler cannot shorten it, but
 * {@code main} gets the same number from one multiplication by a power, and so checks the answer.
 */
public final class Desks {
  private static final long PRIME = Integer.MAX_VALUE;
  private static final long FACTOR = 48_271;
  private static final int ROUNDS_PER_UNIT = 250;
  private static final String USAGE =
      "Usage: KIND CORES SECONDS SEED [RATE], or rate. KIND is fit, exposure or backtest. CORES,"
          + " SECONDS and RATE are positive.";

  /** What a program returned, and the time at which it did. */
  record Answer(long value, long millis) {
    Answer(long value) {
      this(value, System.currentTimeMillis());
    }
  }

  /** An answer beside the right one. The units count each distinct call once. */
  record Outcome(Answer answer, long expected, long units, long chainUnits, long distinctCalls) {}

  public static void main(String[] args) {
    if (args.length == 1 && args[0].equals("rate")) {
      int cores = Runtime.getRuntime().availableProcessors();
      System.out.printf(Locale.ROOT, "cores=%d units_per_second=%.0f%n", cores, rate(cores, 2.5));
      return;
    }
    if (args.length != 4 && args.length != 5) throw new IllegalArgumentException(USAGE);
    int cores = Integer.parseInt(args[1]);
    double seconds = Double.parseDouble(args[2]);
    if (cores < 1 || !(seconds > 0) || (args.length == 5 && !(Double.parseDouble(args[4]) > 0))) {
      throw new IllegalArgumentException(USAGE);
    }
    long budget = (long) (cores * seconds * 1e6);
    long seed = hash(Long.parseLong(args[3]), 0);

    Outcome outcome =
        switch (args[0]) {
          case "fit" -> Calibration.run(budget, seed);
          case "exposure" -> Exposure.run(budget, seed);
          case "backtest" -> Backtest.run(budget, seed);
          default -> throw new IllegalArgumentException(USAGE);
        };
    Answer answer = outcome.answer();
    check(args[0], answer.value(), outcome.expected());
    double wall = (answer.millis() - ManagementFactory.getRuntimeMXBean().getStartTime()) / 1e3;
    double rate = args.length == 5 ? Double.parseDouble(args[4]) : cores * rate(1, 0.5);
    double chain = outcome.chainUnits() / (rate / cores);
    double bound = Math.max(outcome.units() / rate, chain);
    System.out.printf(
        Locale.ROOT,
        "kind=%s units=%d distinct_calls=%d answer=%d check=ok"
            + " chain=%.2f bound=%.2f wall=%.2f efficiency=%.3f%n",
        args[0],
        outcome.units(),
        outcome.distinctCalls(),
        answer.value(),
        chain,
        bound,
        wall,
        bound / wall);
  }

  /** Fit: models of very different sizes are calibrated, and each step needs all of the last. */
  static final class Calibration {
    private static final int MODELS = 12;
    private static final int EXPIRIES = 10;
    private static final int SLICE_UNITS = 4_000;
    private static final int MEAN_UNITS = 2_580;
    private static final int MEAN_STEPS = 20;
    private static final int[] UNITS = {800, 5_000, 30_000};

    record Quote(int id, int expiry, int product) {}

    record Model(long start, int steps, List<Quote> quotes) {}

    @Knot
    static long slice(long parameters, int expiry) {
      return burn(hash(parameters, expiry), SLICE_UNITS);
    }

    @Knot
    static long residual(long parameters, Quote quote) {
      return burn(quote.id() + slice(parameters, quote.expiry()), UNITS[quote.product()]);
    }

    @Knot
    static long error(long parameters, List<Quote> quotes) {
      long total = 0;
      for (Quote quote : quotes) total += residual(parameters, quote);
      return total;
    }

    @Knot
    static long fit(Model model) {
      long parameters = model.start();
      for (int step = 0; step < model.steps(); step++) {
        parameters = mix(parameters, error(parameters, model.quotes()));
      }
      return parameters >>> 33;
    }

    static Outcome run(long budget, long seed) {
      List<Model> models = new ArrayList<>();
      for (int id = 0; id < MODELS; id++) {
        int steps = MEAN_STEPS - 6 + (int) (hash(seed + 1, id) % 13);
        models.add(new Model(mix(seed, id), steps, new ArrayList<>()));
      }
      for (int id = 0; id <= budget / MEAN_UNITS / MEAN_STEPS; id++) {
        Quote quote =
            new Quote(id, hotKey(hash(seed + 2, id), EXPIRIES), tier(hash(seed + 3, id), 70, 2));
        models.get(hotKey(hash(seed + 4, id), MODELS)).quotes().add(quote);
      }
      long fitted = 0;
      for (Model model : models) fitted += fit(model);
      Answer answer = new Answer(fitted);

      long[] powers = IntStream.of(UNITS).mapToLong(Desks::power).toArray();
      long slicePower = power(SLICE_UNITS);
      long expected = 0;
      long units = 0;
      long chain = 0;
      long calls = MODELS;
      for (Model model : models) {
        long parameters = model.start();
        long slices = model.quotes().stream().map(Quote::expiry).distinct().count();
        int dearest = 0;
        for (int step = 0; step < model.steps(); step++) {
          long error = 0;
          for (Quote quote : model.quotes()) {
            long slice = skip(hash(parameters, quote.expiry()), slicePower);
            error += skip(quote.id() + slice, powers[quote.product()]);
            units += UNITS[quote.product()];
            dearest = Math.max(dearest, SLICE_UNITS + UNITS[quote.product()]);
          }
          parameters = mix(parameters, error);
        }
        expected += parameters >>> 33;
        units += model.steps() * slices * SLICE_UNITS;
        calls += model.steps() * (1 + slices + model.quotes().size());
        chain = Math.max(chain, (long) model.steps() * dearest);
      }
      return new Outcome(answer, expected, units, chain, calls);
    }
  }

  /**
   * Exposure: netting sets of very different sizes, on simulated markets of 32 KB that each need
   * the date before. It is written with streams, and one trade in 200 throws and gets a proxy.
   */
  static final class Exposure {
    private static final int DATES = 24;
    private static final int CURRENCIES = 8;
    private static final int PATHS = 4_000;
    private static final int MARKET_UNITS = 15_000;
    private static final int MEAN_UNITS_PER_TRADE = 33_400;
    private static final int[] UNITS = {500, 6_000, 70_000};

    record Trade(int id, int currency, int maturity, int product) {
      boolean hasModel() {
        return id % 200 != 199;
      }
    }

    @Knot
    static long[] market(long seed, int currency, int date) {
      long before = date == 0 ? hash(seed, currency) : market(seed, currency, date - 1)[0];
      long level = burn(before, MARKET_UNITS);
      long[] paths = new long[PATHS];
      for (int path = 0; path < PATHS; path++) paths[path] = hash(level, path);
      return paths;
    }

    @Knot
    static long value(long seed, Trade trade, int date) {
      if (!trade.hasModel()) throw new UnsupportedOperationException("No model for " + trade);
      long[] paths = market(seed, trade.currency(), date);
      return burn(trade.id() + paths[trade.id() % PATHS], UNITS[trade.product()]);
    }

    static long valueOrProxy(long seed, Trade trade, int date) {
      try {
        return value(seed, trade, date);
      } catch (UnsupportedOperationException noModel) {
        return trade.id();
      }
    }

    @Knot
    static long exposure(long seed, List<Trade> nettingSet, int date) {
      long net =
          nettingSet.stream()
              .filter(trade -> date < trade.maturity())
              .mapToLong(trade -> valueOrProxy(seed, trade, date))
              .sum();
      return hash(net, date);
    }

    @Knot
    static long adjustment(long seed, List<Trade> nettingSet) {
      return IntStream.range(0, DATES).mapToLong(date -> exposure(seed, nettingSet, date)).sum();
    }

    static Outcome run(long budget, long seed) {
      int count = (int) Math.max(1, budget / MEAN_UNITS_PER_TRADE);
      List<List<Trade>> sets = new ArrayList<>();
      for (int set = 0; set <= count / 40; set++) sets.add(new ArrayList<>());
      for (int id = 0; id < count; id++) {
        int currency = hotKey(hash(seed + 1, id), CURRENCIES);
        int maturity = 1 + (int) (hash(seed + 2, id) % DATES);
        Trade trade = new Trade(id, currency, maturity, tier(hash(seed + 3, id), 84, 2));
        sets.get(hotKey(hash(seed + 4, id), sets.size())).add(trade);
      }
      sets.removeIf(List::isEmpty);
      List<Long> adjustments = Knotwork.map(sets, set -> adjustment(seed, set));
      Answer answer = new Answer(adjustments.stream().mapToLong(Long::longValue).sum());

      long[] powers = IntStream.of(UNITS).mapToLong(Desks::power).toArray();
      long marketPower = power(MARKET_UNITS);
      long[] levels = new long[CURRENCIES];
      BitSet simulated = new BitSet();
      long expected = 0;
      long units = 0;
      long calls = sets.size() * (DATES + 1L);
      for (int date = 0; date < DATES; date++) {
        for (int currency = 0; currency < CURRENCIES; currency++) {
          long before = date == 0 ? hash(seed, currency) : hash(levels[currency], 0);
          levels[currency] = skip(before, marketPower);
        }
        for (List<Trade> set : sets) {
          long net = 0;
          for (Trade trade : set) {
            if (date >= trade.maturity()) continue;
            calls++;
            if (trade.hasModel()) {
              long input = trade.id() + hash(levels[trade.currency()], trade.id() % PATHS);
              net += skip(input, powers[trade.product()]);
              units += UNITS[trade.product()];
              simulated.set(date * CURRENCIES + trade.currency());
            } else {
              net += trade.id();
            }
          }
          expected += hash(net, date);
        }
      }
      units += (long) simulated.cardinality() * MARKET_UNITS;
      long chain = DATES * MARKET_UNITS + UNITS[2];
      return new Outcome(answer, expected, units, chain, calls + simulated.cardinality());
    }
  }

  /**
   * Backtest: each day's value at risk needs a window of 20 days, so 19 requests in 20 are
   * duplicates. A day whose loss breaks its limit is then explained, desk by desk, at great cost.
   */
  static final class Backtest {
    private static final int WINDOW = 20;
    private static final int DESKS = 16;
    private static final int QUANTILE_UNITS = 500;
    private static final int EXPLAIN_UNITS = 25_000;
    private static final int BREACH_ONE_IN = 25;
    private static final int MEAN_UNITS_PER_DAY = 93_000;

    /** The first desk's revaluation takes 20 ms, the second's 10, and so on. */
    static int units(int desk) {
      return 20_000 / (desk + 1);
    }

    @Knot
    static long pnl(long seed, int desk, int day) {
      return burn(hash(seed + desk, day), units(desk));
    }

    @Knot
    static long valueAtRisk(long seed, int desk, int day) {
      long[] losses = new long[WINDOW];
      for (int back = 0; back < WINDOW; back++) losses[back] = pnl(seed, desk, day - back);
      long worst = 0;
      for (long loss : losses) worst = Math.max(worst, loss);
      return burn(worst + day, QUANTILE_UNITS);
    }

    @Knot
    static long explain(long seed, int desk, long risk) {
      return burn(hash(seed + desk, risk), EXPLAIN_UNITS);
    }

    @Knot
    static long review(long seed, int day) {
      long risk = 0;
      for (int desk = 0; desk < DESKS; desk++) risk += valueAtRisk(seed, desk, day);
      if (risk % BREACH_ONE_IN != 0) return risk;
      long explained = 0;
      for (int desk = 0; desk < DESKS; desk++) explained += explain(seed, desk, risk);
      return explained;
    }

    static Outcome run(long budget, long seed) {
      int days = (int) Math.max(1, budget / MEAN_UNITS_PER_DAY);
      List<Long> reviews = new ArrayList<>();
      for (int day = 0; day < days; day++) reviews.add(review(seed, day));
      Answer answer = new Answer(reviews.stream().reduce(0L, Desks::hash));

      long[] powers = IntStream.range(0, DESKS).mapToLong(desk -> power(units(desk))).toArray();
      long quantilePower = power(QUANTILE_UNITS);
      long explainPower = power(EXPLAIN_UNITS);
      long expected = 0;
      long breaches = 0;
      for (int day = 0; day < days; day++) {
        long risk = 0;
        for (int desk = 0; desk < DESKS; desk++) {
          long worst = 0;
          for (int back = 0; back < WINDOW; back++) {
            worst = Math.max(worst, skip(hash(seed + desk, day - back), powers[desk]));
          }
          risk += skip(worst + day, quantilePower);
        }
        long review = risk;
        if (risk % BREACH_ONE_IN == 0) {
          breaches++;
          review = 0;
          for (int desk = 0; desk < DESKS; desk++) {
            review += skip(hash(seed + desk, risk), explainPower);
          }
        }
        expected = hash(expected, review);
      }
      long priced = days + WINDOW - 1L;
      long units =
          priced * IntStream.range(0, DESKS).map(Backtest::units).sum()
              + DESKS * ((long) days * QUANTILE_UNITS + breaches * EXPLAIN_UNITS);
      long chain = units(0) + QUANTILE_UNITS + EXPLAIN_UNITS;
      return new Outcome(answer, expected, units, chain, days + DESKS * (priced + days + breaches));
    }
  }

  /** Picks one of {@code count} keys. The first is picked most, about as Zipf's law has it. */
  static int hotKey(long hash, int count) {
    return (int) StrictMath.pow(count + 1, (double) hash / (PRIME + 1)) - 1;
  }

  /** Gives 0 for {@code cheap} hashes in 100, 2 for {@code dear} in 100, and 1 for the rest. */
  static int tier(long hash, int cheap, int dear) {
    return hash % 100 < cheap ? 0 : hash % 100 < 100 - dear ? 1 : 2;
  }

  /** Does the work. Each round needs the one before it. */
  static long burn(long input, int units) {
    long x = input % PRIME;
    for (int round = units * ROUNDS_PER_UNIT; round > 0; round--) x = x * FACTOR % PRIME;
    return x;
  }

  /** Gives what {@code burn} does. It is linear, so a sum of inputs gives the sum of results. */
  static long skip(long input, long power) {
    return input % PRIME * power % PRIME;
  }

  static long power(int units) {
    BigInteger rounds = BigInteger.valueOf((long) units * ROUNDS_PER_UNIT);
    return BigInteger.valueOf(FACTOR).modPow(rounds, BigInteger.valueOf(PRIME)).longValue();
  }

  static long mix(long seed, long index) {
    long x = seed * 0xD1342543DE82EF95L + (index + 1) * 0x9E3779B97F4A7C15L;
    x = (x ^ (x >>> 32)) * 0xBF58476D1CE4E5B9L;
    return x ^ (x >>> 29);
  }

  /** Gives 31 bits, so that billions of them add up without overflow. */
  static long hash(long seed, long index) {
    return mix(seed, index) >>> 33;
  }

  static void check(String what, long answer, long expected) {
    if (answer != expected) {
      throw new AssertionError("WRONG ANSWER for " + what + ": " + answer + ", not " + expected);
    }
  }

  /** Gives the units a second of that many cores at once, after half a second of warm-up. */
  static double rate(int cores, double seconds) {
    long from = System.nanoTime() + 500_000_000L;
    long until = from + (long) (seconds * 1e9);
    return IntStream.range(0, cores).parallel().mapToLong(i -> burnUntil(from, until)).sum()
        / seconds;
  }

  private static long burnUntil(long from, long until) {
    int step = 500;
    long power = power(step);
    long units = 0;
    for (long now = System.nanoTime(); now < until; now = System.nanoTime()) {
      check("rate", burn(now & PRIME, step), skip(now & PRIME, power));
      if (now >= from) units += step;
    }
    return units;
  }
}

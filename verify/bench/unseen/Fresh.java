import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Five programs that a model wrote from the manual alone, and that nothing was tuned on.
 *
 * <p>{@code knotwork run fresh.jar KIND CORES SECONDS SEED} does about CORES x SECONDS of useful
 * work, and prints it in units of about a microsecond. With plain Java, {@code Fresh rate} prints
 * the units a second of all this machine's cores. Efficiency is the units, over the wall seconds of
 * the whole command, over the sum of the workers' rates.
 *
 * <p>The work is a chain of multiplications modulo a prime. The compiler cannot shorten it, but
 * {@code main} gets the same number from one multiplication by a power, and so checks the answer.
 */
public final class Fresh {
  private static final long PRIME = Integer.MAX_VALUE;
  private static final long FACTOR = 48_271;
  private static final int ROUNDS_PER_UNIT = 250;
  private static final String USAGE =
      "Usage: KIND CORES SECONDS SEED, or rate. KIND is skew, tree, hot, refs, refs-changed or"
          + " argument. CORES and SECONDS are positive.";

  /** What a program returned, and the time at which it did. */
  record Answer(long value, long nanos) {
    Answer(long value) {
      this(value, System.nanoTime());
    }
  }

  /** An answer beside the right one. The units count each distinct call once. */
  record Outcome(Answer answer, long expected, long units, long distinctCalls) {}

  public static void main(String[] args) {
    if (args.length == 1 && args[0].equals("rate")) {
      printRate();
      return;
    }
    if (args.length != 4) throw new IllegalArgumentException(USAGE);
    int cores = Integer.parseInt(args[1]);
    double seconds = Double.parseDouble(args[2]);
    if (cores < 1 || !(seconds > 0)) throw new IllegalArgumentException(USAGE);
    long budget = (long) (cores * seconds * 1e6);
    long seed = hash(Long.parseLong(args[3]), 0);

    long began = System.nanoTime();
    Outcome outcome =
        switch (args[0]) {
          case "skew" -> Trips.run(budget, seed);
          case "tree" -> Search.run(budget, seed);
          case "hot" -> Weather.run(budget, seed);
          case "refs" -> Documents.run(budget, seed, false);
          case "refs-changed" -> Documents.run(budget, seed, true);
          case "argument" -> Grid.run(budget, seed);
          default -> throw new IllegalArgumentException(USAGE);
        };
    Answer answer = outcome.answer();
    check(args[0], answer.value(), outcome.expected());
    System.out.printf(
        Locale.ROOT,
        "kind=%s units=%d distinct_calls=%d answer=%d check=ok"
            + " main_seconds=%.2f check_seconds=%.2f%n",
        args[0],
        outcome.units(),
        outcome.distinctCalls(),
        answer.value(),
        (answer.nanos() - began) / 1e9,
        (System.nanoTime() - answer.nanos()) / 1e9);
  }

  /** Skew: trips for each day and van, over road segments of which six trips share each. */
  static final class Trips {
    private static final int SHARING = 6;
    private static final int MEAN_UNITS = 601;

    /** Nine segments in ten take a microsecond, nine in 100 take 3 ms, and one takes 33 ms. */
    private static final int[] UNITS = {1, 3_000, 33_000};

    record Plan(long seed, int days, int vans, int legs) {
      int trips() {
        return days * vans;
      }

      /** Each stop rotates the trips over one leg's segments, so all are asked for equally. */
      long segmentAt(int trip, int stop) {
        return (long) (stop % legs) * trips() + (trip + hash(seed, -1 - stop) % trips()) % trips();
      }
    }

    static int difficulty(long seed, long segment) {
      long percentile = hash(seed + 1, segment) % 100;
      return percentile < 90 ? 0 : percentile < 99 ? 1 : 2;
    }

    @Knot
    static long segmentTime(long seed, long segment) {
      return burn(hash(seed, segment), UNITS[difficulty(seed, segment)]);
    }

    @Knot
    static long tripTime(Plan plan, int trip) {
      List<Long> route = new ArrayList<>();
      for (int stop = 0; stop < SHARING * plan.legs(); stop++) {
        route.add(plan.segmentAt(trip, stop));
      }
      return sum(Knotwork.map(route, segment -> segmentTime(plan.seed(), segment)));
    }

    static Outcome run(long budget, long seed) {
      long wanted = budget / MEAN_UNITS;
      int side = Math.clamp((long) Math.sqrt(wanted / 8.0), 1, 1_000);
      int legs = (int) Math.max(1, Math.round((double) wanted / side / side));
      Plan plan = new Plan(seed, side, side, legs);
      List<Integer> vans = range(plan.vans());
      List<List<Long>> times =
          Knotwork.map(
              range(plan.days()),
              day -> Knotwork.map(vans, van -> tripTime(plan, day * plan.vans() + van)));
      Answer answer = new Answer(sum(times.stream().map(Fresh::sum).toList()));

      long[] powers = IntStream.of(UNITS).mapToLong(Fresh::power).toArray();
      // The total would not notice answers in the wrong places, so check a trip of each day too.
      for (int day = 0; day < plan.days(); day++) {
        int van = (int) (hash(seed + 2, day) % plan.vans());
        long time = 0;
        for (int stop = 0; stop < SHARING * legs; stop++) {
          long segment = plan.segmentAt(day * plan.vans() + van, stop);
          time += skip(hash(seed, segment), powers[difficulty(seed, segment)]);
        }
        check("day " + day + ", van " + van, times.get(day).get(van), time % PRIME);
      }
      long segments = (long) plan.trips() * legs;
      long total = 0;
      long units = 0;
      for (long segment = 0; segment < segments; segment++) {
        int difficulty = difficulty(seed, segment);
        total += skip(hash(seed, segment), powers[difficulty]);
        units += UNITS[difficulty];
      }
      return new Outcome(answer, total % PRIME * SHARING % PRIME, units, segments + plan.trips());
    }
  }

  /** Tree: a search in which each branch takes 50 to 90% of what its elder siblings left. */
  static final class Search {
    private static final int UNITS = 300;
    private static final int MOST_BRANCHES = 4;

    @Knot
    static long explore(long seed, long node, long size) {
      long total = burn(hash(seed, node), UNITS);
      long child = node + 1;
      long left = size - 1;
      for (int branch = 1; left > 0; branch++) {
        long percent = branch == MOST_BRANCHES ? 100 : 50 + hash(seed + 1, child) % 41;
        long share = Math.max(1, left * percent / 100);
        total += explore(seed, child, share);
        child += share;
        left -= share;
      }
      return total % PRIME;
    }

    static Outcome run(long budget, long seed) {
      long nodes = Math.max(1, budget / UNITS);
      Answer answer = new Answer(explore(seed, 0, nodes));

      long inputs = 0;
      for (long node = 0; node < nodes; node++) inputs += hash(seed, node);
      return new Outcome(answer, skip(inputs, power(UNITS)), nodes * UNITS, nodes);
    }
  }

  /** Hot: each forecast samples the histories of three of 2,000 stations, 840 MB in all. */
  static final class Weather {
    private static final int STATIONS = 2_000;
    private static final int NEARBY = 3;
    private static final int SAMPLES = 4;
    private static final int SITES_PER_DISTRICT = 50;
    private static final int HISTORY_UNITS = 2_000;
    private static final int FORECAST_UNITS = 5_000;

    /** The sizes follow a Pareto law from 100 KB to 5 MB, with a mean of 420 KB. */
    static int length(int station) {
      double tail = 1 - (1 - StrictMath.pow(50, -0.95)) * station / (STATIONS - 1);
      return (int) (100_000 / Long.BYTES * StrictMath.pow(tail, -1 / 0.95));
    }

    static int station(long seed, long site, int nth) {
      return (int) (hash(seed + 1, site * NEARBY + nth) % STATIONS);
    }

    static int hour(long site, int sample, int length) {
      return (int) hash(site, sample) % length;
    }

    @Knot
    static long[] history(long seed, int station) {
      long climate = burn(hash(seed, station), HISTORY_UNITS);
      long[] readings = new long[length(station)];
      for (int hour = 0; hour < readings.length; hour++) readings[hour] = mix(climate, hour);
      return readings;
    }

    @Knot
    static long forecast(long seed, long site) {
      long input = site;
      for (int nth = 0; nth < NEARBY; nth++) {
        long[] readings = history(seed, station(seed, site, nth));
        for (int i = 0; i < SAMPLES; i++) input += readings[hour(site, i, readings.length)] >>> 33;
      }
      return burn(input, FORECAST_UNITS);
    }

    @Knot
    static long district(long seed, int district) {
      long first = (long) district * SITES_PER_DISTRICT;
      return sum(Knotwork.map(range(SITES_PER_DISTRICT), i -> forecast(seed, first + i)));
    }

    static Outcome run(long budget, long seed) {
      int districts = (int) Math.max(1, budget / FORECAST_UNITS / SITES_PER_DISTRICT);
      Answer answer = new Answer(sum(Knotwork.map(range(districts), d -> district(seed, d))));

      int[] lengths = IntStream.range(0, STATIONS).map(Weather::length).toArray();
      long power = power(HISTORY_UNITS);
      BitSet read = new BitSet();
      long sites = (long) districts * SITES_PER_DISTRICT;
      long inputs = 0;
      for (long site = 0; site < sites; site++) {
        inputs = (inputs + site) % PRIME;
        for (int nth = 0; nth < NEARBY; nth++) {
          int station = station(seed, site, nth);
          read.set(station);
          long climate = skip(hash(seed, station), power);
          for (int i = 0; i < SAMPLES; i++) {
            inputs += mix(climate, hour(site, i, lengths[station])) >>> 33;
          }
        }
      }
      long units = sites * FORECAST_UNITS + (long) read.cardinality() * HISTORY_UNITS;
      long calls = districts + sites + read.cardinality();
      return new Outcome(answer, skip(inputs, power(FORECAST_UNITS)), units, calls);
    }
  }

  /**
   * Refs: 5,000 documents of 2 KB, each scored against every query. The changed run edits one in
   * 100 and counts only their work, so it must follow an unchanged run with the same arguments.
   */
  static final class Documents {
    private static final int MOST_DOCUMENTS = 5_000;
    private static final int WORDS = 512;
    private static final int UNITS = 2_000;

    @Knot
    static long score(Ref<int[]> document, int query) {
      return burn(input(document.get(), query), UNITS);
    }

    static long input(int[] words, int query) {
      return hash(words[0], query) + words[query % words.length];
    }

    @Knot
    static long relevance(Ref<int[]> document, int queries) {
      long total = 0;
      for (int query = 0; query < queries; query++) total += score(document, query);
      return total % PRIME;
    }

    static int[] words(long seed, int document, boolean edited) {
      int[] words = new int[WORDS];
      for (int i = 0; i < WORDS; i++) words[i] = (int) hash(seed, (long) document * WORDS + i);
      if (edited) words[0] ^= 1;
      return words;
    }

    static Outcome run(long budget, long seed, boolean changed) {
      int count = 100 * Math.clamp(budget / UNITS / 100, 1, MOST_DOCUMENTS / 100);
      int queries = (int) Math.max(1, Math.round((double) budget / UNITS / count));
      List<int[]> texts =
          range(count).stream().map(d -> words(seed, d, changed && d % 100 == 37)).toList();
      List<Ref<int[]>> documents = new ArrayList<>();
      for (int[] text : texts) documents.add(Ref.of(text));
      Answer answer = new Answer(sum(Knotwork.map(documents, d -> relevance(d, queries))));

      long inputs = 0;
      for (int[] text : texts) {
        for (int query = 0; query < queries; query++) inputs += input(text, query);
        inputs %= PRIME;
      }
      long scored = changed ? count / 100 : count;
      return new Outcome(
          answer, skip(inputs, power(UNITS)), scored * queries * UNITS, scored * (queries + 1));
    }
  }

  /** Argument: outages of a power grid whose 40,000 lines, about 1 MB, go to every call. */
  static final class Grid {
    private static final int LINES = 40_000;
    private static final int UNITS = 2_000;

    record Line(int from, int to, long capacity, double resistance) {}

    record Network(String name, List<Line> lines) {}

    static long input(Network network, int hour, int outage) {
      long pick = hash(hour, outage);
      Line line = network.lines().get((int) (pick % LINES));
      return pick + line.capacity() + network.lines().get(line.to()).capacity();
    }

    @Knot
    static long overload(Network network, int hour, int outage) {
      return burn(input(network, hour, outage), UNITS);
    }

    @Knot
    static long hourlyRisk(Network network, int hour, int outages) {
      long total = 0;
      for (int outage = 0; outage < outages; outage++) total += overload(network, hour, outage);
      return total % PRIME;
    }

    @Knot
    static long risk(Network network, int hours, int outages) {
      return sum(Knotwork.map(range(hours), hour -> hourlyRisk(network, hour, outages)));
    }

    static Outcome run(long budget, long seed) {
      List<Line> lines = new ArrayList<>();
      for (int i = 0; i < LINES; i++) {
        int to = (int) (hash(seed + 1, i) % LINES);
        lines.add(new Line(i, to, hash(seed, i), hash(seed + 2, i) / 1e9));
      }
      Network network = new Network("grid " + seed, List.copyOf(lines));
      int hours = (int) Math.max(1, Math.sqrt((double) budget / UNITS));
      int outages = (int) Math.max(1, budget / UNITS / hours);
      Answer answer = new Answer(risk(network, hours, outages));

      long inputs = 0;
      for (int hour = 0; hour < hours; hour++) {
        for (int outage = 0; outage < outages; outage++) inputs += input(network, hour, outage);
        inputs %= PRIME;
      }
      long cases = (long) hours * outages;
      return new Outcome(answer, skip(inputs, power(UNITS)), cases * UNITS, cases + hours + 1);
    }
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

  static List<Integer> range(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  static long sum(List<Long> values) {
    return values.stream().mapToLong(Long::longValue).sum() % PRIME;
  }

  static void check(String what, long answer, long expected) {
    if (answer != expected) {
      throw new AssertionError("WRONG ANSWER for " + what + ": " + answer + ", not " + expected);
    }
  }

  /** Burns on every core for half a second of warm-up, and then for 2.5 counted seconds. */
  static void printRate() {
    int cores = Runtime.getRuntime().availableProcessors();
    long from = System.nanoTime() + 500_000_000L;
    long until = from + 2_500_000_000L;
    long units = IntStream.range(0, cores).parallel().mapToLong(i -> burnUntil(from, until)).sum();
    System.out.printf(
        Locale.ROOT, "cores=%d units_per_second=%.0f%n", cores, units * 1e9 / (until - from));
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

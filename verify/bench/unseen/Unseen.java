import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Five programs of different shapes, written from the manual alone and never tuned on.
 *
 * <p>{@code knotwork run unseen.jar KIND CORES SECONDS SEED} sizes the work so that CORES cores as
 * fast as one of this machine's would need SECONDS. The wall time runs from the JVM's start to the
 * answer. The answer is then checked by the same arithmetic without the burning. The kind {@code
 * burn} makes no calls, and prints the rounds a second of all this machine's cores at once.
 */
public final class Unseen {
  /** Rounds in about a millisecond. Calls have a fixed size, and only their number is scaled. */
  private static final int MS = 500_000;

  private Unseen() {}

  /** What a program should have answered, and the rounds that its distinct calls burn. */
  record Expected(long answer, long rounds) {}

  record Outcome(boolean right, long rounds, double wall, String note) {}

  public static void main(String[] args) {
    if (args.length == 0 || (args.length != 4 && !args[0].equals("burn"))) {
      System.err.println("Usage: skew|tree|hot|refs|argument CORES SECONDS SEED, or burn");
      System.exit(2);
    }
    double speed = singleCoreSpeed();
    if (args[0].equals("burn")) {
      burnAllCores(speed);
      return;
    }
    int cores = Integer.parseInt(args[1]);
    long millis = (long) (cores * Double.parseDouble(args[2]) * speed / MS);
    long seed = mix(Long.parseLong(args[3]), 0);
    Outcome outcome =
        switch (args[0]) {
          case "skew" -> Skew.run(seed, millis);
          case "tree" -> Tree.run(seed, millis);
          case "hot" -> Hot.run(seed, millis);
          case "refs" -> Refs.run(seed, millis);
          case "argument" -> Argument.run(seed, millis);
          default -> throw new IllegalArgumentException("There is no kind " + args[0]);
        };
    double bound = outcome.rounds() / speed / cores;
    System.out.printf(
        Locale.ROOT,
        "kind=%s %s rounds=%d bound=%.2f wall=%.2f efficiency=%.3f %s%n",
        args[0],
        outcome.right() ? "right" : "WRONG",
        outcome.rounds(),
        bound,
        outcome.wall(),
        bound / outcome.wall(),
        outcome.note());
    System.exit(outcome.right() ? 0 : 1);
  }

  /** Returns 0, because xorshift never reaches zero, but the compiler cannot know that. */
  static long burn(long start, long rounds) {
    long x = start | 1;
    for (long i = 0; i < rounds; i++) {
      x ^= x << 13;
      x ^= x >>> 7;
      x ^= x << 17;
    }
    return x == 0 ? 1 : 0;
  }

  static long mix(long a, long b) {
    long z = a + (b + 1) * 0x9E3779B97F4A7C15L;
    z = (z ^ (z >>> 30)) * 0xBF58476D1CE4E5B9L;
    z = (z ^ (z >>> 27)) * 0x94D049BB133111EBL;
    return z ^ (z >>> 31);
  }

  static double unit(long bits) {
    return (bits >>> 11) * 0x1p-53;
  }

  static List<Long> range(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  static long sum(List<Long> values) {
    return values.stream().mapToLong(v -> v).sum();
  }

  static double uptime() {
    long now = System.currentTimeMillis();
    return (now - ManagementFactory.getRuntimeMXBean().getStartTime()) / 1e3;
  }

  /** The best of many short tries, so that the compiler and busy neighbours do not count. */
  private static double singleCoreSpeed() {
    long best = Long.MAX_VALUE;
    for (int i = 0; i < 60; i++) {
      long start = System.nanoTime();
      long zero = burn(start, MS);
      best = Math.min(best, System.nanoTime() - start + zero);
    }
    return MS * 1e9 / best;
  }

  private static void burnAllCores(double speed) {
    int cores = Runtime.getRuntime().availableProcessors();
    long start = System.nanoTime();
    LongSupplier spin =
        () -> {
          long rounds = 0;
          while (System.nanoTime() - start < 3_000_000_000L) {
            rounds += MS + burn(rounds, MS);
          }
          return rounds;
        };
    long rounds = IntStream.range(0, cores).parallel().mapToLong(i -> spin.getAsLong()).sum();
    System.out.printf(
        Locale.ROOT,
        "kind=burn cores=%d rounds_per_second=%.0f single_core=%.0f%n",
        cores,
        rounds * 1e9 / (System.nanoTime() - start),
        speed);
  }

  /**
   * Up to a million policies, in nested maps in main. Each claim is wanted by six policies that lie
   * far apart. Nine claims in ten take a microsecond, and the mean is 0.6 ms.
   */
  static final class Skew {
    private static final long[] STRIDES = {1, 7, 1_009, 65_537, 1_000_003, 15_485_863};

    record Book(long seed, long claims, long policies) {
      long firstRequest(long policy) {
        return policy * claims * STRIDES.length / policies;
      }

      /** The number of claims is prime, so each stride visits every claim once. */
      long claimOf(long request) {
        int lane = (int) (request % STRIDES.length);
        return (request / STRIDES.length * STRIDES[lane] + lane * (claims / 7)) % claims;
      }
    }

    static long cost(long bits) {
      return Math.floorMod(bits, 10) == 0 ? (long) ((2 + 8 * unit(bits)) * MS) : MS / 1000;
    }

    @Knot
    static long claim(long seed, long id) {
      long bits = mix(seed, id);
      return bits + burn(bits, cost(bits));
    }

    @Knot
    static long policy(Book book, long id) {
      List<Long> requests = range(book.firstRequest(id), book.firstRequest(id + 1));
      return mix(sum(Knotwork.map(requests, r -> claim(book.seed(), book.claimOf(r)))), id);
    }

    static Outcome run(long seed, long millis) {
      long claims = BigInteger.valueOf(millis * 10 / 6 + 8).nextProbablePrime().longValue();
      long side = Math.min(1000, (long) Math.sqrt(claims / 8.0));
      Book book = new Book(seed, claims, side * side);
      long answer =
          sum(
              Knotwork.map(
                  range(0, side),
                  a -> sum(Knotwork.map(range(0, side), b -> policy(book, a * side + b)))));
      double wall = uptime();
      Expected expected = check(book);
      String note = "top_level=" + book.policies() + " calls=" + (claims + book.policies());
      return new Outcome(answer == expected.answer(), expected.rounds(), wall, note);
    }

    static Expected check(Book book) {
      long answer = 0;
      for (long id = 0; id < book.policies(); id++) {
        long total = 0;
        for (long r = book.firstRequest(id), end = book.firstRequest(id + 1); r < end; r++) {
          total += mix(book.seed(), book.claimOf(r));
        }
        answer += mix(total, id);
      }
      return new Expected(
          answer, LongStream.range(0, book.claims()).map(i -> cost(mix(book.seed(), i))).sum());
    }
  }

  /** One root over calls of 0.3 ms. A node's largest child gets 55 to 90% of what is below it. */
  static final class Tree {
    private static final int COST = MS * 3 / 10;

    record Span(long from, long to) {}

    @Knot
    static long search(long seed, Span span) {
      long bits = mix(seed, span.from());
      long own = bits + burn(bits, COST);
      List<Span> children = new ArrayList<>();
      long from = span.from() + 1;
      for (int left = 2 + Math.floorMod(bits, 4); from < span.to(); left--) {
        double share = left == 1 ? 1 : 0.55 + 0.35 * unit(mix(bits, left));
        long to = from + Math.max(1, (long) ((span.to() - from) * share));
        children.add(Math.floorMod(mix(bits, to), children.size() + 1), new Span(from, to));
        from = to;
      }
      return own + sum(Knotwork.map(children, child -> search(seed, child)));
    }

    static Outcome run(long seed, long millis) {
      long nodes = Math.max(1, millis * MS / COST);
      long answer = search(seed, new Span(0, nodes));
      double wall = uptime();
      long expected = LongStream.range(0, nodes).map(i -> mix(seed, i)).sum();
      return new Outcome(answer == expected, nodes * COST, wall, "calls=" + nodes);
    }
  }

  /** Each probe takes 10 ms, and reads three of up to 2,000 tables of 100 KB to 5 MB. */
  static final class Hot {
    private static final int PROBE = 10 * MS;
    private static final int TABLE = 30 * MS;
    private static final int READS = 3;
    private static final int BATCH = 200;

    static int length(long key) {
      return (int) (12_500 * StrictMath.pow(50, unit(key)));
    }

    /** Low numbers are the most popular. */
    static int pick(long bits, int tables) {
      return (int) (tables * unit(bits) * unit(bits));
    }

    @Knot
    static long[] table(long key) {
      long[] cells = new long[length(key)];
      for (int i = 0; i < cells.length; i++) {
        cells[i] = mix(key, i);
      }
      cells[0] += burn(key, TABLE);
      return cells;
    }

    @Knot
    static long probe(long seed, int tables, long id) {
      long total = 0;
      for (int read = 0; read < READS; read++) {
        long bits = mix(~seed, id * READS + read);
        long[] cells = table(mix(seed, pick(bits, tables)));
        total += cells[Math.floorMod(bits, cells.length)];
      }
      return total + burn(total, PROBE);
    }

    @Knot
    static long batch(long seed, int tables, long id) {
      return sum(Knotwork.map(range(id * BATCH, (id + 1) * BATCH), i -> probe(seed, tables, i)));
    }

    static Outcome run(long seed, long millis) {
      int tables = (int) Math.max(10, Math.min(2000, millis / 1000));
      long batches = Math.max(1, (millis * MS - (long) tables * TABLE) / PROBE / BATCH);
      long answer = sum(Knotwork.map(range(0, batches), id -> batch(seed, tables, id)));
      double wall = uptime();
      BitSet used = new BitSet();
      long expected = 0;
      for (long read = 0; read < batches * BATCH * READS; read++) {
        long bits = mix(~seed, read);
        used.set(pick(bits, tables));
        long key = mix(seed, pick(bits, tables));
        expected += mix(key, Math.floorMod(bits, length(key)));
      }
      long rounds = batches * BATCH * PROBE + (long) used.cardinality() * TABLE;
      String note = "tables=" + used.cardinality() + " probes=" + batches * BATCH;
      return new Outcome(answer == expected, rounds, wall, note);
    }
  }

  /**
   * Up to 5,000 series of 2 KB, each in its own Ref and studied by calls of 2 ms. The rerun edits
   * one series in a hundred and makes every Ref anew, in the same process.
   */
  static final class Refs {
    private static final int COST = 2 * MS;

    static long[] series(long seed, long id, boolean edited) {
      long[] points = LongStream.range(0, 256).map(i -> mix(mix(seed, id), i)).toArray();
      points[0] += edited && id % 100 == 37 ? 1 : 0;
      return points;
    }

    static long statistic(long[] points, long window) {
      return mix(points[0] ^ points[1 + (int) (window % 255)], window);
    }

    @Knot
    static long window(Ref<long[]> series, long window) {
      long value = statistic(series.get(), window);
      return value + burn(value, COST);
    }

    @Knot
    static long study(Ref<long[]> series, long windows) {
      return sum(Knotwork.map(range(0, windows), w -> window(series, w)));
    }

    static long studyAll(long seed, long count, long windows, boolean edited) {
      List<Ref<long[]>> all = new ArrayList<>();
      for (long id = 0; id < count; id++) {
        all.add(Ref.of(series(seed, id, edited)));
      }
      return sum(Knotwork.map(all, series -> study(series, windows)));
    }

    static long check(long seed, long count, long windows, boolean edited) {
      long total = 0;
      for (long id = 0; id < count; id++) {
        long[] points = series(seed, id, edited);
        total += LongStream.range(0, windows).map(w -> statistic(points, w)).sum();
      }
      return total;
    }

    static Outcome run(long seed, long millis) {
      long count = Math.max(1, Math.min(50, millis / 1000)) * 100;
      long windows = Math.max(1, Math.round((double) millis * MS / COST / count));
      long cold = studyAll(seed, count, windows, false);
      double wall = uptime();
      long again = studyAll(seed, count, windows, true);
      double rerun = uptime() - wall;
      boolean right =
          cold == check(seed, count, windows, false) && again == check(seed, count, windows, true);
      String note =
          String.format(
              Locale.ROOT, "refs=%d rerun=%.2f rerun_over_cold=%.3f", count, rerun, rerun / wall);
      return new Outcome(right, count * windows * COST, wall, note);
    }
  }

  /** One immutable road map of about 1 MB is passed, with no Ref, to every call of 2 ms. */
  static final class Argument {
    private static final int COST = 2 * MS;
    private static final int TRIPS = 500;

    record Road(String name, int next, long toll) {}

    record Atlas(long seed, List<Road> roads) {}

    static long drive(Atlas atlas, long trip) {
      long total = mix(atlas.seed(), trip);
      int at = Math.floorMod(total, atlas.roads().size());
      for (int step = 0; step < 4; step++) {
        Road road = atlas.roads().get(at);
        total += road.toll() + road.name().length();
        at = road.next();
      }
      return total;
    }

    @Knot
    static long trip(Atlas atlas, long id) {
      long total = drive(atlas, id);
      return total + burn(total, COST);
    }

    @Knot
    static long depot(Atlas atlas, long id) {
      return sum(Knotwork.map(range(id * TRIPS, (id + 1) * TRIPS), t -> trip(atlas, t)));
    }

    @Knot
    static long fleet(Atlas atlas, long depots) {
      return sum(Knotwork.map(range(0, depots), d -> depot(atlas, d)));
    }

    static Outcome run(long seed, long millis) {
      int size = 40_000;
      List<Road> roads = new ArrayList<>();
      for (int i = 0; i < size; i++) {
        roads.add(new Road("road-" + i, Math.floorMod(mix(~seed, i), size), mix(seed, -i)));
      }
      Atlas atlas = new Atlas(seed, List.copyOf(roads));
      long depots = Math.max(1, millis * MS / COST / TRIPS);
      long answer = fleet(atlas, depots);
      double wall = uptime();
      long expected = LongStream.range(0, depots * TRIPS).map(t -> drive(atlas, t)).sum();
      return new Outcome(
          answer == expected, depots * TRIPS * COST, wall, "trips=" + depots * TRIPS);
    }
  }
}

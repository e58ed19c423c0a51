import dev.knotwork.Knot;
import java.lang.management.ManagementFactory;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Three risk programs that a model wrote from the manual alone. The scheduler was then tuned on them.
 *
 * <p>{@code knotwork run books.jar KIND CORES SECONDS SEED [RATE]} does about CORES x SECONDS of
 * useful work, in units of about a microsecond. RATE is the sum of the workers' units a second, which
 * {@code Books rate} prints for one machine with plain Java. Without it, one core is timed after
 * the answer and multiplied by CORES. The bound is the time for all units at that rate, or for the
 * longest chain of dependent calls if that is more. The wall time runs from the JVM's start to the
 * answer. Use a new SEED for each run on a cluster, since results are saved.
 *
 * <p>The work is a chain of multiplications modulo a prime. The compiler cannot shorten it, but
 * {@code main} gets the same number from one multiplication by a power, and so checks the answer.
 */
public final class Books {
  private static final long PRIME = Integer.MAX_VALUE;
  private static final long FACTOR = 48_271;
  private static final int ROUNDS_PER_UNIT = 250;
  private static final String USAGE =
      "Usage: KIND CORES SECONDS SEED [RATE], or rate. KIND is bump, hierarchy or grid. CORES,"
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
          case "bump" -> Sensitivities.run(budget, seed);
          case "hierarchy" -> Hierarchies.run(budget, seed);
          case "grid" -> Alignment.run(budget, seed);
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

  /** Bump: every book is revalued for every bump, and 96% of the requests are duplicates. */
  static final class Sensitivities {
    private static final int CURVES = 12;
    private static final int TENORS = 4;
    private static final int FACTORS = CURVES * TENORS;
    private static final int BASE = -1;
    private static final int PILLARS = 120;
    private static final int CURVE_UNITS = 20_000;
    private static final int MEAN_UNITS_PER_TRADE = 13_440;

    /** Of 100 trades, 80 are swaps, 18 are options and two are exotic. */
    private static final int[] UNITS = {1_000, 8_000, 80_000};

    record Trade(long id, int curve, int tenors, int product) {
      /** Gives the factor if it moves this trade, and otherwise the unbumped market. */
      int seen(int factor) {
        return factor / TENORS == curve && factor % TENORS < tenors ? factor : BASE;
      }
    }

    record Book(int id, List<Trade> trades) {}

    @Knot
    static long[] curve(long seed, int curve, int bump) {
      long level = burn(hash(seed + curve, bump), CURVE_UNITS);
      long[] discounts = new long[PILLARS];
      for (int pillar = 0; pillar < PILLARS; pillar++) discounts[pillar] = hash(level, pillar);
      return discounts;
    }

    @Knot
    static long price(long seed, Trade trade, int bump) {
      long[] discounts = curve(seed, trade.curve(), bump);
      return burn(trade.id() + discounts[(int) (trade.id() % PILLARS)], UNITS[trade.product()]);
    }

    @Knot
    static long delta(long seed, Book book, int factor) {
      long total = 0;
      for (Trade trade : book.trades()) {
        total += price(seed, trade, trade.seen(factor)) - price(seed, trade, BASE);
      }
      return Math.floorMod(total, PRIME);
    }

    static Outcome run(long budget, long seed) {
      int count = (int) Math.max(1, budget / MEAN_UNITS_PER_TRADE);
      List<Book> books = new ArrayList<>();
      for (int id = 0; id <= count / 200; id++) books.add(new Book(id, new ArrayList<>()));
      for (int id = 0; id < count; id++) {
        int curve = hotKey(hash(seed + 1, id), CURVES);
        int tenors = 1 + (int) (hash(seed + 2, id) % TENORS);
        Trade trade = new Trade(id, curve, tenors, tier(hash(seed + 3, id), 80, 2));
        books.get(hotKey(hash(seed + 4, id), books.size())).trades().add(trade);
      }
      long report = 0;
      for (int factor = 0; factor < FACTORS; factor++) {
        for (Book book : books) {
          report += delta(seed, book, factor) * hash(factor, book.id()) % PRIME;
        }
      }
      Answer answer = new Answer(report % PRIME);

      long[] powers = IntStream.of(UNITS).mapToLong(Books::power).toArray();
      long curvePower = power(CURVE_UNITS);
      BitSet built = new BitSet();
      long expected = 0;
      long units = 0;
      long calls = (long) books.size() * FACTORS;
      for (Book book : books) {
        for (Trade trade : book.trades()) {
          long base = 0;
          for (int tenor = BASE; tenor < trade.tenors(); tenor++) {
            int bump = tenor == BASE ? BASE : trade.curve() * TENORS + tenor;
            built.set(tenor == BASE ? FACTORS + trade.curve() : bump);
            long level = skip(hash(seed + trade.curve(), bump), curvePower);
            long price =
                skip(trade.id() + hash(level, trade.id() % PILLARS), powers[trade.product()]);
            if (tenor == BASE) base = price;
            expected += (price - base + PRIME) % PRIME * hash(bump, book.id()) % PRIME;
            units += UNITS[trade.product()];
            calls++;
          }
        }
      }
      units += (long) built.cardinality() * CURVE_UNITS;
      long chain = CURVE_UNITS + UNITS[2];
      return new Outcome(answer, expected % PRIME, units, chain, calls + built.cardinality());
    }
  }

  /** Hierarchy: P&L vectors of 250 days, summed by desk and then by legal entity. */
  static final class Hierarchies {
    private static final int DAYS = 250;
    private static final int FACTORS = 300;
    private static final int FACTOR_UNITS = 5_000;
    private static final int MEAN_UNITS = 2_340;
    private static final int[] UNITS = {400, 4_000, 60_000};

    /** The positions from {@code first} on, in the order of one of the hierarchies. */
    record Node(int hierarchy, int first, int size) {
      /** A book has up to 12 to 400 positions. */
      boolean isBook(long seed) {
        return size <= 12 + hotKey(hash(seed + first, size), 389);
      }

      /** Each child takes 40 to 85% of what its elder siblings left. */
      List<Node> children(long seed) {
        List<Node> children = new ArrayList<>();
        for (int from = first, left = size; left > 0; ) {
          long percent = left < 8 ? 100 : 40 + hash(seed + from, left + hierarchy) % 46;
          int share = (int) (left * percent / 100);
          children.add(new Node(hierarchy, from, share));
          from += share;
          left -= share;
        }
        return children;
      }
    }

    /** The second hierarchy has the same positions, in another order. */
    static int position(int hierarchy, int index, int count) {
      return hierarchy == 0 ? index : (int) (index * PRIME % count);
    }

    static int factor(long seed, int position, int nth) {
      return hotKey(hash(seed + 1 + nth, position), FACTORS);
    }

    static int product(long seed, int position) {
      return tier(hash(seed + 3, position), 77, 2);
    }

    @Knot
    static long[] moves(long seed, int factor) {
      long level = burn(hash(seed, factor), FACTOR_UNITS);
      long[] moves = new long[DAYS];
      for (int day = 0; day < DAYS; day++) moves[day] = hash(level, day);
      return moves;
    }

    @Knot
    static long[] pnl(long seed, int position) {
      long[] rates = moves(seed, factor(seed, position, 0));
      long[] spreads = moves(seed, factor(seed, position, 1));
      long risk = burn(position + rates[0], UNITS[product(seed, position)]);
      long[] pnl = new long[DAYS];
      for (int day = 0; day < DAYS; day++) pnl[day] = (risk * rates[day] + spreads[day]) % PRIME;
      return pnl;
    }

    @Knot
    static long[] total(long seed, Node node, int count) {
      long[] total = new long[DAYS];
      if (node.isBook(seed)) {
        for (int index = node.first(); index < node.first() + node.size(); index++) {
          add(total, pnl(seed, position(node.hierarchy(), index, count)));
        }
      } else {
        for (Node child : node.children(seed)) add(total, total(seed, child, count));
      }
      return total;
    }

    static void add(long[] total, long[] part) {
      for (int day = 0; day < DAYS; day++) total[day] = (total[day] + part[day]) % PRIME;
    }

    static long nodes(long seed, Node node) {
      if (node.isBook(seed)) return 1;
      return 1 + node.children(seed).stream().mapToLong(child -> nodes(seed, child)).sum();
    }

    static long digest(long[] vector) {
      long digest = 0;
      for (long value : vector) digest = (digest * FACTOR + value) % PRIME;
      return digest;
    }

    static Outcome run(long budget, long seed) {
      int count = (int) Math.max(1, budget / MEAN_UNITS);
      Node desks = new Node(0, 0, count);
      Node entities = new Node(1, 0, count);
      long[] byDesk = total(seed, desks, count);
      long[] byEntity = total(seed, entities, count);
      Answer answer = new Answer(digest(byDesk));
      check("the legal entities", digest(byEntity), answer.value());

      long[] powers = IntStream.of(UNITS).mapToLong(Books::power).toArray();
      long factorPower = power(FACTOR_UNITS);
      long[] weights = new long[FACTORS];
      BitSet used = new BitSet();
      long units = 0;
      for (int position = 0; position < count; position++) {
        int rates = factor(seed, position, 0);
        int spreads = factor(seed, position, 1);
        long input = position + hash(skip(hash(seed, rates), factorPower), 0);
        weights[rates] += skip(input, powers[product(seed, position)]);
        weights[spreads]++;
        used.set(rates);
        used.set(spreads);
        units += UNITS[product(seed, position)];
      }
      long[] expected = new long[DAYS];
      for (int factor = 0; factor < FACTORS; factor++) {
        long level = skip(hash(seed, factor), factorPower);
        for (int day = 0; day < DAYS; day++) {
          expected[day] = (expected[day] + weights[factor] % PRIME * hash(level, day)) % PRIME;
        }
      }
      units += (long) used.cardinality() * FACTOR_UNITS;
      long calls = count + used.cardinality() + nodes(seed, desks) + nodes(seed, entities);
      return new Outcome(answer, digest(expected), units, FACTOR_UNITS + UNITS[2], calls);
    }
  }

  /** Grid: an alignment of two series by recursion, in which a cell needs three neighbours. */
  static final class Alignment {
    private static final int SYMBOLS = 64;
    private static final int SYMBOL_UNITS = 2_000;
    private static final int MEAN_UNITS = 3_050;
    private static final int[] UNITS = {2_000, 5_000, 8_000};

    static int symbol(long seed, int row) {
      return hotKey(hash(seed + 1, row), SYMBOLS);
    }

    static int difficulty(long seed, int row, int column) {
      return tier(hash(seed + 2 + row, column), 70, 5);
    }

    static long best(long up, long left, long diagonal, long penalty) {
      return Math.min(up, left) + 2 * Math.max(up, left) + 5 * diagonal + penalty;
    }

    @Knot
    static long penalty(long seed, int symbol) {
      return burn(hash(seed, symbol), SYMBOL_UNITS);
    }

    @Knot
    static long distance(long seed, int row, int column) {
      if (row == 0 || column == 0) return row + column;
      long up = distance(seed, row - 1, column);
      long left = distance(seed, row, column - 1);
      long diagonal = distance(seed, row - 1, column - 1);
      long input = best(up, left, diagonal, penalty(seed, symbol(seed, row)));
      return burn(input, UNITS[difficulty(seed, row, column)]);
    }

    static Outcome run(long budget, long seed) {
      int side = (int) Math.max(1, Math.sqrt((double) budget / MEAN_UNITS));
      Answer answer = new Answer(distance(seed, side, side));

      long[] powers = IntStream.of(UNITS).mapToLong(Books::power).toArray();
      long symbolPower = power(SYMBOL_UNITS);
      long[] cells = IntStream.rangeClosed(0, side).asLongStream().toArray();
      long[] chains = new long[side + 1];
      BitSet used = new BitSet();
      long units = 0;
      for (int row = 1; row <= side; row++) {
        used.set(symbol(seed, row));
        long penalty = skip(hash(seed, symbol(seed, row)), symbolPower);
        long diagonal = cells[0];
        cells[0] = row;
        for (int column = 1; column <= side; column++) {
          int difficulty = difficulty(seed, row, column);
          long up = cells[column];
          cells[column] = skip(best(up, cells[column - 1], diagonal, penalty), powers[difficulty]);
          diagonal = up;
          chains[column] = Math.max(chains[column], chains[column - 1]) + UNITS[difficulty];
          units += UNITS[difficulty];
        }
      }
      units += (long) used.cardinality() * SYMBOL_UNITS;
      long calls = (side + 1L) * (side + 1) + used.cardinality();
      return new Outcome(answer, cells[side], units, SYMBOL_UNITS + chains[side], calls);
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

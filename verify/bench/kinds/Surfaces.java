import dev.knotwork.Knot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A few hot results of megabytes. Every option reads the simulated paths of its underlying, of which there are six, of 4 MB each.
 *
 * <p>Arguments: SEED OPTIONS.
 */
public class Surfaces {
  static final int DATES = 50;
  static final int PATHS = 10_000;

  record Option(long underlying, int expiry, double strike, double cap) {}

  @Knot
  static double[][] paths(long underlying) {
    var random = new SplittableRandom(underlying);
    double[][] spots = new double[DATES][PATHS];
    for (int p = 0; p < PATHS; p++) {
      double spot = 1;
      for (int d = 0; d < DATES; d++) spots[d][p] = spot *= StrictMath.exp(0.03 * random.nextGaussian());
    }
    return spots;
  }

  @Knot
  static double price(Option option) {
    return payoff(option, paths(option.underlying()));
  }

  static double payoff(Option option, double[][] spots) {
    double[] mean = new double[PATHS];
    for (int d = 0; d < option.expiry(); d++) {
      for (int p = 0; p < PATHS; p++) mean[p] += Math.min(spots[d][p], option.cap()) / option.expiry();
    }
    double sum = 0;
    for (int p = 0; p < PATHS; p++) sum += Math.max(0, mean[p] - option.strike());
    return sum / PATHS;
  }

  /** The same as {@link #value} in plain Java, with each underlying simulated once. */
  static double check(List<Option> book, Map<Long, double[][]> simulated) {
    double sum = 0;
    for (Option option : book) sum += payoff(option, simulated.computeIfAbsent(option.underlying(), Surfaces::paths));
    return sum;
  }

  @Knot
  static double value(List<Option> book) {
    double sum = 0;
    for (Option option : book) sum += price(option);
    return sum;
  }

  public static void main(String[] args) {
    long seed = Long.parseLong(args[0]);
    var random = new SplittableRandom(seed);
    List<List<Option>> books = new ArrayList<>();
    for (int left = Integer.parseInt(args[1]); left > 0; left -= 100) {
      List<Option> book = new ArrayList<>();
      for (int i = 0; i < 100; i++) {
        int underlying = (int) (6 * Math.pow(random.nextDouble(), 2));
        book.add(new Option(seed * 10 + underlying, 25 + random.nextInt(25), 0.8 + 0.4 * random.nextDouble(), 1.2 + random.nextDouble()));
      }
      books.add(book);
    }
    double sum = 0;
    Map<Long, double[][]> simulated = new HashMap<>();
    for (List<Option> book : books) sum += args.length > 2 ? check(book, simulated) : value(book);
    System.out.println(sum);
  }
}

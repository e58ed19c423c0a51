import dev.knotwork.Knot;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Calls that need much memory. Each netting set keeps all its simulated paths, to take a quantile on each date.
 *
 * <p>Arguments: SEED SETS. Each keeps 900 MB, so its bound is that of as many cores as the workers' heaps have room for.
 */
public class Paths {
  static final int PATHS = 32_768;
  static final int DATES = 3_600;

  @Knot
  static double peakExposure(long set, int dates) {
    var random = new SplittableRandom(set);
    double[][] values = new double[dates][PATHS];
    for (int d = 1; d < dates; d++) for (int p = 0; p < PATHS; p++) values[d][p] = values[d - 1][p] + random.nextDouble() - 0.5;
    double peak = 0;
    for (int d = 0; d < dates; d += 16) {
      double[] sorted = values[d].clone();
      Arrays.sort(sorted);
      peak = Math.max(peak, sorted[PATHS * 95 / 100]);
    }
    return peak;
  }

  public static void main(String[] args) {
    long seed = Long.parseLong(args[0]);
    double sum = 0;
    for (int set = Integer.parseInt(args[1]); set > 0; set--) sum += peakExposure(seed * 1000 + set, DATES);
    System.out.println(sum);
  }
}

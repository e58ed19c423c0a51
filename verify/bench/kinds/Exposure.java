import dev.knotwork.Knot;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Many results of 16 KB, summed up a lopsided tree and then read again. Each trade has a profit and loss in 2,000 scenarios. Those are
 * added up the firm's hierarchy, and then each trade's part in the firm's worst scenarios is found.
 *
 * <p>Arguments: SEED TRADES.
 */
public class Exposure {
  static final int SCENARIOS = 2_000;

  record Trade(long id, double notional, int steps) {}

  record Desk(String name, List<Desk> desks, List<Trade> trades) {}

  @Knot
  static double[] pnl(Trade trade) {
    var random = new SplittableRandom(trade.id());
    double[] pnl = new double[SCENARIOS];
    for (int s = 0; s < SCENARIOS; s++) {
      double spot = 1;
      for (int step = 0; step < trade.steps(); step++) spot = Math.sqrt(spot * spot + 0.02 * (random.nextDouble() - 0.5) * spot);
      pnl[s] = trade.notional() * (spot - 1);
    }
    return pnl;
  }

  @Knot
  static double[] pnl(Desk desk) {
    double[] sum = new double[SCENARIOS];
    for (Desk below : desk.desks()) add(sum, pnl(below));
    for (Trade trade : desk.trades()) add(sum, pnl(trade));
    return sum;
  }

  /** The largest loss that any one trade has in the firm's worst scenario. */
  @Knot
  static double worstTrade(Desk desk, int scenario) {
    double worst = 0;
    for (Desk below : desk.desks()) worst = Math.min(worst, worstTrade(below, scenario));
    for (Trade trade : desk.trades()) worst = Math.min(worst, pnl(trade)[scenario]);
    return worst;
  }

  static void add(double[] sum, double[] part) {
    for (int s = 0; s < sum.length; s++) sum[s] += part[s];
  }

  static Desk desk(String name, int trades, SplittableRandom random) {
    if (trades <= 400) {
      List<Trade> own = new ArrayList<>();
      for (int i = 0; i < trades; i++) own.add(new Trade(random.nextLong(), 1e6 * random.nextDouble(), 10 + random.nextInt(60)));
      return new Desk(name, List.of(), List.copyOf(own));
    }
    List<Desk> below = new ArrayList<>();
    for (int left = trades; left > 0; ) {
      int part = left <= 100 ? left : (int) (left * (0.3 + 0.4 * random.nextDouble()));
      below.add(desk(name + "/" + below.size(), part, random));
      left -= part;
    }
    return new Desk(name, List.copyOf(below), List.of());
  }

  public static void main(String[] args) {
    Desk firm = desk("firm", Integer.parseInt(args[1]), new SplittableRandom(Long.parseLong(args[0])));
    long began = System.nanoTime();
    double[] total = pnl(firm);
    double summed = (System.nanoTime() - began) / 1e9;
    int worst = 0;
    for (int s = 0; s < SCENARIOS; s++) if (total[s] < total[worst]) worst = s;
    System.out.println(total[worst] + " " + worstTrade(firm, worst));
    // Plain Java computes each trade a second time, which is no part of the work.
    if (args.length > 2) System.out.println(summed + " 0 0");
    else System.err.printf("summed in %.1f s, and read again by %.1f s%n", summed, (System.nanoTime() - began) / 1e9);
  }
}

import dev.knotwork.Knot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Duplicates with large arguments, in plain loops. Every position asks for the price of its instrument under a market of about 25 KB,
 * and 95% of those requests are duplicates.
 *
 * <p>Arguments: SEED SCENARIOS.
 */
public class Revalue {
  static final int INSTRUMENTS = 500;
  static final int BOOKS = 50;

  record Market(Map<String, double[]> curves, TreeMap<String, Double> spots, double[][] vols) {}

  record Instrument(String curve, String stock, int expiry, double strike) {}

  record Position(Instrument instrument, double quantity) {}

  @Knot
  static double price(Instrument instrument, Market market) {
    double[] curve = market.curves().get(instrument.curve());
    double spot = market.spots().get(instrument.stock());
    double vol = market.vols()[instrument.expiry()][(int) (instrument.strike() * 20)];
    var random = new SplittableRandom(instrument.expiry());
    double sum = 0;
    for (int path = 0; path < 50_000; path++) sum += Math.max(0, spot * StrictMath.exp(vol * (random.nextDouble() - 0.5)) - instrument.strike());
    return sum / 50_000 / (1 + curve[instrument.expiry()]);
  }

  @Knot
  static double value(List<Position> book, Market market) {
    double sum = 0;
    for (Position position : book) sum += position.quantity() * price(position.instrument(), market);
    return sum;
  }

  /** The same in plain Java, with each price computed once. */
  static double check(List<Position> book, Market market, Map<Instrument, Double> prices) {
    double sum = 0;
    for (Position position : book) sum += position.quantity() * prices.computeIfAbsent(position.instrument(), each -> price(each, market));
    return sum;
  }

  static Market market(int expiries, SplittableRandom random) {
    Map<String, double[]> curves = new HashMap<>();
    for (int c = 0; c < 20; c++) curves.put("curve" + c, random.doubles(60, 0.01, 0.05).toArray());
    TreeMap<String, Double> spots = new TreeMap<>();
    for (int s = 0; s < 100; s++) spots.put("stock" + s, 0.8 + 0.4 * random.nextDouble());
    double[][] vols = new double[expiries][];
    for (int e = 0; e < vols.length; e++) vols[e] = random.doubles(40, 0.1, 0.6).toArray();
    return new Market(curves, spots, vols);
  }

  public static void main(String[] args) {
    run(40, args);
  }

  static void run(int expiries, String[] args) {
    var random = new SplittableRandom(Long.parseLong(args[0]));
    List<Instrument> instruments = new ArrayList<>();
    for (int i = 0; i < INSTRUMENTS; i++)
      instruments.add(new Instrument("curve" + random.nextInt(20), "stock" + random.nextInt(100), random.nextInt(40), 0.5 + random.nextDouble()));
    List<List<Position>> books = new ArrayList<>();
    for (int b = 0; b < BOOKS; b++) {
      List<Position> book = new ArrayList<>();
      for (int p = 0; p < 200; p++) book.add(new Position(instruments.get(random.nextInt(INSTRUMENTS)), random.nextInt(1000) - 400));
      books.add(book);
    }
    List<Market> markets = new ArrayList<>();
    for (int s = Integer.parseInt(args[1]); s > 0; s--) markets.add(market(expiries, random));
    double sum = 0;
    for (Market market : markets) {
      Map<Instrument, Double> prices = new HashMap<>();
      for (List<Position> book : books) sum += args.length > 2 ? check(book, market, prices) : value(book, market);
    }
    System.out.println(sum);
  }
}

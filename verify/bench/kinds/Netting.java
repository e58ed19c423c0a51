import dev.knotwork.Knot;

/** One root with a lopsided tree: SIZE trades are split again and again, mostly far from the middle, and netted. */
public class Netting {
    static final int MICROS = 500;

    static int cut(long seed, int from, int to) {
        double share = Work.unit(seed + from, to);
        return from + 1 + (int) (share * share * share * (to - from - 1));
    }

    @Knot
    static double net(long seed, int from, int to) {
        if (to - from == 1) {
            return Work.unit(seed, from) + Work.spend(from, MICROS);
        }
        int cut = cut(seed, from, to) + Work.spend(to, MICROS / 5);
        return 0.999 * (net(seed, from, cut) + net(seed, cut, to));
    }

    record Checked(double net, int depth) {}

    static Checked check(long seed, int from, int to) {
        if (to - from == 1) {
            return new Checked(Work.unit(seed, from), 1);
        }
        int cut = cut(seed, from, to);
        Checked left = check(seed, from, cut);
        Checked right = check(seed, cut, to);
        return new Checked(0.999 * (left.net() + right.net()), 1 + Math.max(left.depth(), right.depth()));
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int trades = Integer.parseInt(args[1]);
        if (args.length > 2) {
            Checked all = check(seed, 0, trades);
            System.out.println(all.net());
            Work.printBound(trades * 1.2 * MICROS, all.depth() * MICROS / 5.0 + MICROS, all.depth());
        } else {
            System.out.println(net(seed, 0, trades));
        }
    }
}

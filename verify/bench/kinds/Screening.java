import dev.knotwork.Knot;

/** Tiny calls beside long ones: SIZE books of 500 trades. A trade takes a microsecond, but one in 400 takes 100 ms. */
public class Screening {
    static final int TRADES = 500;
    static final int LONG_MICROS = 100_000;

    static int micros(long trade) {
        return Work.unit(trade, 1) < 1 / 400.0 ? LONG_MICROS : 1;
    }

    @Knot
    static double price(long trade) {
        return Work.unit(trade, 2) + Work.spend(trade, micros(trade));
    }

    @Knot
    static double book(long book) {
        double total = 0;
        for (int i = 0; i < TRADES; i++) {
            total += price(Work.mix(book, i));
        }
        return total;
    }

    static void check(long seed, int books) {
        double total = 0;
        double micros = 0;
        for (int book = 0; book < books; book++) {
            double sum = 0;
            for (int i = 0; i < TRADES; i++) {
                long trade = Work.mix(Work.mix(seed, book), i);
                sum += Work.unit(trade, 2);
                micros += micros(trade);
            }
            total += sum;
        }
        System.out.println(total);
        Work.printBound(micros, LONG_MICROS, 2);
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int books = Integer.parseInt(args[1]);
        if (args.length > 2) {
            check(seed, books);
            return;
        }
        double total = 0;
        for (int book = 0; book < books; book++) {
            total += book(Work.mix(seed, book));
        }
        System.out.println(total);
    }
}

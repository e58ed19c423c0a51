import dev.knotwork.Knot;

/** Chains: SIZE accounts, each rolled forward through 2,000 days, where a day needs the day before. */
public class Ledgers {
    static final int DAYS = 2000;
    static final int MICROS = 400;

    static double next(long account, int day, double balance) {
        return balance * 1.0001 + Work.unit(account, day) - 0.5;
    }

    @Knot
    static double balance(long account, int day) {
        if (day == 0) {
            return 100;
        }
        double before = balance(account, day - 1);
        return next(account, day, before) + Work.spend(Double.doubleToLongBits(before), MICROS);
    }

    static double rolled(long account) {
        double balance = 100;
        for (int day = 1; day <= DAYS; day++) {
            balance = next(account, day, balance);
        }
        return balance;
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        int accounts = Integer.parseInt(args[1]);
        boolean check = args.length > 2;
        double total = 0;
        for (int i = 0; i < accounts; i++) {
            long account = Work.mix(seed, i);
            total += check ? rolled(account) : balance(account, DAYS);
        }
        System.out.println(total);
        if (check) {
            Work.printBound((double) accounts * DAYS * MICROS, (double) DAYS * MICROS, DAYS);
        }
    }
}

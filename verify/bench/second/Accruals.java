import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Accrues SIZE floating loans over 2,000 to 4,000 days each. A day's balance calls for that of the day before, so each loan
 * is one deep chain. SIZE 460 is about 600 CPU-seconds.
 */
public class Accruals {
    static final int STEPS = 50_000;

    record Loan(long id, int days) {
        double accrue(int day, double balance) {
            double rate = Rates.mean(id + day, 0.02 + balance / 10_000, STEPS);
            return balance * (1 + rate / 360) - 100.0 / days;
        }
    }

    @Knot
    static double balance(Loan loan, int day) {
        return loan.accrue(day, day == 1 ? 100 : balance(loan, day - 1));
    }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        List<Loan> loans = IntStream.range(0, Integer.parseInt(args[1]))
                .mapToLong(index -> Rates.mix(seed, index))
                .mapToObj(id -> new Loan(id, 2_000 + Rates.pick(id, 0, 2_001)))
                .toList();
        if (args.length > 2) {
            check(loans);
            return;
        }
        double total = 0;
        for (double each : Knotwork.map(loans, loan -> balance(loan, loan.days()))) {
            total += each;
        }
        System.out.println(total);
    }

    static void check(List<Loan> loans) {
        double[] balances = loans.parallelStream().mapToDouble(Accruals::last).toArray();
        System.out.println(Rates.sum(balances));
        var days = loans.stream().mapToLong(Loan::days).summaryStatistics();
        Rates.printBound(days.getSum() * STEPS, days.getMax() * STEPS, days.getMax());
    }

    static double last(Loan loan) {
        double balance = 100;
        for (int day = 1; day <= loan.days(); day++) {
            balance = loan.accrue(day, balance);
        }
        return balance;
    }
}

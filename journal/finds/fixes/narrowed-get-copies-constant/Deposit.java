import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.function.Supplier;

public class Deposit {
    static final class DayCount {
        static final DayCount ACT_360 = new DayCount("ACT/360");
        final String name;

        DayCount(String name) { this.name = name; }
    }

    interface Amount extends Supplier<Long> {
        @Override
        Long get();
    }

    @Knot
    static long rate(int days) { return 36; }

    static long interest(DayCount basis) { return 90_000 * rate(90) / (basis == DayCount.ACT_360 ? 360 : 365); }

    public static void main(String[] args) {
        DayCount basis = DayCount.ACT_360;
        Amount amount = () -> interest(basis);
        System.out.println(args[0].equals("control") ? amount.get() : Knotwork.contain(amount).value());
    }
}

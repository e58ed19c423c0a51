import dev.knotwork.Codec;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.UseCodec;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/** A small model for an analyst's tools. The position with id 37 fails. */
public class Desk {
    static {
        System.out.println("This must not get among the JSON.");
    }

    record Position(int id, String note) {}

    @UseCodec(PayoffCodec.class)
    static final class Payoff {
        final double strike;

        Payoff(double strike) {
            this.strike = strike;
        }
    }

    static final class PayoffCodec implements Codec<Payoff, String> {
        public String encode(Payoff payoff) {
            return "call " + payoff.strike;
        }

        public Payoff decode(String text) {
            return new Payoff(Double.parseDouble(text.substring(5)));
        }
    }

    interface Curve {}

    static final class Flat implements Curve {
        private final LocalDate day;
        private final double rate;

        Flat(LocalDate day, double rate) {
            this.day = day;
            this.rate = rate;
        }
    }

    @Knot
    static Payoff doubled(Payoff payoff) {
        return new Payoff(2 * payoff.strike);
    }

    @Knot
    static Curve bumped(Curve curve, double by) {
        return new Flat(((Flat) curve).day.plusDays(1), ((Flat) curve).rate + by);
    }

    @Knot
    static int rate(int id) {
        if (id == 37) {
            throw new IllegalArgumentException("no rate for " + id);
        }
        return 2 * id;
    }

    @Knot
    static int value(Position position) {
        return rate(position.id()) + 1;
    }

    @Knot
    static long total(List<Position> book) {
        return Knotwork.map(book, position -> value(position)).stream()
                .mapToLong(value -> value)
                .sum();
    }

    @Knot
    static java.math.BigDecimal same(java.math.BigDecimal amount) {
        return amount;
    }

    @Knot
    static String classOf(Object any, double rate) {
        return any.getClass().getSimpleName() + " " + any + " " + rate;
    }

    @Knot
    static int slowRate(int id) throws InterruptedException {
        Thread.sleep(id == 37 ? 0 : 200);
        return rate(id);
    }

    @Knot
    static String halfYearOn(java.time.ZonedDateTime time, java.time.Instant same) {
        return time.plusMonths(6).toInstant() + " " + same;
    }

    @Knot
    static int spread(int count) {
        return IntStream.range(100, 100 + count).parallel().map(Desk::rate).sum();
    }

    static final class Mute extends RuntimeException {
        @Override
        public String toString() {
            throw new IllegalStateException();
        }
    }

    static final class Shy {
        int size;

        @Override
        public String toString() {
            throw new IllegalStateException();
        }
    }

    @Knot
    static int refuse(Shy shy) {
        throw new IllegalArgumentException();
    }

    @Knot
    static int mute() {
        throw new Mute();
    }

    static final class Breach extends RuntimeException {
        final long amount;

        Breach(long amount) {
            this.amount = amount;
        }
    }

    @Knot
    static int steady() {
        throw new Breach(1);
    }

    @Knot
    static int drifting() {
        throw new Breach(Probe.nanoTime());
    }

    public static void main(String[] args) {
        if (args.length > 0) {
            try {
                System.out.println(args[0].equals("steady") ? steady() : drifting());
            } catch (Breach breach) {
                return;
            }
        }
        List<Position> book = IntStream.range(30, 90)
                .mapToObj(id -> new Position(id, "x".repeat(5000) + " end of " + id))
                .toList();
        System.out.println(Knotwork.map(List.of(book.subList(0, 2), book), part -> total(part) * 2));
    }
}

import dev.knotwork.Knot;
import dev.knotwork.Ref;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Asks for first answers whose large arguments have been through an ordinary function. Release 0.1.0 ran this text. */
public class Relayed {
    record Issuer(String name) {}

    record Trade(String note, Object party) {}

    /** That release took it for immutable, and made several of one. */
    static final class Desk {
        private String name;

        Desk(String name) {
            this.name = name;
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Desk desk && desk.name.equals(name);
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }
    }

    @Knot(acceptFirstAnswer = true)
    static String marks(String way, List<Trade> book) {
        return way + " read at " + System.nanoTime();
    }

    @Knot
    static String value(List<Trade> book) {
        return marks("call", book);
    }

    @Knot
    static List<Trade> checked(List<Trade> book) {
        return book;
    }

    @Knot
    static Ref<List<Trade>> stored(List<Trade> book) {
        return Ref.of(book);
    }

    @Knot
    static String backwards(List<Trade> book) {
        return marks("copies", List.copyOf(book.reversed()));
    }

    static List<Trade> book(IntFunction<Object> parties) {
        return IntStream.range(0, 1500)
                .mapToObj(i -> new Trade("-".repeat(200), parties.apply(i)))
                .toList();
    }

    public static void main(String[] args) {
        Issuer one = new Issuer("Norland");
        List<Trade> book = book(i -> i % 3 == 0 ? one : new Issuer("Norland"));
        System.out.println(value(book));
        System.out.println(marks("result", checked(book)));
        System.out.println(marks("ref", stored(book).get()));
        Desk desk = new Desk("rates");
        System.out.println(backwards(book(_ -> desk)));
    }
}

import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;

/** Passes first answers a Ref and an object from it, which has no hashCode. */
public class Handed {
    static final class Trade {
        int number;

        Trade(int number) { this.number = number; }
    }

    @Knot static Trade pick(Ref<List<Trade>> book, int index) { return book.get().get(index); }

    @Knot static Trade handOn(Ref<List<Trade>> book, int index) { return pick(book, index); }

    @Knot(acceptFirstAnswer = true)
    static long quote(Ref<List<Trade>> book, Trade trade) { return new Random().nextLong(); }

    static void show(String name, LongSupplier call) {
        try {
            System.out.println(name + " " + call.getAsLong());
        } catch (KnotworkException e) {
            System.out.println(name + " refused: " + e.getMessage());
        }
    }

    public static void main(String[] args) {
        Ref<List<Trade>> book = Ref.of(List.of(new Trade(0), new Trade(1), new Trade(2)));
        if (args.length > 0) {
            // c6f78b27 saved a copy for handOn if its worker had not opened the Ref. So it was restarted between these two.
            var _ = args[0].equals("pick") ? pick(book, 0) : handOn(book, 0);
            return;
        }
        show("handed-on", () -> quote(book, handOn(book, 0)));
        show("place", () -> book.get().indexOf(handOn(book, 0)));
        show("picked", () -> quote(book, pick(book, 1)));
        show("own", () -> quote(book, book.get().get(2)));
        show("apart", () -> quote(book, new Trade(3)));
    }
}

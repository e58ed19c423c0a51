import dev.knotwork.Knot;
import dev.knotwork.Ref;

/** Passes a constant that the function itself reads. Release 0.1.0 ran this text, and passed a copy. */
public class ReadMarker {
    static final Object MISSING = new Object();

    @Knot(acceptFirstAnswer = true)
    static String fixing(Ref<Object> cell) {
        return "read at " + System.nanoTime() + " " + (cell.get() == MISSING);
    }

    public static void main(String[] args) {
        System.out.println(fixing(Ref.of("present")));
        System.out.println(fixing(Ref.of(MISSING)));
    }
}

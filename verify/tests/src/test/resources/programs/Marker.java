import dev.knotwork.Knot;
import dev.knotwork.Ref;

/** Passes a constant that only another function reads. Release 0.1.0 ran this text, and passed a copy. */
public class Marker {
    static final Object MISSING = new Object();
    static final Object STALE = new Object();

    @Knot
    static boolean isGap(Object cell) {
        return cell == MISSING || cell == STALE;
    }

    @Knot(acceptFirstAnswer = true)
    static Object[] fixing(Ref<Object> cell, Object otherwise) {
        return new Object[] {"read at " + System.nanoTime(), otherwise};
    }

    public static void main(String[] args) {
        Object[] answer = fixing(Ref.of(STALE), MISSING);
        System.out.println(answer[0] + " " + (answer[1] == MISSING));
    }
}

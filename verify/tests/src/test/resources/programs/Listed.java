import dev.knotwork.Knot;

/** Release 0.1.0 ran this text, with {@code org.Curve.a} and then {@code org.Curve.b} as its list of caches. */
public class Listed {
    @Knot(acceptFirstAnswer = true)
    static String fixing(String index) {
        return index + " read at " + System.nanoTime();
    }

    public static void main(String[] args) {
        System.out.println(fixing(args[0]));
    }
}

import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import java.net.URI;

/** Commit 02897ca5 ran this text, with the arguments {@code SOFR} and {@code feed:SOFR}. */
public class Quoted {
    static final int[] UNUSED = {1};

    @Knot(acceptFirstAnswer = true)
    static String fixing(String index) {
        return index + " read at " + System.nanoTime();
    }

    @Knot(acceptFirstAnswer = true)
    static String fetched(String address) {
        return URI.create(address) + " read at " + System.nanoTime();
    }

    public static void main(String[] args) {
        for (String name : args) {
            try {
                System.out.println(name.contains(":") ? fetched(name) : fixing(name));
            } catch (KnotworkException e) {
                System.out.println(e.getMessage());
            }
        }
    }
}

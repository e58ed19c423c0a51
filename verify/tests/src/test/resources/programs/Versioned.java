import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;

/** Claims a version of the JDK, and asks a function that reads it for the first answers of some days. */
public class Versioned {
    @Knot(acceptFirstAnswer = true)
    static String fixing(String day) {
        return System.getProperty("java.version") + " " + System.nanoTime();
    }

    public static void main(String[] args) {
        System.setProperty("java.version", args[0]);
        for (int day = 1; day < args.length; day++) {
            try {
                System.out.println(fixing(args[day]));
            } catch (KnotworkException e) {
                System.out.println(e.getMessage());
            }
        }
    }
}

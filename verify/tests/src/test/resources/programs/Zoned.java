import dev.knotwork.Knot;
import java.util.TimeZone;

/** Asks for one first answer in two zones. The second is saved under a key that is derived from the first one's stamp. */
public class Zoned {
    @Knot(acceptFirstAnswer = true)
    static String fixing() {
        return TimeZone.getDefault().getID() + " " + System.nanoTime();
    }

    public static void main(String[] args) {
        for (String zone : new String[] {"Europe/London", "Asia/Tokyo"}) {
            TimeZone.setDefault(TimeZone.getTimeZone(zone));
            System.out.println(fixing());
        }
    }
}

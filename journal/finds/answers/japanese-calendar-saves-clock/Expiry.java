import dev.knotwork.Knot;
import java.util.Calendar;
import java.util.Locale;

public class Expiry {
    @Knot
    static long expiry(String locale, int year) {
        Calendar calendar = Calendar.getInstance(Locale.forLanguageTag(locale));
        calendar.set(year, Calendar.FEBRUARY, 1);
        calendar.add(Calendar.HOUR, 1);
        return calendar.getTimeInMillis();
    }

    public static void main(String[] args) {
        System.out.println(expiry(args[0], 5));
    }
}

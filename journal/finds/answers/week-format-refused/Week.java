import dev.knotwork.Knot;
import java.text.SimpleDateFormat;
import java.util.Calendar;
import java.util.Date;

public class Week {
    @Knot
    static String week(long millis, boolean fromMonday) {
        SimpleDateFormat format = new SimpleDateFormat("YYYY-ww");
        if (fromMonday) {
            format.getCalendar().setFirstDayOfWeek(Calendar.MONDAY);
            format.getCalendar().setMinimalDaysInFirstWeek(4);
        }
        return format.format(new Date(millis));
    }

    public static void main(String[] args) {
        System.out.println(week(1_700_000_000_000L, Boolean.parseBoolean(args[0])));
    }
}

import dev.knotwork.Knot;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.logging.Logger;

/** Release 0.3.0 saves the time that this function reads through a log. Later builds refuse the function. */
public class Logged {
    static class Last extends Handler {
        long at;

        @Override
        public void publish(LogRecord line) {
            at = line.getMillis();
        }

        @Override
        public void flush() {}

        @Override
        public void close() {}
    }

    @Knot
    static long stamp(int day) {
        Last last = new Last();
        Logger log = Logger.getAnonymousLogger();
        log.setUseParentHandlers(false);
        log.addHandler(last);
        log.info("priced");
        return last.at + day;
    }

    public static void main(String[] args) {
        System.out.println(stamp(Integer.parseInt(args[0])));
    }
}

import dev.knotwork.Knot;
import java.sql.SQLException;
import java.util.Properties;

public class Quotes {
    static final class Audit {
        static void note(String line) { System.err.println(System.nanoTime() + " " + line); }
    }

    @Knot(acceptFirstAnswer = true)
    static int quote(int day) throws SQLException {
        try (var database = new org.sqlite.JDBC().connect("jdbc:sqlite::memory:", new Properties())) {
            var row = database.createStatement().executeQuery("select " + day);
            row.next();
            return row.getInt(1);
        }
    }

    @Knot
    static int value(int quote) {
        Audit.note("valued " + quote);
        return 2 * quote;
    }

    public static void main(String[] args) throws Exception {
        int total = 0;
        for (int day = 0; day < 3; day++) {
            total += value(quote(10 * Integer.parseInt(args[0]) + day));
        }
        System.out.println(total);
    }
}

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.stream.IntStream;

/** Sixty queries of 100 ms. Its arguments are a JDBC URL, a number that makes the calls new, and turn, loop, nested or map. */
public class Queries {
    static long ask(String url, long id) {
        try (Connection connection = DriverManager.getConnection(url);
                PreparedStatement query = connection.prepareStatement("select quote(?)")) {
            query.setLong(1, id);
            try (ResultSet row = query.executeQuery()) {
                row.next();
                return row.getLong(1);
            }
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    @Knot(acceptFirstAnswer = true)
    static long inTurn(String url, long id) {
        return ask(url, id);
    }

    @Knot(acceptFirstAnswer = true, atOnce = 16)
    static long quote(String url, long id) {
        return ask(url, id);
    }

    @Knot
    static long book(String url, long first) {
        long total = 0;
        for (long id = first; id < first + 10; id++) total += quote(url, id);
        return total;
    }

    public static void main(String[] args) {
        String url = args[0];
        long first = Long.parseLong(args[1]) * 100;
        long began = System.nanoTime();
        long total = 0;
        switch (args[2]) {
            case "turn" -> {
                for (long id = first; id < first + 60; id++) total += inTurn(url, id);
            }
            case "loop" -> {
                for (long id = first; id < first + 60; id++) total += quote(url, id);
            }
            case "nested" -> {
                for (long id = first; id < first + 60; id += 10) total += book(url, id);
            }
            default -> {
                for (long each : Knotwork.map(IntStream.range(0, 60).boxed().toList(), i -> quote(url, first + i))) total += each;
            }
        }
        if (total != 2 * (60 * first + 59 * 30)) throw new AssertionError(total);
        System.out.printf("%s: %.2f s%n", args[2], (System.nanoTime() - began) / 1e9);
    }
}

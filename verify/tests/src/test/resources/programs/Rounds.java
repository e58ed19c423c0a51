import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Takes a seed and a number of rounds, and prints the digest after each. Any input ends it early. */
public class Rounds {
    public static void main(String[] arguments) throws IOException {
        long seed = Long.parseLong(arguments[0]);
        long digest = 0;
        long longest = 0;
        for (int round = 0; round < Integer.parseInt(arguments[1]) && System.in.available() == 0; round++) {
            long start = System.nanoTime();
            long scenario = seed << 32 | round;
            for (long value : Knotwork.map(upTo(12), book -> value(book, scenario))) {
                digest = digest * 31 + value;
            }
            // The first round also uploads and loads the program.
            longest = round == 0 ? 0 : Math.max(longest, System.nanoTime() - start);
            System.out.println(Long.toHexString(digest));
        }
        System.err.println("Longest round: " + longest / 1_000_000 + " ms");
    }

    static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    @Knot
    static long value(int book, long scenario) {
        long sum = book;
        for (long price : Knotwork.map(upTo(6), position -> curve((book * 7 + position * position) % 20, scenario))) {
            sum = sum * 1_000_003 + price;
        }
        return sum;
    }

    @Knot
    static long curve(int currency, long scenario) {
        long state = scenario * 0x9E3779B97F4A7C15L + currency;
        for (int step = 0; step < 50_000; step++) {
            state = (state ^ state >>> 29) * 0xBF58476D1CE4E5B9L + step;
        }
        return state;
    }
}

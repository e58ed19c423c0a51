import dev.knotwork.Knot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A position and its hedge use one rate, so they cancel whatever that rate is. */
public class Hedge {
    @Knot(acceptFirstAnswer = true)
    static long rate(String file) throws IOException {
        return Long.parseLong(Files.readString(Path.of(file)).trim());
    }

    @Knot
    static long leg(String file, long amount) throws IOException {
        return amount * rate(file);
    }

    /** Stands for long work between the two legs. */
    @Knot
    static long hedgeFor(long amount, long value) throws InterruptedException {
        Thread.sleep(15_000);
        return value == 0 ? 0 : -amount;
    }

    @Knot
    static long net(String file, long amount) throws IOException, InterruptedException {
        long position = leg(file, amount);
        return position + leg(file, hedgeFor(amount, position));
    }

    public static void main(String[] args) throws Exception {
        String file = args[1];
        System.out.println("rate " + rate(file));
        if (args[0].equals("call")) {
            System.out.println(net(file, 1000));
        } else if (args[0].equals("main")) {
            long position = leg(file, 2000);
            System.out.println(position + leg(file, hedgeFor(2000, position)));
        }
    }
}

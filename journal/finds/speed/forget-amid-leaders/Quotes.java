import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Prints the versions of a file that its first answers hold, directly and through saved and new parents. */
public class Quotes {
    @Knot(acceptFirstAnswer = true)
    static int quote(int i) {
        try {
            return Integer.parseInt(Files.readString(Path.of(Where.RECORD + "version")));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Knot static int above(int i) { return quote(i); }

    @Knot static int fresh(int i, long seed) { return i % 2 == 0 ? above(i % 50) : quote(i % 50); }

    public static void main(String[] args) {
        long seed = Long.parseLong(args[0]);
        var items = IntStream.range(0, 400).boxed().toList();
        var versions = new TreeSet<>(Knotwork.map(items, i -> quote(i % 50)));
        versions.addAll(Knotwork.map(items, i -> above(i % 50)));
        versions.addAll(Knotwork.map(items, i -> fresh(i, seed)));
        System.out.print(versions);
    }
}

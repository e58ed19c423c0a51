import dev.knotwork.Knot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Prints the first answer for a file. */
public class Quote {
    @Knot(acceptFirstAnswer = true)
    static String read(String file) throws IOException {
        return Files.readString(Path.of(file));
    }

    public static void main(String[] args) throws IOException {
        System.out.print(read(args[0]));
    }
}

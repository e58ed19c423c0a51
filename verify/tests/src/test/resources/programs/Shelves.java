import dev.knotwork.Knot;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CompletableFuture;

/** Ways to reach the files around a program. Each falls back if its file looks absent. */
public class Shelves {
    static String text(InputStream in) throws IOException {
        try (in) {
            return new String(in.readAllBytes());
        }
    }

    static String named(String name) {
        try {
            return text(Shelves.class.getResourceAsStream("/" + name + ".txt"));
        } catch (IOException | NullPointerException absent) {
            return "absent";
        }
    }

    static Path index() throws Exception {
        return Path.of(Shelves.class.getResource("/books/index.txt").toURI());
    }

    @Knot
    static String read(String how) throws Exception {
        try {
            return switch (how) {
                case "literal" -> Files.readString(index());
                case "linked" -> named("rates");
                case "sibling" -> Files.readString(index().resolveSibling("extra.txt"));
                case "exists" -> "" + Files.exists(index().resolveSibling("extra.txt"));
                case "listing" -> "" + index().getParent().toFile().list().length;
                case "background" ->
                    CompletableFuture.supplyAsync(() -> named("books/extra"))
                            .exceptionally(_ -> "absent")
                            .join();
                default ->
                    Files.readString(Path.of(Shelves.class
                                    .getProtectionDomain()
                                    .getCodeSource()
                                    .getLocation()
                                    .toURI())
                            .resolveSibling("beside.txt"));
            };
        } catch (IOException absent) {
            return "absent";
        }
    }

    public static void main(String[] args) throws Exception {
        if (args[0].equals("main")) {
            Files.writeString(index(), named("books/extra"), StandardOpenOption.APPEND);
        } else {
            System.out.print(read(args[0]));
        }
    }
}

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Submits calls that end 8 ms apart once the file `go` is there, and prints each answer. */
public class Naps {
    /** The listed class. */
    static class Gate {
        static void pass(int i) {
            try {
                Files.writeString(Path.of(Where.RECORD + "begun"), i + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                Path go = Path.of(Where.RECORD + "go");
                while (!Files.exists(go)) Thread.sleep(200);
                Thread.sleep(Math.max(0, Files.getLastModifiedTime(go).toMillis() + 300 + 8L * i - System.currentTimeMillis()));
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @Knot
    static int nap(int i) {
        Gate.pass(i);
        return i;
    }

    public static void main(String[] args) {
        try (Cluster cluster = Cluster.at(System.getenv("KNOTWORK_CLUSTER")).connect()) {
            List<CompletableFuture<?>> answers = new ArrayList<>();
            for (int k = 0; k < Integer.parseInt(args[0]); k++) {
                int i = k;
                answers.add(cluster.submit(() -> nap(i)).thenAccept(System.out::println));
            }
            answers.forEach(CompletableFuture::join);
        }
    }
}

import dev.knotwork.Knot;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/** Looks for its own classes and services in each way that {@code java -jar} allows, in main and in a function. */
public class Lookups {
    public static class Fee implements IntSupplier {
        public int getAsInt() {
            return 5;
        }
    }

    static int fees(ServiceLoader<IntSupplier> loader) {
        return loader.stream().mapToInt(fee -> fee.get().getAsInt()).sum();
    }

    static int fees() {
        return fees(ServiceLoader.load(IntSupplier.class));
    }

    static List<Object> survey() throws Exception {
        var later = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS);
        return List.of(
                fees(),
                fees(ServiceLoader.load(IntSupplier.class, null)),
                IntStream.range(0, 200).parallel().map(i -> fees()).sum(),
                CompletableFuture.supplyAsync(Lookups::fees, later).get(),
                CompletableFuture.supplyAsync(() -> IntSupplier.class, later)
                        .thenApplyAsync(ServiceLoader::load, later)
                        .thenApply(Lookups::fees)
                        .get(),
                ClassLoader.getSystemClassLoader() == Lookups.class.getClassLoader(),
                ClassLoader.getSystemResource("META-INF/services/java.util.function.IntSupplier") != null,
                new URLClassLoader(new URL[0]).loadClass("Lookups") == Lookups.class,
                Lookups.class.getProtectionDomain().getCodeSource().getLocation().getPath().endsWith("/app.jar"));
    }

    @Knot
    static String inFunction() throws Exception {
        return survey().toString();
    }

    public static void main(String[] args) throws Exception {
        System.out.println(survey() + "\n" + inFunction());
    }
}

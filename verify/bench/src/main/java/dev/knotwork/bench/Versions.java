package dev.knotwork.bench;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.spi.ToolProvider;

/**
 * Runs many versions of a program that uses Jackson, Guava and Commons Math, and leaves a timer running. It prints how
 * long each batch took to its answers. Watch the workers' memory meanwhile with {@code jcmd PID GC.heap_info}.
 *
 * <p>The arguments are the number of versions, how many run at once, and the libraries' jars. The cluster is the one in
 * {@code KNOTWORK_CLUSTER}.
 */
public final class Versions {
    private static final int BATCH = 60;
    private static final int CALLS = 200;

    private static final String SOURCE = """
            package model;
            import java.util.*;
            public class Model implements java.util.function.LongSupplier {
                static class Shared {
                    static final com.fasterxml.jackson.databind.ObjectMapper JSON = new com.fasterxml.jackson.databind.ObjectMapper();
                    static final Timer TIMER = new Timer(true);
                }
                @dev.knotwork.Knot static long leaf(int i) throws Exception {
                    double half = new org.apache.commons.math3.distribution.NormalDistribution(null, 0, 1).cumulativeProbability(0);
                    return %dL + Shared.JSON.readTree("[1]").get(0).asInt() * com.google.common.collect.ImmutableList.of(i).get(0) + (long) half;
                }
                public long getAsLong() {
                    try (var cluster = dev.knotwork.Cluster.connect()) {
                        List<Long> all = cluster.map(java.util.stream.IntStream.range(0, %d).boxed().toList(), Model::leaf);
                        return all.stream().mapToLong(n -> n).sum();
                    } catch (Exception e) {
                        throw new IllegalStateException(e);
                    }
                }
            }""";

    private Versions() {}

    public static void main(String[] arguments) throws Exception {
        int count = Integer.parseInt(arguments[0]);
        List<String> jars = List.of(arguments).subList(2, arguments.length);
        Path scratch = Files.createTempDirectory("versions");
        long first = System.currentTimeMillis() * 1000;
        try (ExecutorService analysts = Executors.newFixedThreadPool(Integer.parseInt(arguments[1]))) {
            for (int done = 0; done < count; done += BATCH) {
                List<Callable<Long>> batch = new ArrayList<>();
                for (long edit = first + done; edit < first + Math.min(count, done + BATCH); edit++) {
                    batch.add(compile(edit, jars, scratch));
                }
                List<Long> millis = new ArrayList<>();
                for (Future<Long> run : analysts.invokeAll(batch)) {
                    millis.add(run.get());
                }
                millis.sort(null);
                System.out.printf(
                        "%d versions: median %d ms, longest %d ms%n",
                        done + batch.size(), millis.get(millis.size() / 2), millis.getLast());
            }
        }
        System.out.println("The programs are in " + scratch);
    }

    /** Returns a task that runs the version, checks its answer, and gives the milliseconds that this took. */
    private static Callable<Long> compile(long edit, List<String> jars, Path scratch) throws IOException {
        Path classes = Files.createDirectories(scratch.resolve(edit + "/classes"));
        Path source = Files.writeString(classes.resolveSibling("Model.java"), SOURCE.formatted(edit, CALLS));
        String path =
                String.join(File.pathSeparator, jars) + File.pathSeparator + System.getProperty("java.class.path");
        String[] options = {"-proc:none", "-nowarn", "-cp", path, "-d", classes.toString(), source.toString()};
        if (ToolProvider.findFirst("javac").orElseThrow().run(System.out, System.err, options) != 0) {
            throw new IOException("The jars must include Jackson, Guava and Commons Math.");
        }
        List<URL> urls = new ArrayList<>(List.of(classes.toUri().toURL()));
        for (String jar : jars) {
            urls.add(Path.of(jar).toUri().toURL());
        }
        return () -> {
            try (URLClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new))) {
                long began = System.nanoTime();
                long sum = ((LongSupplier)
                                loader.loadClass("model.Model").getConstructor().newInstance())
                        .getAsLong();
                if (sum != CALLS * edit + CALLS * (CALLS - 1) / 2) {
                    throw new IllegalStateException("Version " + edit + " gave " + sum);
                }
                return (System.nanoTime() - began) / 1_000_000;
            }
        };
    }
}

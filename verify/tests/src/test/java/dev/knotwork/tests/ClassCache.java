package dev.knotwork.tests;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.partitioningBy;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.net.Credentials;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.platform.launcher.LauncherSession;
import org.junit.platform.launcher.LauncherSessionListener;

/**
 * On a small machine {@code bin/test} names a cache of loaded classes for the processes that tests start, as
 * {@code bin/knotwork} does. This fills it before the first test.
 */
public final class ClassCache implements LauncherSessionListener {
    private static final String TRAINING = "dev.knotwork.cli.Training";
    private static final String READ = "-XX:AOTCache=";

    @Override
    public void launcherSessionOpened(LauncherSession session) {
        for (String flag : Jvm.command()) {
            if (flag.startsWith(READ)) {
                try {
                    fill(Path.of(flag.substring(READ.length())));
                } catch (IOException | InterruptedException e) {
                    throw new IllegalStateException(e);
                }
            }
        }
    }

    private static void fill(Path cache) throws IOException, InterruptedException {
        // Only jars can be cached, and they must then begin the class path of whoever reads the cache.
        Map<Boolean, String> entries = Stream.of(
                        System.getProperty("java.class.path").split(File.pathSeparator))
                .collect(partitioningBy(entry -> entry.endsWith(".jar"), joining(File.pathSeparator)));
        System.setProperty("java.class.path", entries.get(true) + File.pathSeparator + entries.get(false));
        try (FileChannel turn = FileChannel.open(cache.resolveSibling("lock"), CREATE, WRITE);
                var _ = turn.lock()) {
            if (!Files.exists(cache)) {
                List<String> java = Jvm.command().stream()
                        .takeWhile(word -> !word.equals("-cp"))
                        .map(word -> word.replace(READ, "-XX:AOTCacheOutput="))
                        .toList();
                Path data = Files.createTempDirectory(cache.getParent(), "training");
                Credentials.create(data);
                Map<String, String> environment = Map.of(Credentials.VARIABLE, data.toString());
                Command.start(environment, java, "-XX:TieredStopAtLevel=1", "-cp", entries.get(true), TRAINING, data)
                        .await()
                        .output();
            }
        }
    }
}

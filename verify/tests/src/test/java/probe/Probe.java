package probe;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;

/**
 * How a test watches and steers a program's functions, which may use no file, clock or chance themselves. A program that
 * names this class gets it in its jar, listed in {@code META-INF/knotwork/caches}. Some tests break the promise that a
 * listing makes, on purpose: a random answer shows whether a call ran again.
 */
public final class Probe {
    private Probe() {}

    /** Adds one byte to a file, whose length so counts the marks. */
    public static void mark(String dir, String name) {
        append(dir, name, "x");
    }

    public static void append(String dir, String name, Object text) {
        try {
            Files.writeString(Path.of(dir, name), "" + text, CREATE, APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static void save(String dir, String name, Object text) {
        try {
            Files.writeString(Path.of(dir, name), "" + text);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Lets a function misbehave in its first attempt only. */
    public static boolean isFirst(String dir) {
        return new File(dir, "first").mkdir();
    }

    public static boolean exists(String dir, String name) {
        return new File(dir, name).exists();
    }

    public static long marks(String dir, String name) {
        return new File(dir, name).length();
    }

    /** Returns whether the file was there. */
    public static boolean delete(String dir, String name) {
        return new File(dir, name).delete();
    }

    /** Sleeps until the file exists. */
    public static void await(String dir, String name) {
        try {
            while (!exists(dir, name)) {
                Thread.sleep(20);
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    public static double random() {
        return Math.random();
    }

    public static long randomLong() {
        return new Random().nextLong();
    }

    public static long nanoTime() {
        return System.nanoTime();
    }

    public static long currentTimeMillis() {
        return System.currentTimeMillis();
    }

    public static long pid() {
        return ProcessHandle.current().pid();
    }

    public static boolean isAlive(long pid) {
        return ProcessHandle.of(pid).isPresent();
    }

    public static String threadName() {
        return Thread.currentThread().getName();
    }
}

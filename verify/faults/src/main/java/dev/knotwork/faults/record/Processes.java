package dev.knotwork.faults.record;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells a function where it runs. It is listed in {@code META-INF/knotwork/caches}, as {@link Recorder} is. */
public final class Processes {
    private static final String NAME_OPTION = "\0--name[=\0]([^\0]*)";

    private Processes() {}

    public static long own() {
        return ProcessHandle.current().pid();
    }

    /** Returns 0 if there is none. */
    public static long parent() {
        return ProcessHandle.current().parent().map(ProcessHandle::pid).orElse(0L);
    }

    public static boolean hasEnded(long pid) {
        return ProcessHandle.of(pid).isEmpty();
    }

    /** As {@code knotwork status} shows it. */
    public static String workerName() {
        try {
            Matcher option = Pattern.compile(NAME_OPTION).matcher(Files.readString(Path.of("/proc/self/cmdline")));
            String host = Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
            return option.find() ? option.group(1) : host + "-" + own();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

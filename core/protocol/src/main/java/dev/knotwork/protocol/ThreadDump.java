package dev.knotwork.protocol;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shows what every thread of this process is doing, virtual ones included. */
public final class ThreadDump {
    public static final String FAULT = "This node has met a fault in Knotwork, and is starting again.";
    public static final String FIRST_LINE = "==== All threads of this node";
    public static final String LAST_LINE = "==== End of the threads";

    private static final int MOST_FRAMES = 64;

    private static volatile Supplier<Stream<Thread>> untracked = Stream::empty;

    private ThreadDump() {}

    /** Gives the virtual threads of a JVM that has been told to keep no list of them. */
    public static void include(Supplier<Stream<Thread>> threads) {
        untracked = threads;
    }

    /** Describes a fault of the node's own, and then does as {@link #print}. */
    public static void printFault(Throwable fault) {
        System.err.println(FAULT);
        fault.printStackTrace();
        print();
    }

    /** Writes to standard error. In a process that is stuck, this may never return. */
    public static void print() {
        System.err.println(FIRST_LINE);
        try {
            Path file =
                    Files.createTempDirectory("knotwork-threads").resolve("all").toAbsolutePath();
            try {
                ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                        .dumpThreads(file.toString(), HotSpotDiagnosticMXBean.ThreadDumpFormat.TEXT_PLAIN);
                Files.copy(file, System.err);
            } finally {
                Files.deleteIfExists(file);
                Files.delete(file.getParent());
            }
        } catch (IOException e) {
            System.err.println("The JVM cannot list its threads: " + e);
        }
        untracked
                .get()
                .collect(Collectors.groupingBy(ThreadDump::describe, Collectors.counting()))
                .forEach((stack, count) -> System.err.println(count + " virtual, " + stack));
        System.err.println(LAST_LINE);
    }

    private static String describe(Thread thread) {
        return Stream.of(thread.getStackTrace())
                .limit(MOST_FRAMES)
                .map(frame -> "    at " + frame + "\n")
                .collect(Collectors.joining("", thread.getState() + "\n", ""));
    }
}

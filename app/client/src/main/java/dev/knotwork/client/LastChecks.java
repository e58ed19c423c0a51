package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Makes the checks of {@code close} for the connections that are still open when the program exits. */
public final class LastChecks {
    private static final Set<Runnable> OWED = ConcurrentHashMap.newKeySet();

    static {
        try {
            Runtime.getRuntime().addShutdownHook(new Thread(LastChecks::run, "knotwork-checks"));
        } catch (IllegalStateException _) {
            // The first connection is that of a shutdown hook, which has nothing after it.
        }
    }

    private LastChecks() {}

    public static void owe(Runnable check) {
        OWED.add(check);
    }

    public static void settle(Runnable check) {
        OWED.remove(check);
    }

    /** Only a halt can still change the exit status. */
    private static void run() {
        for (Runnable check : OWED) {
            try {
                check.run();
            } catch (KnotworkException e) {
                if (OWED.contains(check)) {
                    System.out.flush();
                    System.err.println("knotwork: " + e.getMessage());
                    Runtime.getRuntime().halt(1);
                }
            }
        }
    }
}

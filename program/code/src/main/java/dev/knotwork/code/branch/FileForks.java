package dev.knotwork.code.branch;

import dev.knotwork.Fork;
import dev.knotwork.KnotworkException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * A sequence's forks that end in a call which handles files, until they are joined. In plain Java such a call is over
 * before its parent goes on, so the parent takes its result before it touches a file itself.
 */
final class FileForks {
    private final SequencedSet<Fork<?>> unjoined = new LinkedHashSet<>();

    synchronized void add(Fork<?> fork) {
        unjoined.add(fork);
    }

    synchronized boolean isEmpty() {
        return unjoined.isEmpty();
    }

    /** Stands for the program's own {@code join}. */
    @Nullable
    Object join(Fork<?> fork) {
        try {
            return fork.join();
        } finally {
            remove(fork);
        }
    }

    synchronized void remove(Fork<?> fork) {
        unjoined.remove(fork);
    }

    /** @param inFunction whether a failure of Knotwork's ends the parent, or has it start over, wherever it is thrown */
    void joinAll(boolean inFunction) {
        boolean interrupted = false;
        for (Fork<?> fork; (fork = take()) != null; ) {
            try {
                var _ = fork.join();
            } catch (KnotworkException failure) {
                if (inFunction) {
                    throw failure;
                }
                if (Thread.interrupted()) {
                    interrupted = true; // Plain Java has no wait here for an interrupt to end.
                    add(fork);
                }
            } catch (Throwable _) {
                // The program's own join throws it again.
            }
        }
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized @Nullable Fork<?> take() {
        return unjoined.isEmpty() ? null : unjoined.removeFirst();
    }
}

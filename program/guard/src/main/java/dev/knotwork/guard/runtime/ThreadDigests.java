package dev.knotwork.guard.runtime;

import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The digests that a program keeps in static thread-locals. They are not marked, since a digest forgets each use. So one
 * must be empty wherever plain Java's one thread passes from one call to another.
 */
public final class ThreadDigests {
    private static final long STATE = Vm.isPatched() ? Vm.objectFieldOffset(MessageDigest.class, "state") : 0;

    private record Copy(ThreadLocal<?> local, MessageDigest digest) {}

    private final StaticState program;

    @SuppressWarnings("ThreadLocalUsage") // There is one for each program.
    private final ThreadLocal<@Nullable List<Copy>> ofThread = new ThreadLocal<>();

    /** The static field that leads to each thread-local, or none. Finding it takes a search of all static state. */
    private final Map<ThreadLocal<?>, List<String>> fields = Collections.synchronizedMap(new IdentityHashMap<>());

    private volatile boolean hasAny;

    ThreadDigests(StaticState program) {
        this.program = program;
    }

    void starts(ThreadLocal<?> local, MessageDigest digest) {
        List<Copy> copies = ofThread.get();
        if (copies == null) {
            copies = new ArrayList<>();
            ofThread.set(copies);
        }
        copies.removeIf(copy -> copy.local.equals(local));
        copies.add(new Copy(local, digest));
        hasAny = true;
    }

    /** The static fields, such as {@code com.acme.Ids.DIGEST}, whose digests hold input on this thread. */
    public List<String> unfinished() {
        List<Copy> copies = hasAny ? ofThread.get() : null;
        return copies == null
                ? List.of()
                : copies.stream()
                        .filter(copy -> holdsInput(copy.digest))
                        .flatMap(copy -> fields.computeIfAbsent(copy.local, this::fieldOf).stream())
                        .toList();
    }

    private List<String> fieldOf(ThreadLocal<?> local) {
        return program.pathTo(local).stream()
                .limit(1)
                .map(Layout.Slot::fullName)
                .toList();
    }

    /** One that starts with input, such as a salt, is marked after all, and so can only be cloned. */
    static boolean holdsInput(MessageDigest digest) {
        return Vm.getInt(digest, STATE) != 0;
    }
}

package dev.knotwork.code.branch;

import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.Set;

/**
 * The forks of {@code main} that a call's failure of circumstance has cut short. Plain Java could have met it too, so it is kept
 * for the join. If that never comes, nobody would learn that the lambda's change is missing.
 */
public final class UnjoinedForks {
    private static final Set<Throwable> FAILURES =
            Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));

    private UnjoinedForks() {}

    static void add(Throwable failure) {
        FAILURES.add(failure);
    }

    static void joined(Throwable failure) {
        FAILURES.remove(failure);
    }

    /** Why the program may not end as if all were well, if it may not. */
    public static Optional<String> trouble() {
        return Arrays.stream(FAILURES.toArray())
                .findAny()
                .map(failure -> "A fork was never joined, and a call in its lambda failed with " + failure
                        + ". What the program has printed may lack that lambda's work. Join every fork.");
    }
}

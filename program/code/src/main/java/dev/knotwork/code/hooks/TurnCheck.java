package dev.knotwork.code.hooks;

import dev.knotwork.guard.runtime.Effects;
import dev.knotwork.guard.runtime.Initializers;
import dev.knotwork.guard.runtime.Scope;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The checks that are woven in before what a lambda may do only in its turn, and could not be stopped in the middle of. */
public final class TurnCheck {
    /** The classes that each has been seen to use after their initializers. */
    private static final ClassValue<Set<String>> STARTED = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> user) {
            return ConcurrentHashMap.newKeySet();
        }
    };

    /** A worker's initializers depend on nothing that a lambda could change. It is set before any of a program runs. */
    private static boolean runsMain;

    private TurnCheck() {}

    public static void runsMain() {
        runsMain = true;
    }

    /** Comes before a call of native code or of a database. */
    public static void leaving() {
        Effects.before();
    }

    /** Comes before a use of one of the authors' classes that would run its initializer. */
    public static void using(Class<?> user, String used) throws ClassNotFoundException {
        Scope scope = runsMain ? Scope.current() : null;
        if (scope == null
                || scope.kind() != Scope.Kind.TRIAL
                || STARTED.get(user).contains(used)) {
            return;
        }
        if (!Initializers.hasFinished(Class.forName(used, false, user.getClassLoader()))) {
            throw Scope.refuse("its lambda starts the class " + used);
        }
        STARTED.get(user).add(used);
    }
}

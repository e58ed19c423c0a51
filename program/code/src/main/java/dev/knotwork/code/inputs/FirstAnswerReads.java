package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.settings.Bindings;
import dev.knotwork.guard.runtime.Scope;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps a first answer's reads of settings apart from those of its program's other calls. */
public final class FirstAnswerReads {
    private final Machine machine;
    private final Predicate<Symbol> usesCache;

    /** @param keeper the class whose initializer has read it, or empty for another thread */
    private record Kept(String entry, String keeper) {}

    /** What initializers and other threads have read, on which a later first answer may rely. */
    private final Set<Kept> keptEntries = ConcurrentHashMap.newKeySet();

    FirstAnswerReads(Machine machine, Predicate<Symbol> usesCache) {
        this.machine = machine;
        this.usesCache = usesCache;
    }

    void note(String entry) {
        Bindings own = ofThisCall();
        if (isForAnyCall()) {
            keptEntries.add(keptHere(entry));
        } else if (own != null) {
            own.add(entry, !Settings.isOfHost(entry));
        }
    }

    /** Whether this thread would add nothing by noting an entry that the program has read before. */
    boolean isNoted(String entry) {
        Bindings own = ofThisCall();
        return isForAnyCall() ? keptEntries.contains(keptHere(entry)) : own == null || own.isSureOf(entry);
    }

    private @Nullable Bindings ofThisCall() {
        CallInputs inputs = machine.call.acceptsFirstAnswer() ? machine.call.inputs() : null;
        return inputs == null ? null : inputs.bindings;
    }

    private static Kept keptHere(String entry) {
        Class<?> keeper = Scope.initializing();
        return new Kept(entry, keeper == null ? "" : keeper.getName());
    }

    private static boolean isForAnyCall() {
        Scope scope = Scope.current();
        return scope == null || scope.kind() == Scope.Kind.INITIALIZER;
    }

    /**
     * The stamp for the outcome of a first answer's body, if it needs one.
     *
     * @param mayUse whether the function may use the class with a binary name
     * @param hasCaches whether any call may have left what it read where this one found it
     */
    public byte @Nullable [] stampOfBody(Bindings bindings, Predicate<String> mayUse, boolean hasCaches) {
        keptEntries.stream()
                .filter(kept -> kept.keeper.isEmpty() || mayUse.test(kept.keeper))
                .forEach(kept -> bindings.add(kept.entry, false));
        return hasCaches
                ? machine.stamps().ofFirstAnswerAndProgram(bindings)
                : machine.stamps().ofFirstAnswer(bindings);
    }

    /** A first answer is about to get a setting that only the worker has. No other call may come by it. */
    void lendWorkersOwn(Asker asker, String what) {
        var _ = Scope.mayReadOutside();
        boolean mayKeep = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.takeWhile(frame -> !frame.getMethodName().equals("runBody"))
                        .filter(frame -> machine.isOwn(frame.getClassName()))
                        .map(frame -> new Symbol(
                                frame.getClassName().replace('.', '/'), frame.getMethodName(), frame.getDescriptor()))
                        .anyMatch(usesCache));
        if (mayKeep) {
            throw machine.refuse(
                    asker,
                    "reads the worker's " + what,
                    "A method that uses a @Cache field is under way, and could keep that for functions that must not see it."
                            + " Set the same in your process, or use the cache in a method of its own.");
        }
    }
}

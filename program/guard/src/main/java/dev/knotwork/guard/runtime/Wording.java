package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Layout.Author;
import dev.knotwork.guard.runtime.Layout.Slot;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The errors for refused writes. Each names the function, the field and the line, and says what to write. */
final class Wording {
    private static final String WHY =
            ". Calls run in any order and on many machines, so a function may change only what it made. ";

    private static final String SCOPED = ". Which call is the first to use a class differs from worker to worker."
            + " Read the value in a method, and not in a static field's declaration.";

    private Wording() {}

    static String ofStatic(Slot field, Writer writer) {
        return who() + " assigns the static field " + field.fullName() + " at " + writer.place() + WHY
                + (field.owner().author == Author.PROGRAM
                        ? "Use a local variable, a parameter or a result instead, or compute the field in its declaration. "
                        : "Give the setting to the objects that need it instead. ")
                + exception(field);
    }

    static String ofObject(Object target, @Nullable Slot written, Writer writer) {
        StaticState program = writer.program();
        List<Slot> path = program == null ? List.of() : program.pathTo(target);
        String part = part(target, written);
        if (path.isEmpty()) {
            return who() + " changes " + part + " at " + writer.place()
                    + ", which it shares with other calls, as it does the content of a Ref" + WHY
                    + "Change a copy instead.";
        }
        Slot root = path.getFirst();
        if (Marks.state(target) != Marks.SHARED && !writer.isLibrary()) {
            return who() + " changes " + part + " at " + writer.place() + ", which came from the cache in "
                    + root.fullName() + WHY + "Change a copy instead.";
        }
        Slot nearest = written != null && written.owner().author != Author.JDK ? written : path.getLast();
        return who() + " changes the static state in " + root.fullName()
                + (nearest == root ? "" : " (its part " + nearest.fullName() + ")")
                + " at " + writer.place() + WHY
                + "Make the object inside the function, or pass it as a parameter and change a copy. "
                + exception(root.owner().author == Author.PROGRAM ? root : nearest);
    }

    private static String part(Object target, @Nullable Slot written) {
        return written != null && written.owner().author != Author.JDK
                ? written.fullName()
                : "a " + target.getClass().getTypeName();
    }

    static String ofFrozen(Object target, @Nullable Slot written, Writer writer, boolean isMain) {
        return (isMain ? "Your process" : who()) + " changes " + part(target, written) + " at " + writer.place()
                + ", which is in the content of a Ref. That is frozen once the Ref has been passed or received, since other"
                + " Refs may stand for it. Change a copy instead, and make a new Ref of that.";
    }

    /** @param change a static field that has changed, and the place of a write */
    static String ofLateFill(String holder, Map.Entry<String, String> change, Writer writer) {
        return "Your process fills a memoized value in " + holder + " at " + writer.place() + ". A function may have"
                + " filled it on a worker, and your process has since changed " + change.getKey() + " at "
                + change.getValue()
                + ". Pass what changes as an argument, or use the value before you change anything.";
    }

    static String ofBundleValue(Object value, Layout bundle) {
        return who() + " takes a " + value.getClass().getTypeName() + " from the resource bundle "
                + bundle.type.getName()
                + ", where other code may have changed it. Keep it in a static field, or pass it as an argument.";
    }

    static String ofSharedThreads(String use, Writer writer) {
        return who() + " " + use + " that a static field holds, at " + writer.place()
                + ". Each worker has its own, which other calls may have used. Make it inside the function.";
    }

    static String ofScopedRead(Writer writer) {
        return who() + " reads a scoped value that its caller has bound, at " + writer.place() + SCOPED;
    }

    static String ofScopedBinding(String reader, Writer writer) {
        return who() + " binds a scoped value at " + writer.place() + ", which the initializer of " + reader + " reads"
                + SCOPED;
    }

    static String ofCacheStore(List<Slot> path, Writer writer) {
        return who() + " stores a value in " + cache(path) + " at " + writer.place()
                + ", which had another value for the same key. Put all that the value depends on in the key."
                + exception(path);
    }

    static String ofCacheLoader(List<Slot> path, Writer writer, String fault) {
        return who() + " fills " + cache(path) + " at " + writer.place() + ", and " + fault + exception(path);
    }

    static String ofCacheChange(List<Slot> path, Writer writer) {
        return who() + " changes an entry of " + cache(path) + " at " + writer.place() + WHY
                + "Use get(key, loader), or return the value." + exception(path);
    }

    static String ofCacheMiss(Scope scope, List<Slot> path) {
        return scope.label() + " looks for a key in " + cache(path)
                + ", and neither finds it nor stores it. What a cache holds"
                + " depends on the calls that its worker has run. Use get(key, loader), or pass the value as an argument."
                + exception(path);
    }

    static String ofCacheInMain(List<Slot> path, Writer writer) {
        return "Your process looks into " + cache(path) + " at " + writer.place() + ", which lacks what its calls have"
                + " loaded on workers. Use get(key, loader), or have the calls return what you need." + exception(path);
    }

    private static String cache(List<Slot> path) {
        return "the shared cache" + (path.isEmpty() ? "" : " " + path.getFirst().fullName());
    }

    private static String exception(List<Slot> path) {
        return path.isEmpty() ? "" : " " + exception(path.getFirst());
    }

    static String ofKeptInput(Slot field, Writer writer) {
        return who() + " has read an input from the machine, and fills the static field " + field.fullName() + " at "
                + writer.place() + ", where other functions would find it. Return the value instead. "
                + exception(field);
    }

    static String ofKeptInput(Object target, Writer writer) {
        StaticState program = writer.program();
        List<Slot> path = program == null ? List.of() : program.pathTo(target);
        return path.isEmpty() ? ofObject(target, null, writer) : ofKeptInput(path.getFirst(), writer);
    }

    static String ofCacheLook(List<Slot> path, Writer writer) {
        return who() + " looks at the statistics, the size or the entries of " + cache(path) + " at " + writer.place()
                + ". They depend on the calls that its worker has run. Use get(key, loader), or use a plain map for a fixed table."
                + exception(path);
    }

    private static String exception(Slot field) {
        return "If " + field.name() + " is a thread-safe cache that never changes an answer, "
                + (field.owner().author == Author.PROGRAM
                        ? "mark it @Cache."
                        : "add the line " + field.fullName() + " to the program's resource META-INF/knotwork/caches.");
    }

    private static String who() {
        Scope scope = Scope.current();
        return scope == null ? "A thread that a function started" : scope.label();
    }
}

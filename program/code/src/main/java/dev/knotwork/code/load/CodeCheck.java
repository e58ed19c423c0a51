package dev.knotwork.code.load;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.WovenCheck;
import dev.knotwork.code.identity.Cover;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Checkable;
import dev.knotwork.code.statics.Foresight;
import dev.knotwork.guard.runtime.MethodTable;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.TaskOwners;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a call as it enters a method that its function's identity does not cover, since its result would be served
 * again after an edit to that method. So a mistake in the search for a function's reach costs an error, and no answer.
 *
 * <p>Every method begins with this check ({@link EntryCheck}), except in opaque libraries, which count by their digest. In a method that
 * reads static state, it also tells {@link Foresight} when the method runs unforeseen.
 */
public final class CodeCheck implements WovenCheck {

    /** The methods that one identity covers, or that any of several does. */
    static final class Covered {
        /** For code whose result is never saved, such as the lambda of a client. */
        static final Covered EVERYTHING = new Covered(new boolean[0], true, true);

        private final boolean[] byNumber;
        private final boolean libraries;
        private final boolean everything;
        private final @Nullable ReflectionCheck reflection;

        private Covered(boolean[] byNumber, boolean libraries, boolean everything) {
            this(byNumber, libraries, everything, null);
        }

        private Covered(
                boolean[] byNumber, boolean libraries, boolean everything, @Nullable ReflectionCheck reflection) {
            this.reflection = reflection;
            this.byNumber = byNumber;
            this.libraries = libraries;
            this.everything = everything;
        }

        /** A library's methods have negative numbers, so that no table is needed where all of them count. */
        private boolean has(int method) {
            int number = Math.abs(method);
            return (number < byNumber.length && byNumber[number]) || everything || (libraries && method < 0);
        }

        /** See {@link ReflectionCheck#checkKept}. */
        void checkKept(ClassLoader loader, String function) {
            if (reflection != null) {
                reflection.checkKept(loader, function);
            }
        }

        /** The same as a thread looks it up, with the methods that are foreseen. */
        MethodTable toTable(ClassLoader program, Covered foreseen) {
            short[] both = new short[Math.max(byNumber.length, foreseen.byNumber.length)];
            for (int number = 0; number < both.length; number++) {
                both[number] = (short)
                        ((has(number) ? MethodTable.COVERED : 0) | (foreseen.has(number) ? MethodTable.FORESEEN : 0));
            }
            return new MethodTable(
                    program, both, everything ? MethodTable.COVERED : 0, libraries ? MethodTable.COVERED : 0);
        }

        private Covered or(Covered other) {
            boolean[] both = Arrays.copyOf(byNumber, Math.max(byNumber.length, other.byNumber.length));
            for (int number = 0; number < other.byNumber.length; number++) {
                both[number] |= other.byNumber[number];
            }
            return new Covered(both, libraries || other.libraries, everything || other.everything);
        }
    }

    final LibraryReflection libraryReflection;
    final CheckedMethods methods;

    private final Catalog catalog;
    private final Dispatcher dispatcher;

    /**
     * A thread that no function owns, such as one that an initializer started, may run what any function that has begun
     * covers. Until one has begun, no thread works for a call.
     */
    private volatile Covered byAny = Covered.EVERYTHING;

    private volatile boolean begun;

    /** The methods that have run unforeseen. */
    private volatile Covered noted = new Covered(new boolean[0], false, false);

    CodeCheck(Catalog catalog, Dispatcher dispatcher) {
        this.catalog = catalog;
        this.dispatcher = dispatcher;
        this.methods = catalog.analysis(CheckedMethods.class, CheckedMethods::new);
        this.libraryReflection = new LibraryReflection(catalog);
    }

    Covered of(Cover cover) {
        return new Covered(
                cover.byNumber,
                cover.libraries,
                cover.everything,
                cover.declarations == null ? null : new ReflectionCheck(libraryReflection, cover.declarations));
    }

    Covered foreseenFor(Symbol routine) {
        return new Covered(methods.foreseenFor(routine), false, false);
    }

    /** A routine is about to run for the first time. */
    synchronized void beginning(Covered covered) {
        byAny = begun ? byAny.or(covered) : covered;
        begun = true;
    }

    /** Woven code calls this in place of {@link #entering}, in a method that {@link Foresight#needsNote}. */
    public static void reading(Class<?> owner, int method) {
        entering(owner, method);
        ProgramLoader loader = (ProgramLoader) Objects.requireNonNull(owner.getClassLoader());
        CodeCheck check = loader.codeCheck;
        LoadedRoutine routine = (LoadedRoutine) check.dispatcher.running();
        Covered foreseen = routine == null ? null : routine.foreseenIn(check);
        if ((foreseen == null || !foreseen.has(method)) && !check.noted.has(method)) {
            // An initializer counts wherever its class is used, whoever happened to run it.
            Scope scope = Scope.current();
            if (scope == null || scope.kind() != Scope.Kind.INITIALIZER) {
                check.note(Objects.requireNonNull(loader.machine()), method);
            }
        }
    }

    private synchronized void note(Machine machine, int number) {
        Symbol method = methods.numbered(number);
        machine.stamps().noteEvent(Foresight.noteOf(method));
        noted = noted.or(new Covered(methods.tableOf(List.of(method)), false, false));
    }

    /** The program's values are about to copy the first object of this class. */
    void copying(Machine machine, Class<?> type) {
        if (catalog.isOpaque(type.getNestHost().getName().replace('.', '/'))) {
            machine.stamps().noteEvent(Foresight.LIBRARY_OBJECT);
        }
    }

    /** Woven code calls this. */
    public static void entering(Class<?> owner, int method) {
        CodeCheck check = ((ProgramLoader) Objects.requireNonNull(owner.getClassLoader())).codeCheck;
        LoadedRoutine routine = (LoadedRoutine) check.dispatcher.running();
        Covered covered = check.coveredFor(routine);
        if (!(covered == null ? check.byAny : covered).has(method) && canChangeAnswer()) {
            throw Machine.refuseIn(owner.getClassLoader(), check.refusal(routine, method));
        }
    }

    private @Nullable Covered coveredFor(@Nullable LoadedRoutine routine) {
        return routine == null ? (Covered) TaskOwners.current() : routine.coveredIn(this);
    }

    /** By the function that this thread runs, or whose task it runs. */
    @Nullable
    Covered coveredHere() {
        return coveredFor((LoadedRoutine) dispatcher.running());
    }

    void reflecting(Class<?> type, boolean onlyOutline) {
        Covered covered = coveredHere();
        if (!mayShowToLibrary(covered, type)) {
            return;
        }
        ReflectionCheck check = covered == null ? null : covered.reflection;
        if (check != null) {
            check.check(type, onlyOutline);
        }
        libraryReflection.reading(type, onlyOutline);
    }

    void lookedAround(Class<?> type, @Nullable Object found) {
        if (mayShowToLibrary(coveredHere(), type)) {
            libraryReflection.noteStep(type, found);
        }
    }

    void askedForOwner(Class<?> type) {
        if (mayShowToLibrary(coveredHere(), type)) {
            libraryReflection.noteOwner(type);
        }
    }

    /** A client's lambda has no check, but may fill a library's cache. */
    @SuppressWarnings("ReferenceEquality")
    private boolean mayShowToLibrary(@Nullable Covered covered, Class<?> type) {
        return (covered == null ? begun : covered == Covered.EVERYTHING || covered.reflection != null)
                && catalog.isOwn(LibraryReflection.nameOf(type));
    }

    /**
     * What a logger runs changes no answer. Nor does what Knotwork runs for its own ends, such as to copy a value, so
     * this looks for the nearest of its frames and asks whether that one runs a function's code.
     */
    static boolean canChangeAnswer() {
        Scope scope = Scope.current();
        return (scope == null || scope.kind() != Scope.Kind.RUNTIME)
                && StackWalker.getInstance()
                        .walk(frames -> frames.map(StackWalker.StackFrame::getClassName)
                                .dropWhile(CodeCheck.class.getName()::equals)
                                .takeWhile(name -> !name.startsWith("dev.knotwork.worker."))
                                .noneMatch(name -> Checkable.isLogging(name)
                                        || name.startsWith("dev.knotwork.values.")
                                        || name.startsWith("dev.knotwork.code.deadlock.")
                                        || name.startsWith("dev.knotwork.code.statics.")));
    }

    private String refusal(@Nullable Routine routine, int number) {
        Symbol method = methods.numbered(number);
        String type = Symbol.simple(method.owner().replaceAll(".*/", ""));
        return (routine == null ? "A function" : routine.label()) + " runs " + method.label()
                + ", which its code and its parameters' types do not lead to, so an edit to that method would not make"
                + " it run again. If an argument brings a " + type + ", declare that type as a parameter. If a library"
                + " finds it by reflection, write " + type + ".class in the function.";
    }
}

package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Jit.DontInline;
import dev.knotwork.guard.runtime.Layout.Author;
import dev.knotwork.guard.runtime.Layout.Slot;
import java.lang.reflect.Modifier;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides about a write to a marked object or to a static field.
 *
 * <p>The program's own code may not change shared state, unless the field has {@code @Cache} or is a constant that is
 * computed when first read. Libraries could not live by that rule, since nearly all keep caches. So a library may also
 * fill a lazy field, write inside what it calls a cache, and store objects in a thread-safe way when the program has
 * asked it a question and not for a change. It may not count, step a generator, or keep working state in a shared
 * object. Whatever it stores is marked in turn, so the program cannot change a cached value either.
 *
 * <p>Any other write is refused in a function, and recorded in {@code main}. The cheap tests come first: a stack walk
 * takes microseconds, so most objects that have passed one are marked as part of a cache and not asked about again.
 */
final class Rules {
    private static final int FILLS = Store.LAZY | Store.GETTER | Store.CONSTANT;

    private Rules() {}

    @DontInline
    static void field(Object target, @Nullable Object value, long bits, String name, int kind, Class<?> writerClass) {
        if (writerClass.getClassLoader() == null && (kind & Store.GETTER) != 0) {
            return;
        }
        int state = Marks.state(target);
        Author author = Layout.of(writerClass).author;
        boolean inCache = state == Marks.CACHED && author == Author.LIBRARY && (kind & Store.SETTER) == 0;
        if (state == Marks.CACHE_PART || (inCache && ((kind & FILLS) != 0 || Layout.of(writerClass).isCache))) {
            admit(target, value, Marks.CACHED);
            return;
        }
        Slot field = Layout.of(target.getClass()).fieldNamed(name);
        if (field != null && field.isVouched()) {
            return;
        }
        // Libraries reset objects that they never use. For the program this is the first sign of a write that will
        // matter.
        if (author == Author.LIBRARY && state != 0 && field != null && field.holds(target, value, bits)) {
            return;
        }
        if (inCache) {
            // What a getter made on demand may be no cache, but a place for state, such as an element's attributes.
            Writer writer =
                    Initializer.allowsAnything(value) || (field != null && field.isCache()) ? null : Writer.find();
            if (writer != null && writer.isAskedForEffect()) {
                change(target, field, writer);
            } else {
                admit(target, value, Marks.CACHED);
            }
        } else if ((kind & Store.CONSTANT) != 0 || (author != Author.PROGRAM && (kind & Store.GETTER) != 0)) {
            if (state != 0) {
                admit(target, value, author == Author.PROGRAM ? Marks.SHARED : Marks.CACHED);
            } else if (author != Author.JDK && Marks.isMarkable(value, false)) {
                Guard.beforeWrite(target); // Lambdas would share the new object, and it has no mark.
            }
        } else if (state == 0) {
            Guard.beforeWrite(target);
        } else if (author == Author.LIBRARY
                && ((kind & (Store.LAZY | Store.GIVEN)) == Store.LAZY
                        || (field != null && (field.isCache() || notesKind(field, target, value, kind))))) {
            admit(target, value, Marks.CACHED);
        } else {
            judge(target, value, field, author == Author.JDK ? kind & Store.REFERENCE : kind);
        }
    }

    /** A write to an array, or by a route that does not name the field. */
    @DontInline
    static void unnamed(Object target, @Nullable Object value, int kind) {
        int state = Marks.state(target);
        if (state == Marks.CACHE_PART) {
            admit(target, value, Marks.CACHED);
        } else if (Layout.of(target.getClass()).author == Author.KNOTWORK) {
            return; // A Ref notes where it was stored.
        } else if (state != 0) {
            judge(target, value, null, kind);
        } else if (Loan.isLent(target)) {
            Guard.beforeWrite(target);
        }
    }

    private static void judge(Object target, @Nullable Object value, @Nullable Slot field, int kind) {
        if (Initializer.allowsAnything(value)) {
            return;
        }
        Writer writer = Writer.find();
        if (writer.isJdkQuestion()) {
            return;
        }
        boolean isAllowed = Marks.state(target) == Marks.SHARED
                ? ((kind & Store.LAZY) != 0 && writer.isLibrary()) || writer.isFillingCache(kind, isVolatile(field))
                : writer.isLibrary() && !writer.isCommanded();
        isAllowed = isAllowed && !writer.isAskedToStoreIn(target) && !isData(target, value, field, kind, writer);
        isAllowed |= (kind & Store.SETTER) != 0 && writer.isWithinLibrary() && Trust.schedulesWork(target);
        if (isAllowed || writer.isHousekeeping()) {
            Class<?> type = target.getClass();
            if (type.isArray() && type.componentType().isPrimitive()) {
                Marks.exempt(target);
            } else if (Trust.mayHoldSettings(target) && !writer.isInCache()) {
                // A getter has filled it, but a command may yet change it, so later writes are looked at too.
                if (Layout.of(type).author == Author.JDK) {
                    Marks.setState(target, Marks.CACHED);
                }
            } else if (type.isArray()
                    || Layout.of(type).author == Author.JDK
                    || (Marks.state(target) == Marks.CACHED && field == null)) {
                Marks.setState(target, Marks.CACHE_PART);
            }
            admit(target, value, Marks.CACHED);
            return;
        }
        change(target, field, writer);
    }

    /**
     * Whether a write that has the shape of filling a cache is a change to data after all. No cache replaces an entry
     * that an initializer made. And an object that the program keeps, such as a document or a portfolio, is trusted less
     * than the library's own: it may not keep what one caller gave it, or take entries from a command, however deep.
     */
    private static boolean isData(
            Object target, @Nullable Object value, @Nullable Slot field, int kind, Writer writer) {
        if (Marks.state(target) != Marks.SHARED || writer.isInCache()) {
            return false;
        }
        if (target instanceof Map.Entry<?, ?> entry && field != null && field.owner().author == Author.JDK) {
            Object old = field.valueIn(target);
            if (old != null && old != value && old == entry.getValue()) {
                return true;
            }
        }
        boolean isSuspect = (kind & Store.LAZY) != 0
                ? (kind & Store.GIVEN) != 0 && writer.isNearArguments()
                : writer.isAskedForChange(kind, isVolatile(field));
        StaticState program = isSuspect ? writer.program() : null;
        return program != null && !program.belongsToLibrary(target);
    }

    private static void change(Object target, @Nullable Slot field, Writer writer) {
        StaticState program = writer.program();
        if (program != null && program.isMainWriting()) {
            Guard.beforeWrite(null);
            program.recordChanged(target, writer.place());
        } else if (!isRuntime()) {
            throw refuse(program, Wording.ofObject(target, field, writer));
        }
    }

    /** @param writerClass null if the write comes through reflection or a handle */
    static void staticField(@Nullable Slot field, @Nullable Object value, int kind, @Nullable Class<?> writerClass) {
        StaticState program = field == null ? null : field.owner().program;
        if (field == null || program == null || field.isVouched() || Initializer.isRunning(field.owner().type)) {
            return;
        }
        if ((kind & Store.CONSTANT) != 0) {
            Scope scope = Scope.current();
            if (scope != null && scope.hasReadOutside && field.owner().author == Author.PROGRAM) {
                throw refuse(program, Wording.ofKeptInput(field, Writer.find()));
            }
            checkNotKeepingInput(program, field);
            program.register(field.owner());
            Marks.markAll(value, field.owner().author == Author.PROGRAM ? Marks.SHARED : Marks.CACHED);
            return;
        }
        boolean isMain = program.isMainWriting();
        if (isMain && program.isAssigned(field)) {
            Guard.beforeWrite(null);
            return;
        }
        boolean isLibrarys = field.owner().author == Author.LIBRARY
                && (writerClass == null || Layout.of(writerClass).author == Author.LIBRARY);
        if (isLibrarys && Initializer.allowsAnything(value)) {
            return;
        }
        Writer writer = isLibrarys && (field.isCache() || field.owner().isCache) && (kind & Store.SETTER) == 0
                ? null
                : Writer.find();
        boolean fills = (kind & Store.LAZY) != 0
                || ((kind & Store.SETTER) == 0 && value != null && field.valueIn(field.owner().type) == null);
        if (writer == null
                || writer.isHousekeeping()
                || (isLibrarys
                        && ((fills && !writer.isCommanded())
                                || writer.isFillingCache(
                                        kind | (field.isReference() ? Store.REFERENCE : 0), isVolatile(field))))) {
            checkNotKeepingInput(program, field);
            program.register(field.owner());
            Marks.markAll(value, Marks.CACHED);
        } else if (isMain) {
            Guard.beforeWrite(null);
            program.recordAssigned(field, writer.place());
        } else if (!isRuntime()) {
            throw refuse(program, Wording.ofStatic(field, writer));
        }
    }

    /** A library's cache is trusted to keep its entries straight, but the program chooses the keys and the values. */
    @DontInline
    static void cacheStore(Object cache, int kind, Class<?> caller) {
        Layout user = Layout.of(caller);
        StaticState program = user.program;
        if (program == null || user.author != Author.PROGRAM || Marks.state(cache) != Marks.CACHED) {
            return;
        }
        if (program.isMainWriting()) {
            Guard.beforeWrite(null);
            program.recordChanged(cache, Writer.find().place());
        } else if ((kind & Store.LAZY) == 0) {
            throw refuse(program, Wording.ofCacheStore(program.pathTo(cache), Writer.find()));
        }
    }

    /** A thread's own copy outlives the call in plain Java, so for the program it is static state like any other. */
    static void threadLocalStarts(ThreadLocal<?> local, Object value) {
        if (Trust.isScratch(value) || !Marks.isMarkable(value, true)) {
            return;
        }
        Writer writer = Writer.find();
        StaticState program = writer.program();
        if (writer.isLibrary()) {
            Marks.setState(local, Marks.CACHE_PART);
        } else if (program != null) {
            program.recordThreadCopy(local, value);
            Marks.markAll(value, Marks.SHARED);
        }
    }

    /** A cache's size and order depend on which calls this worker has run. */
    @DontInline
    static void cacheLook(Object cache, Class<?> caller) {
        Layout user = Layout.of(caller);
        StaticState program = user.program;
        if (program != null
                && user.author == Author.PROGRAM
                && Layout.of(cache.getClass()).isCache
                && !program.isMainWriting()) {
            throw refuse(program, Wording.ofCacheLook(program.pathTo(cache), Writer.find()));
        }
    }

    private static void checkNotKeepingInput(StaticState program, Slot field) {
        Writer keeper = keeperOfInput();
        if (keeper != null) {
            throw refuse(program, Wording.ofKeptInput(field, keeper));
        }
    }

    /** The writer, if it is a library that has read an input for a declared function and now keeps something. */
    private static @Nullable Writer keeperOfInput() {
        Scope scope = Scope.current();
        if (scope == null || scope.readers == null) {
            return null;
        }
        Writer writer = Writer.find();
        return writer.isStoringFor(scope.readers) ? writer : null;
    }

    private static Refusal refuse(@Nullable StaticState program, String message) {
        Refusal refusal = Scope.refuse(message);
        if (program != null && Scope.current() == null) {
            program.lastStray = refusal;
        }
        return refusal;
    }

    private static void admit(Object target, @Nullable Object value, int state) {
        Writer keeper = value == null ? null : keeperOfInput();
        if (keeper != null) {
            throw refuse(keeper.program(), Wording.ofKeptInput(target, keeper));
        }
        if (value != null && Marks.isMarkable(value, true) && !Initializer.allowsAnything(value)) {
            Marks.markAll(value, state);
        }
    }

    /** Filling an empty field with a constant of an enum. A different constant later on is refused. */
    private static boolean notesKind(Slot field, Object target, @Nullable Object value, int kind) {
        return value instanceof Enum && (kind & Store.SETTER) == 0 && field.valueIn(target) == null;
    }

    private static boolean isVolatile(@Nullable Slot field) {
        return field != null && Modifier.isVolatile(field.modifiers());
    }

    private static boolean isRuntime() {
        Scope scope = Scope.current();
        return scope != null && scope.kind() == Scope.Kind.RUNTIME;
    }
}

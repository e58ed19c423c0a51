package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Jit.DontInline;
import dev.knotwork.guard.runtime.Layout.Author;
import dev.knotwork.guard.runtime.Layout.Slot;
import java.security.MessageDigest;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Decides about a write to a marked object or to a static field.
 *
 * <p>Nobody may change shared state, unless the program vouches for the field, {@link Trust} lists it, or it is a
 * constant that is computed when first read. Whatever is stored in the last two is marked in turn, so a cached value
 * cannot be changed either. Any other write is refused in a function, and recorded in {@code main}.
 *
 * <p>The cheap tests come first. A stack walk takes microseconds, so an array or a container of the JDK that a cache has
 * been seen to write to is not asked about again.
 */
final class Rules {
    private Rules() {}

    @DontInline
    static void field(Object target, @Nullable Object value, long bits, String name, int kind, Class<?> writerClass) {
        int state = Marks.state(target);
        Layout writer = Layout.of(writerClass);
        Layout layout = Layout.of(target.getClass());
        if (state == Marks.CACHE_PART || (state == Marks.CACHED && layout.isKeptBy(writer) && !isSetting(writer))) {
            admit(target, value, Marks.CACHED, layout.cachesOf);
            return;
        }
        Slot field = layout.fieldNamed(name);
        if (Marks.isUnseeded(target) || (field != null && field.isVouched())) {
            return;
        }
        // Libraries reset objects that they never use. For the program this is the first sign of a write that will
        // matter.
        if (writer.author == Author.LIBRARY && state != 0 && field != null && field.holds(target, value, bits)) {
            return;
        }
        // A second filling of a lazy field gives an equal value, so another constant of an enum is a change.
        boolean isListed = field != null
                && isListed(field, writer)
                && !(value instanceof Enum && !field.isCache() && field.valueIn(target) != null);
        if (isListed && writer.author == Author.JDK) {
            return;
        }
        boolean isCache = isListed && field != null && field.isCache();
        boolean fills = isListed || (kind & Store.CONSTANT) != 0;
        if (state == 0) {
            Guard.beforeWrite(target); // Even a lazy field may be filled from what an earlier item is about to change.
        } else if (fills) {
            stopIfFallback(kind);
            if (isCache) {
                LateFills.beforeStore(target);
            }
            if ((kind & Store.CONSTANT) != 0 && writer.author != Author.JDK) {
                ClassStarts.beforeFilling(name);
            }
            admit(target, value, isCache ? Marks.CACHED : Marks.SHARED, field == null ? null : field.owner().cachesOf);
        } else {
            judge(target, value, field);
        }
    }

    /** A write to an array, or by a route that does not name the field. */
    @DontInline
    static void unnamed(Object target, @Nullable Object value) {
        int state = Marks.state(target);
        if (state == Marks.CACHE_PART) {
            admit(target, value, Marks.CACHED, null);
        } else if (Marks.isUnseeded(target) || Layout.of(target.getClass()).author == Author.KNOTWORK) {
            return; // A Ref notes where it was stored.
        } else if (state != 0) {
            judge(target, value, null);
        } else if (Loan.isLent(target)) {
            Guard.beforeWrite(target);
        }
    }

    /** A change to an object that the JDK may otherwise write to, such as a seed for a generator that anybody may step. */
    static void setting(Object target) {
        if (Marks.state(target) != 0) {
            change(target, null, Writer.find());
        } else if (Loan.isLent(target)) {
            Guard.beforeWrite(target);
        }
    }

    private static void judge(Object target, @Nullable Object value, @Nullable Slot field) {
        Writer writer = Writer.find();
        if (writer.isQuestion() || (Permits.areCounted() && writer.isUsingPermits()) || writer.isJdksOwnWork(target)) {
            if (target instanceof Future) {
                admit(target, value, Marks.state(target), null); // Its result is as shared as it is.
            }
            return;
        }
        Layout keeper = Marks.state(target) > Marks.SHARED ? writer.keeper() : null;
        Layout layout = Layout.of(target.getClass());
        boolean isPlain = layout.author == Author.JDK || layout.type.isArray();
        if (keeper == null || !(isPlain || layout.isKeptBy(keeper))) {
            change(target, field, writer);
            return;
        }
        if (!keeper.hasSetter) {
            Marks.setState(target, Marks.CACHE_PART);
        }
        admit(target, value, Marks.CACHED, keeper.cachesOf);
    }

    private static void change(Object target, @Nullable Slot field, Writer writer) {
        StaticState program = writer.program();
        if (Marks.isFrozen(target)) {
            Frozen.beforeWrite(target, field, writer);
        } else if (program != null && program.isMainWriting()) {
            Guard.beforeWrite(null);
            program.recordChanged(target, writer.place());
        } else if (!Scope.isRuntime()) {
            Slot blamed = program == null ? null : program.fieldBehind(target, field);
            if (program == null || blamed == null || !program.survey.lets(blamed, writer)) {
                throw refuse(program, Wording.ofObject(target, field, writer), blamed);
            }
            if (!blamed.equals(field)) {
                Marks.setState(target, 0); // Each further write would cost another search.
            }
        }
    }

    /** @param writerClass null if the write comes through reflection or a handle */
    static void staticField(@Nullable Slot field, @Nullable Object value, int kind, @Nullable Class<?> writerClass) {
        StaticState program = field == null ? null : field.owner().program;
        if (field == null || program == null || field.isVouched() || Initializer.isRunning(field.owner().type)) {
            return;
        }
        boolean isMain = program.isMainWriting();
        if (isMain && program.isAssigned(field)) {
            Guard.beforeWrite(null);
        } else if ((kind & Store.CONSTANT) != 0 || (writerClass != null && isListed(field, Layout.of(writerClass)))) {
            Scope scope = Scope.current();
            Writer keeper = scope != null && scope.hasReadOutside && field.owner().author == Author.PROGRAM
                    ? Writer.find()
                    : keeperOfInput();
            if (keeper != null) {
                throw refuse(program, Wording.ofKeptInput(field, keeper), null);
            }
            stopIfFallback(kind);
            if ((kind & Store.CONSTANT) != 0) {
                ClassStarts.beforeFilling(field.fullName());
            }
            CacheWrites.before();
            Fallback.beforeCacheWrite(value);
            program.register(field.owner());
            mark(value, field.isCache() ? Marks.CACHED : Marks.SHARED, field.owner().cachesOf);
        } else if (isMain) {
            Guard.beforeWrite(null);
            program.recordAssigned(field, Writer.find().place());
        } else if (!Scope.isRuntime()) {
            Writer writer = Writer.find();
            if (!program.survey.lets(field, writer)) {
                throw refuse(program, Wording.ofStatic(field, writer), field);
            }
        }
    }

    /** What a lazy getter computes after it has been refused may be what it does in place of that. */
    private static void stopIfFallback(int kind) {
        Scope scope = (kind & Store.CONSTANT) == 0 ? null : Scope.current();
        Refusal earlier = scope == null || scope.kind() != Scope.Kind.TRIAL ? null : scope.refusal();
        if (earlier != null) {
            throw earlier;
        }
    }

    private static boolean isListed(Slot field, Layout writer) {
        return (field.isLazy() || field.isCache()) && writer.author == field.owner().author && !isSetting(writer);
    }

    private static boolean isSetting(Layout writer) {
        return writer.hasSetter && Writer.find().isInSetter();
    }

    /** A cache's size and order depend on which calls this worker has run. */
    @DontInline
    static void cacheLook(Object cache) {
        Layout layout = Layout.of(cache.getClass());
        StaticState program = layout.program;
        if (program == null || Scope.isRuntime()) {
            return;
        }
        if (program.isMainWriting()) {
            SharedCaches.lookInMain(cache, program);
        } else {
            Writer writer = Writer.find();
            if (writer.isLookingInto(layout)) {
                throw refuse(program, Wording.ofCacheLook(program.pathTo(cache), writer), null);
            }
        }
    }

    @DontInline
    static void classValue(ClassValue<?> holder, Object value) {
        if (!Marks.isMarkable(value, true)) {
            return;
        }
        StaticState program = Layout.of(holder.getClass()).program;
        if (Marks.state(holder) == 0) {
            Guard.beforeWrite(holder); // A loan does not reach the value, which the reader may go on to change.
        } else if (program != null) {
            program.recordKeptElsewhere(holder, value);
            mark(value, Marks.state(holder), Layout.of(holder.getClass()).cachesOf);
        }
    }

    static void bundleValue(Object value, Layout bundle) {
        StaticState program = bundle.program;
        if (program != null
                && program.place == StaticState.Place.WORKER
                && bundle.author == Author.PROGRAM
                && Marks.isMarkable(value, true)
                && !(Scope.current() instanceof Initializer)) {
            throw refuse(program, Wording.ofBundleValue(value, bundle), null);
        }
    }

    /** A thread's own copy outlives the call in plain Java, so it is static state like any other. */
    static void threadLocalStarts(ThreadLocal<?> local, Object value) {
        StaticState program = Marks.isMarkable(value, true) ? Writer.find().program() : null;
        if (program != null && value instanceof MessageDigest digest && !ThreadDigests.holdsInput(digest)) {
            program.digests.starts(local, digest);
        } else if (program != null) {
            program.recordKeptElsewhere(local, value);
            Marks.markAll(value, Marks.SHARED, null);
        }
    }

    /** The writer, if it is a method that has read an input for a declared function and now keeps something. */
    private static @Nullable Writer keeperOfInput() {
        Scope scope = Scope.current();
        if (scope == null || scope.readers == null) {
            return null;
        }
        Writer writer = Writer.find();
        return writer.isStoringFor(scope.readers) ? writer : null;
    }

    /** @param blamed the field that the program would have to vouch for */
    static Refusal refuse(@Nullable StaticState program, String message, @Nullable Slot blamed) {
        Refusal refusal = Scope.refuse(message);
        refusal.isLibrarys = blamed != null && blamed.owner().author == Author.LIBRARY;
        if (program != null && Scope.current() == null) {
            program.lastStray = refusal;
        }
        return refusal;
    }

    private static void admit(Object target, @Nullable Object value, int state, @Nullable String library) {
        CacheWrites.before();
        Fallback.beforeCacheWrite(value);
        Writer keeper = value == null ? null : keeperOfInput();
        if (keeper != null) {
            throw refuse(keeper.program(), Wording.ofKeptInput(target, keeper), null);
        }
        mark(value, state, library);
    }

    private static void mark(@Nullable Object value, int state, @Nullable String library) {
        SharedThreads.noteShared(value);
        if (value != null && Marks.isMarkable(value, true) && !Initializer.marksLater(value, state, library)) {
            Marks.markAll(value, state, library);
        }
    }
}

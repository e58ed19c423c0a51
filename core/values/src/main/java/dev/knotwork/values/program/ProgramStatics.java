package dev.knotwork.values.program;

import dev.knotwork.values.Key;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the encoding must know of the state that a program's calls share, and of the write barrier around it. */
public interface ProgramStatics {
    /** For code that runs under no barrier. */
    ProgramStatics NONE = new ProgramStatics() {};

    /** The name of the getter that the barrier lets fill this field, with one store of the finished value, or null. */
    default @Nullable String fillerOf(Field field) {
        return null;
    }

    /** Whether only functions and initializers run here, so that the barrier refuses every change to static state. */
    default boolean isWorker() {
        return false;
    }

    /** @param hasMemos whether it leaves out what a memoized supplier or a library's cache holds */
    record Print(Key digest, boolean hasMemos) {}

    /** A digest of any object that is the same in every process, or null if it cannot be told from another. */
    default @Nullable Print fingerprintOf(Object object) {
        return null;
    }

    /** Whether it is a library's supplier that keeps its value, which one JVM may have filled and another not. */
    default boolean isMemo(Object object) {
        return false;
    }

    /** Whether it is such a supplier, and has no value yet. */
    default boolean isUnreadMemo(Object object) {
        return false;
    }

    /** Whether it is a library's cache. */
    default boolean isCache(Object object) {
        return false;
    }

    /** Whether the barrier watches it. */
    default boolean isShared(Object object) {
        return false;
    }

    /** Tells that an outcome or a content is being given a declared cache with all that it holds, since that cannot be emptied. */
    default void copyingFilledCache() {}

    /** Whether such a cache would go into a first answer, and may hold what other calls have cached. */
    default boolean mustEmptyCaches() {
        return false;
    }

    /** Has the barrier, if there is one, refuse every later change to a part of a {@code Ref}'s content. */
    default void freeze(@Nullable Object content) {}

    /** A digest of all the code that can have made what a static field holds. */
    default Key makerOf(Field field) {
        return new Key(0, 0);
    }

    /** The same for a first answer's key, by the rules of its function's identity, which no release changes. */
    default Key lastingMakerOf(Field field, Method firstAnswer) {
        return new Key(0, 0);
    }

    /** Where {@code main} has changed what a static field leads to, or null if it is not known to have. */
    default @Nullable String changeTo(Field field) {
        return null;
    }

    /** Tells that a call may get a constant with memos from this static field, and may fill them. */
    default void passingMemosOf(Field constant) {}

    /** Whether {@code main} has changed static state that one of its calls can read. */
    default boolean hasChanges() {
        return false;
    }

    /** Where {@code main} has changed static state that its calls have read, and from which they may have filled a lazy field. */
    default @Nullable String changeBehind(Object owner, Method getter, boolean wasPassed) {
        return null;
    }

    /** Whether a client's own code may call a method outside the lambdas that it sends. */
    default boolean isCalledByClient(Method method) {
        return false;
    }

    /** Those of a function's static fields that may lead to a lazy field whose getter both it and a client's own code call. */
    default Set<StaticField> lazilySharedBy(Method function) {
        return Set.of();
    }

    /** Where no barrier can tell of a change: which of a constant's memoized suppliers and entries of caches count, and their values. Or else empty. */
    default String memoizedIn(Object constant) {
        return "";
    }

    /** Whether this process's constant gives the same from those suppliers. It fills them. */
    default boolean hasMemoized(Object constant, String sent) {
        return true;
    }

    /** Whether this is a client whose own code may go through a {@code Set.of} or a {@code Map.of}, in its JVM's order. */
    default boolean seesDrawnOrders() {
        return false;
    }

    /** Whether initializing one class may use another. */
    default boolean initializerUses(String user, String used) {
        return false;
    }

    /** The static fields that a function's own code and its callees' can read. */
    default Set<StaticField> readBy(Method function) {
        return Set.of();
    }

    /** Whether it can call another function that accepts its first answer. */
    default boolean leadsToFirstAnswer(Method function) {
        return true;
    }

    /** Whether it may run this method, if only by reflection or through a large library. */
    default boolean mayCall(Method function, Method callee) {
        return true;
    }

    /** Whether it can throw an exception whose fields hold objects other than strings. */
    default boolean mayThrowParts(Method function) {
        return true;
    }

    /** Stands for the body or the lambda that this thread is running, or else for the thread. */
    default Object reader() {
        return Thread.currentThread();
    }

    /**
     * Whether the code on this thread that has called a function is proved only to read its result.
     *
     * @param parts the internal names of the classes of the result's objects that can change, or that lead to one that can
     */
    default boolean callerOnlyReads(Method function, Set<String> parts) {
        return false;
    }

    /** The same for a function and one of its arguments, of which the object of an instance method is the first. */
    default boolean onlyReads(Method function, int argument, Set<String> parts) {
        return false;
    }
}

package dev.knotwork.values.program;

import dev.knotwork.values.fields.Findings;
import dev.knotwork.values.raw.FieldAccess;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the encoding must know of a program that reflection cannot tell. It is the same in every process. */
public interface ProgramClasses {
    /** For code that has no libraries, and whose constants need no identity. */
    ProgramClasses NONE = new ProgramClasses() {};

    /** An earlier release's identities hold the list of caches. Up to this length, every shorter list is tried. */
    int MOST_ENTRIES_COMBINED = 6;

    /** A static field, whose class need not have been loaded. */
    record StaticField(String owner, String name) {}

    /** Whether someone other than the program's authors wrote this class. */
    default boolean isLibrary(Class<?> type) {
        return false;
    }

    default Findings findings() {
        return Findings.NOT_KEPT;
    }

    /** Tells of a class before any object of it is copied, or made by its code. */
    default void copying(Class<?> type) {}

    /** The final fields of a class that other code may see before its constructor has set them. */
    default List<Field> lateFields(Class<?> type) {
        return List.of();
    }

    /** Whether the program vouches for a field that it cannot mark, such as {@code org.other.Curve.memo}. */
    default boolean isListedAsCache(String field) {
        return false;
    }

    /** Those fields, in the list's order. */
    default List<String> listedCaches() {
        return List.of();
    }

    /** The program with each of these fields taken off its list of caches, or put on it. */
    default ProgramClasses relisting(Set<String> fields) {
        return this;
    }

    /** Whether a well-known library's field is listed as one that is filled again on first use if it is null or zero. */
    default boolean isRefilled(String field) {
        return false;
    }

    /** Whether what a well-known library's field holds is listed as no part of any answer. */
    default boolean isHarmless(String field) {
        return false;
    }

    /** Whether any code that the program can run calls a method with this name. The first answer may take a second. */
    default boolean isCalled(String method) {
        return true;
    }

    /** Whether the authors' code that functions can run calls a method with this name. */
    default boolean isCalledByFunctions(String method) {
        return true;
    }

    /** The internal names of the other classes that name this one, among the authors' and in its own package. */
    default List<String> usersOf(Class<?> type) {
        return List.of();
    }

    /** Whether some code may read this field of this class by a way that has no check, such as a method handle. */
    default boolean readsUnchecked(Class<?> type, Field field) {
        return false;
    }

    /** Whether the program tells equal objects of this class apart. Of strings, it is kept only which are interned. */
    default boolean isComparedByIdentity(Class<?> type) {
        return false;
    }

    /** Whether one of the authors' static fields is declared to lead to a {@code Ref}, which many results may rightly share. */
    default boolean hasStaticRefs() {
        return false;
    }

    /** Whether any of the authors' functions accepts its first answer. */
    default boolean hasFirstAnswers() {
        return false;
    }

    /** Whether one of those may be passed one mutable object in two places, which its key would show. */
    default boolean firstAnswersShowSharing() {
        return false;
    }

    /** Whether any of the program's code may ask for a parallel stream. */
    default boolean usesParallelStreams() {
        return false;
    }

    /** Whether any of the authors' functions accepts its first answer, on a cluster that holds an earlier release's results. */
    default boolean mayHaveOldAnswers() {
        return false;
    }

    /** The libraries' static final fields that are declared as one of these types, in one of their packages. */
    default List<StaticField> libraryConstants(Set<Class<?>> types) {
        return List.of();
    }

    /** Their other static final fields in those packages that could lead to one of these types, which include the JDK's. */
    default List<StaticField> libraryHolders(Set<Class<?>> types) {
        return List.of();
    }

    /** A quicker way than reflection to reach fields, if this JVM has one. */
    default @Nullable FieldAccess fieldAccess() {
        return null;
    }

    /** The authors' static fields that a function may read. */
    default List<StaticField> ownConstants() {
        return List.of();
    }

    /** Those, the libraries' fields that the same code names, and the constants of the authors' enums. */
    default List<StaticField> staticRoots() {
        return ownConstants();
    }
}

package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import org.jspecify.annotations.Nullable;

/** Where a value in a method can have come from. */
public sealed interface Origin {
    /** Some state that outlives the method, and the instance field that was last followed from its root, if any. */
    record Part(Root root, @Nullable Symbol via) implements Origin {}

    /** A new object or lambda that may keep some state, and the field in which it does, if that is known. */
    record Holder(Root root, @Nullable Symbol in) implements Origin {}

    /** A new container of some state's elements, or the entries of such a map. See {@link Copies}. */
    record Copy(Part of, boolean entries) implements Origin {}

    /** A new array of objects. Its initializer may put some state in it. */
    record Literal() implements Origin {}

    /** A lambda that returns this state, or this part of what it is given. */
    record Giver(Part part) implements Origin {}

    /** A collector that puts a stream's elements straight into one collection. */
    record Gatherer() implements Origin {}

    /** A string constant, which may name a system property. */
    record Text(String text) implements Origin {}

    /** A lambda that makes this change in what it is given. */
    record Changer(Effects.Write write) implements Origin {}

    sealed interface Root permits Parameter, Field, Property, Variable, Setting, Local, Content {}

    /** A method's receiver is its parameter 0. */
    record Parameter(int index) implements Root {}

    /** What an instruction of the method itself made or was given. Only a {@link Trace} has these. */
    record Local(int at) implements Root {}

    /** The content of any {@code Ref}. */
    record Content() implements Root {}

    /** A static field, or a field of an enum's constants. */
    record Field(Symbol field) implements Root {}

    /** A system property; null if its name is computed. */
    record Property(@Nullable String name) implements Root {}

    /** An environment variable; null if its name is computed. */
    record Variable(@Nullable String name) implements Root {}
}

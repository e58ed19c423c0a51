package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import java.util.Comparator;

/**
 * One thing that an identity covers. An identity is the digest of a sorted map from these to their digests, so the
 * difference between two such maps says why a function runs again.
 *
 * @param subject a class, method or field as class files name it, or empty
 */
public record Part(Kind kind, String subject) implements Comparable<Part> {
    /** In the order in which they best explain a change. */
    public enum Kind {
        METHOD,
        FIELD,
        /** A class's flags and supertypes. */
        HEADER,
        /** What the encoding of a class's objects depends on. */
        SHAPE,
        /** All of a class, but for its debug information. */
        WHOLE,
        /** Every byte of every class. */
        BYTES,
        RESOURCES,
        LIBRARIES,
        CODECS,
        /** The salts, and the fields that are vouched for. */
        SETTINGS,
        /** The annotations and constants of a class beside one that a library can get at. */
        OUTLINE,
        /** A {@code @Cache} on a field, or an {@code acceptFirstAnswer} on a function that is called. */
        PROMISE,
        /** The list of providers that the JDK may load. */
        PROVIDERS,
        /** The identity of a function that accepts its first answer, in that of a caller. */
        FIRST_ANSWER,
        /** The vendor and full version of the JDK. A first answer does not cover it. */
        JDK,
        /** That results say where a parallel stream cuts their containers. */
        PARALLEL_STREAMS,
        /** The classes with {@code equals} whose objects keep their identity. */
        COMPARED
    }

    private static final Comparator<Part> ORDER =
            Comparator.comparing(Part::kind).thenComparing(Part::subject);

    public static Part of(Kind kind) {
        return new Part(kind, "");
    }

    public static Part method(Symbol method) {
        return new Part(Kind.METHOD, method.toString());
    }

    public static Part whole(String className) {
        return new Part(Kind.WHOLE, className);
    }

    @Override
    public int compareTo(Part other) {
        return ORDER.compare(this, other);
    }
}

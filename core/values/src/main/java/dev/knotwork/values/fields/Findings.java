package dev.knotwork.values.fields;

import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/** What searches of class files have found, which may be kept for a machine's later processes. */
public interface Findings {
    /** Searches every time. */
    Findings NOT_KEPT = (type, _, _, search) -> search.apply(ClassFiles.seenFrom(type));

    /** Which classes a search may read. */
    enum Reads {
        /** The class, and whatever that leads to. */
        CALLEES,
        /** Also those that lead to it. */
        CALLERS
    }

    /** @param question names the search, and all that it depends on beside the class files that it is given */
    List<String> about(Class<?> type, String question, Reads reads, Function<ClassFiles, List<String>> search);

    default boolean holds(Class<?> type, String question, Predicate<ClassFiles> test) {
        return !about(type, question, Reads.CALLEES, files -> test.test(files) ? List.of("") : List.of())
                .isEmpty();
    }
}

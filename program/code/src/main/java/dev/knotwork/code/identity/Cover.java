package dev.knotwork.code.identity;

import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.reach.Part;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What is kept of a {@link Coverage}, to check that its function runs and reads nothing else. */
public final class Cover {
    /** The classes that an identity covers whole, and in outline. */
    public record Declarations(Set<String> whole, Set<String> outlined) {}

    public final boolean[] byNumber;
    public final boolean libraries;
    public final boolean everything;

    /** Null if the function calls no library that may use reflection. */
    public final @Nullable Declarations declarations;

    public Cover(boolean[] byNumber, Coverage coverage) {
        this.byNumber = byNumber;
        libraries = coverage.parts.containsKey(Part.of(Part.Kind.LIBRARIES));
        everything = coverage.reach.doubt().compareTo(IdentityScope.CODE) >= 0;
        declarations = coverage.reach.callsLibraries()
                ? new Declarations(subjects(coverage, Part.Kind.WHOLE), subjects(coverage, Part.Kind.OUTLINE))
                : null;
    }

    private static Set<String> subjects(Coverage coverage, Part.Kind kind) {
        return coverage.parts.keySet().stream()
                .filter(part -> part.kind() == kind)
                .map(Part::subject)
                .collect(Collectors.toUnmodifiableSet());
    }
}

package dev.knotwork.client;

import java.util.List;
import java.util.regex.Pattern;

/** The options that a child JVM finds in its environment. */
public final class InheritedOptions {
    public static final List<String> VARIABLES =
            List.of("KNOTWORK_JAVA_OPTS", "JDK_JAVA_OPTIONS", "JAVA_TOOL_OPTIONS", "_JAVA_OPTIONS");

    private static final Pattern OTHER_COLLECTOR = Pattern.compile("-XX:\\+Use(G1|Serial|Z|Shenandoah)GC");

    private InheritedOptions() {}

    /** What must follow {@code common.args}, since a JVM refuses two collectors. */
    public static List<String> overrides() {
        boolean choosesCollector = VARIABLES.stream()
                .map(name -> System.getenv().getOrDefault(name, ""))
                .anyMatch(OTHER_COLLECTOR.asPredicate());
        return choosesCollector ? List.of("-XX:-UseParallelGC") : List.of();
    }
}

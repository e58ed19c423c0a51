package dev.knotwork.code.settings;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What an update of the JDK can change in an {@link Environment}. A first answer must outlast that. */
final class JdkUpdates {
    /** That of the zone rules with which JDK 25 came out. */
    private static final int FIRST_YEAR = 2025;

    /** An edition is named by its year and a letter, and a year has a handful. */
    private static final char LAST_LETTER = 'j';

    private JdkUpdates() {}

    static List<String> entries() {
        return Stream.of(
                        Stream.of(
                                Environment.ZONE_RULES,
                                Environment.PROVIDERS,
                                Environment.PROPERTY + "sun.boot.library.path"),
                        Stream.of("JAVA_HOME", "PATH").map(name -> Environment.VARIABLE + name),
                        Stream.of(MathFunction.values()).map(MathFunction::entry),
                        Stream.of(
                                        "home",
                                        "version",
                                        "version.date",
                                        "runtime.version",
                                        "vm.version",
                                        "vendor",
                                        "vendor.version",
                                        "vendor.url",
                                        "vendor.url.bug",
                                        "runtime.name",
                                        "vm.name",
                                        "vm.info",
                                        "vm.vendor")
                                .map(name -> Environment.PROPERTY + "java." + name))
                .flatMap(names -> names)
                .toList();
    }

    /** The same with each other edition of the zone rules that there can have been, the latest first. */
    static Stream<Environment> withOtherEditions(Environment environment) {
        return IntStream.rangeClosed(FIRST_YEAR, Integer.parseInt(environment.get(Environment.YEAR), 0, 4, 10))
                .boxed()
                .flatMap(year ->
                        IntStream.rangeClosed('a', LAST_LETTER).mapToObj(letter -> year + Character.toString(letter)))
                .filter(edition -> !edition.equals(environment.get(Environment.ZONE_RULES)))
                .sorted(Comparator.reverseOrder())
                .map(edition -> environment.with(Map.of(Environment.ZONE_RULES, edition)));
    }
}

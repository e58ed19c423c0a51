package dev.knotwork.tests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Many small cases in one program, so that they share the cost of starting it. */
final class Cases {
    static final String IMPORTS = """
            import dev.knotwork.*;
            import java.util.*;
            import java.util.concurrent.*;
            import java.util.concurrent.atomic.*;
            import java.util.function.*;
            import java.util.stream.*;
            """;

    private Cases() {}

    /** The lines of {@code src/test/resources/cases/NAME.txt}, without its comments. */
    static List<String> named(String name) throws IOException {
        return Files.readAllLines(Path.of("src/test/resources/cases", name + ".txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .toList();
    }

    /** Splits what a program printed, where it began each case with a line such as {@code @@12}. */
    static Map<Integer, String> split(String output) {
        Map<Integer, String> parts = new LinkedHashMap<>();
        output.replace("\n", " ")
                .replace("@@", "\n")
                .lines()
                .filter(part -> !part.isBlank())
                .forEach(part -> {
                    String[] halves = part.split(" ", 2);
                    parts.put(Integer.valueOf(halves[0]), halves[1].strip());
                });
        return parts;
    }
}

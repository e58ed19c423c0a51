package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.values.fields.Findings.Reads;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeptFindingsTest {
    private final String unique = UUID.randomUUID().toString();
    private Path library;

    @BeforeEach
    void searchOnce() throws Exception {
        library = library(1);
        assertThat(found(library, 1, "first")).containsOnly("first");
    }

    @Test
    void theSameProgramSearchesNoMore() throws Exception {
        assertThat(found(library, 1, "second")).containsOnly("first");
    }

    @Test
    void anEditKeepsOnlyWhatTheLibrariesDecide() throws Exception {
        assertThat(found(library, 2, "second")).containsExactly("first", "second", "second");
    }

    @Test
    void aNewVersionOfALibraryKeepsNothing() throws Exception {
        assertThat(found(library(2), 1, "second")).containsOnly("second");
    }

    private Path library(int version) throws IOException {
        return Sample.compile("""
                        package org.rates;
                        public class Curve { Object load() throws Exception { return Class.forName("%s"); } }
                        """.formatted(unique + version)).asLibrary();
    }

    /** What a new process is told of a library's class, of its callers and of a class of its own, if a search gives this. */
    private static List<String> found(Path library, int edit, String answer) throws Exception {
        Path jar = Sample.compileWith(List.of(library), "class Model { int edit = " + edit + "; }")
                .asLibrary();
        try (URLClassLoader loader = new URLClassLoader(new URL[] {jar.toUri().toURL()})) {
            KeptFindings findings = new KeptFindings(Bundle.ofJar(jar).catalog(), loader);
            Class<?> curve = loader.loadClass("org.rates.Curve");
            return List.of(
                    findings.about(curve, "callees", Reads.CALLEES, _ -> List.of(answer))
                            .getFirst(),
                    findings.about(curve, "callers", Reads.CALLERS, _ -> List.of(answer))
                            .getFirst(),
                    findings.about(loader.loadClass("Model"), "callees", Reads.CALLEES, _ -> List.of(answer))
                            .getFirst());
        }
    }
}

package dev.knotwork.code.reach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.CodeCache;
import dev.knotwork.code.library.WovenCache;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class KeptAnalysesTest {
    private static final List<Symbol> FOUND =
            List.of(new Symbol("desk/Z\u00fcrich", "RATE", "D"), new Symbol("desk/Aarau", "BOOKS", "[I"));

    private final Key program = new Digest().add(UUID.randomUUID()).finish();

    @Test
    void onlyTheFirstToAskAQuestionSearches() throws IOException {
        assertThat(KeptAnalyses.get(new WovenCache(program), "statics", () -> FOUND))
                .isEqualTo(FOUND);

        assertThat(KeptAnalyses.get(new WovenCache(program), "statics", List::of))
                .isEqualTo(FOUND);
        assertThat(KeptAnalyses.get(new WovenCache(program), "foreseen", List::of))
                .isEmpty();
    }

    @Test
    void aDamagedAnswerIsSearchedForAgain() throws IOException {
        WovenCache cache = new WovenCache(program);
        var _ = KeptAnalyses.get(cache, "statics", () -> FOUND.subList(0, 1));
        try (Stream<Path> files = Files.list(CodeCache.shared().folder(program))) {
            Path file = files.findAny().orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length - 1] ^= 1;
            Files.write(file, bytes);
        }

        assertThat(KeptAnalyses.get(cache, "statics", () -> FOUND)).isEqualTo(FOUND);
    }
}

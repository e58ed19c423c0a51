package dev.knotwork.code.reach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.classfile.Digest;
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
    private static final List<String> FOUND = List.of("desk/Z\u00fcrich", "", "RATE");

    private final Key program = new Digest().add(UUID.randomUUID()).finish();

    @Test
    void onlyTheFirstToAskAQuestionSearches() throws IOException {
        assertThat(new WovenCache(program).texts("statics", () -> FOUND)).isEqualTo(FOUND);

        assertThat(new WovenCache(program).texts("statics", List::of)).isEqualTo(FOUND);
        assertThat(new WovenCache(program).texts("foreseen", List::of)).isEmpty();
    }

    @Test
    void aDamagedAnswerIsSearchedForAgain() throws IOException {
        WovenCache cache = new WovenCache(program);
        var _ = cache.texts("statics", () -> FOUND.subList(0, 1));
        try (Stream<Path> files = Files.list(CodeCache.shared().folder(program))) {
            Path file = files.findAny().orElseThrow();
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length - 1] ^= 1;
            Files.write(file, bytes);
        }

        assertThat(cache.texts("statics", () -> FOUND)).isEqualTo(FOUND);
    }
}

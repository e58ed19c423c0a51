package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.statics.StaticReads;
import dev.knotwork.values.Key;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker loads a program afresh when it stops a call that has used a cache, and the program's other calls wait for that. */
class ReloadTest {
    @Test
    void aSecondCopyDoesNotSearchTheCodeAgain() {
        MemoryChunks chunks = new MemoryChunks();
        Key bundle = Sample.of("static int rate; @Knot static int f() { return rate; }")
                .bundle()
                .publish(chunks);
        Symbol function = Symbol.parse("Model.f()I");
        Bundle first =
                Program.load(bundle, chunks, new Recorder()).programLoader().bundle();
        assertThat(StaticReads.of(first.catalog(), function)).hasSize(1);

        Bundle second =
                Program.load(bundle, chunks, new Recorder()).programLoader().bundle();

        assertThat(second.catalog().reachOf(function, _ -> fail("It searched again")).methods)
                .containsKey(function);
        assertThat(second.catalog().staticsOf(function, _ -> fail("It searched again")))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final String KEPT = "" + Math.random()      | 0
            static final double KEPT = Math.random()           | 0
            static String KEPT = "" + Math.random()            | 1
            static final double[] KEPT = {Math.random()}       | 1
            static final Object KEPT = new StringBuilder("a")  | 1
            """)
    void onlyWhatCanBeLeftHalfMadeCountsAsACache(String field, int expected) throws Throwable {
        AtomicInteger uses = new AtomicInteger();
        Program program = Sample.of("@Cache " + field + "; static Object test() { return KEPT; }")
                .load(new Recorder() {
                    @Override
                    public void usingCache() {
                        uses.incrementAndGet();
                    }
                });
        Sample.test(program.loader());
        uses.set(0);

        Sample.test(program.loader());

        assertThat(uses).hasValue(expected);
    }
}

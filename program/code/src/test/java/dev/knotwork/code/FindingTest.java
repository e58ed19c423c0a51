package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Scratch;
import dev.knotwork.values.Key;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A program that adopts another's findings skips their analysis, and behaves as if it had made it. */
class FindingTest {
    private static final String F = "Model.f()Ljava/lang/Object;";

    private final MemoryChunks chunks = new MemoryChunks();

    private Program onWorker(Sample sample) {
        return Program.load(sample.bundle().publish(chunks), chunks, new Recorder());
    }

    /** A second program of the same bundle, with what the first has found. */
    private Program heirOf(Program program) {
        Program heir = Program.load(program.bundle(), chunks, new Recorder());
        heir.adopt(program.findings());
        return heir;
    }

    @Test
    void anAdoptedFindingReplacesTheAnalysis() {
        Program program = onWorker(Sample.of("@Knot static Object f() { return 1; }"));
        program.adopt(Finding.encode(Map.of(Symbol.parse(F), new Finding(new Key(1, 2), Scratch.KEPT, false))));

        assertThat(program.routine(F).identity()).isEqualTo(new Key(1, 2));
        assertThat(program.routine(F).scratch()).isEqualTo(Scratch.KEPT);
    }

    @Test
    void keysScratchAndRefusalsAreTheSameWhetherOrNotTheyWereFoundBefore() {
        Program parent = onWorker(Sample.of("""
                static final int[] BUFFER = {0}; static int rate;
                @Knot static Object f() { BUFFER[0] = 1; return BUFFER[0]; }
                @Knot static int later() { return 2; }
                @Knot static int refused() { return rate; }
                static void main() { rate = 2; }"""));
        Key identity = parent.routine(F).identity();
        assertThatThrownBy(parent.routine("Model.refused()I")::identity).hasMessageContaining("Model.rate");

        Program heir = heirOf(parent);

        assertThat(Finding.decode(heir.findings())).containsOnlyKeys(Symbol.parse(F));
        assertThat(heir.routine(F).identity()).isEqualTo(identity);
        assertThat(heir.routine(F).scratch()).isEqualTo(Scratch.BRIEF);
        assertThat(heir.routine("Model.later()I").identity())
                .isEqualTo(parent.routine("Model.later()I").identity());
        assertThatThrownBy(heir.routine("Model.refused()I")::identity).hasMessageContaining("Model.rate");
    }

    @Test
    void aLibraryThatSwallowsItsRefusalIsStillCaught() throws Exception {
        Sample library = Sample.compile("""
                package org.other; public class Model {
                    public static long rate() {
                        try { return Long.getLong("other.rate", 1L); } catch (RuntimeException e) { return 0; }
                    }
                }""");
        Program parent = onWorker(library.linkedTo("""
                @Knot static Object f() { return org.other.Model.rate(); }
                static void main() { System.setProperty("other.rate", "2"); }"""));
        parent.routine(F).identity();

        Routine function = heirOf(parent).routine(F);

        assertThatThrownBy(() -> function.runBody(new Object[0]))
                .hasMessageContaining("the system property other.rate, which Model.main() can change");
    }
}

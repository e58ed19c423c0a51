package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.classfile.Symbol;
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
        program.adopt(Finding.encode(Map.of(Symbol.parse(F), new Finding(new Key(1, 2)))));

        assertThat(program.routine(F).identity()).isEqualTo(new Key(1, 2));
    }

    @Test
    void keysAreTheSameWhetherOrNotTheyWereFoundBefore() {
        Program parent = onWorker(Sample.of("""
                @Knot static Object f() { return 1; }
                @Knot static int later() { return 2; }"""));
        Key identity = parent.routine(F).identity();

        Program heir = heirOf(parent);

        assertThat(Finding.decode(heir.findings())).containsOnlyKeys(Symbol.parse(F));
        assertThat(heir.routine(F).identity()).isEqualTo(identity);
        assertThat(heir.routine("Model.later()I").identity())
                .isEqualTo(parent.routine("Model.later()I").identity());
    }
}

package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.weave.Weaver;
import dev.knotwork.guard.weave.WriteChecks;
import java.lang.classfile.ClassFile;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** The checks that each step of weaving adds must leave the other steps' checks in their cheap forms. */
class HotCodeTest {
    @Test
    void aLoopThatCallsNothingReadsItsArraysMarkOnce() {
        assertThat(callsIn("static void f(double[] y) { for (int i = 0; i < y.length; i++) y[i] = Math.sqrt(i); }"))
                .containsExactly("markOf", "sqrt", "arrayWithMark", "check");
    }

    @Test
    void aLoopThatCallsOtherCodeReadsItAtEachStore() {
        assertThat(callsIn("static void f(int[] y, Runnable r) { for (int i = 0; i < 9; i++) { r.run(); y[i] = i; } }"))
                .containsExactly("run", "array", "check");
    }

    @Test
    void theCheckAtAMethodsEntryFitsEveryKindOfMethod() throws Throwable {
        Sample sample = Sample.of("""
                final long sum;
                Model(long a, double b, float c, boolean d, char e, int[] f) {
                    this(d ? a + (long) (b + c) : e + f.length);
                }
                Model(long sum) { this.sum = sum; }
                long plus(double a, long b) { return sum + (long) a + b; }
                interface Face { default byte low(short s) { return (byte) s; } }
                static int loopsAtOnce(int n) { do { n -= 3; } while (n > 0); return n; }
                static int triesAtOnce(Object o) { try { return (Integer) o; } catch (RuntimeException e) { return -1; } }
                static int switchesAtOnce(int n) { return switch (n) { case 1 -> 5; case 2 -> 6; case 3 -> 7; default -> 8; }; }
                static Object test() {
                    return List.of(new Model(1, 2, 3, true, 'c', null).plus(4, 5), new Face() {}.low((short) 300),
                        loopsAtOnce(10), triesAtOnce(""), switchesAtOnce(2));
                }""");

        assertThat(Sample.test(sample.load(new Recorder()).loader())).isEqualTo(List.of(15L, (byte) 44, -2, -1, 6));
    }

    /** The methods that {@code f} calls once it is woven. */
    private static List<String> callsIn(String members) {
        Sample sample = Sample.of(members);
        byte[] compiled = Objects.requireNonNull(sample.files().get("Model.class"));
        byte[] woven = WriteChecks.weave(new Weaver(sample.bundle().classes()).weave(compiled));
        return ClassFile.of().parse(woven).methods().stream()
                .filter(method -> method.methodName().equalsString("f"))
                .flatMap(method -> method.code().orElseThrow().elementStream())
                .filter(InvokeInstruction.class::isInstance)
                .map(call -> ((InvokeInstruction) call).name().stringValue())
                .toList();
    }
}

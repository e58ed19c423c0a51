package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.call.Received;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The shortcuts for values that come again must give what a full walk would. */
class RecurringValuesTest {
    private static Routine functionOf(Program program) throws ClassNotFoundException {
        return program.routine(Routine.nameOf(Sample.method(program.loader(), "f")));
    }

    private static byte[] encoded(Sample sample) throws Throwable {
        Program sender = sample.load(new Recorder());
        return functionOf(sender)
                .signature()
                .pass(new Object[] {Sample.test(sender.loader())})
                .bytes();
    }

    @Test
    void everyKindOfFieldKeepsItsBits() throws Throwable {
        Sample sample = Sample.of("""
                static final class All {
                    boolean z; byte b; short s; char c; int i; long j; float f; double d; String text;
                    String show() {
                        return List.of(z, b, s, (int) c, i, j, Float.floatToRawIntBits(f), Double.doubleToRawLongBits(d), text)
                                .toString();
                    }
                }
                static Object test() {
                    All all = new All();
                    all.z = true; all.b = -2; all.s = -3; all.c = 0xfffe; all.i = -5; all.j = Long.MIN_VALUE + 6;
                    all.f = -0f; all.d = -0.0; all.text = "x";
                    return all;
                }
                @Knot static String f(All all) { return all.show(); }""");
        Routine function = functionOf(sample.load(new Recorder()));
        assertThat(function.runBody(
                        function.signature().receive(encoded(sample)).values()))
                .isEqualTo(List.of(true, -2, -3, 0xfffe, -5, Long.MIN_VALUE + 6, Integer.MIN_VALUE, Long.MIN_VALUE, "x")
                        .toString());
    }

    @Test
    void aChangeIsSeenBesideAPartThatIsRepeatedAsItCame() throws Throwable {
        Sample sample = Sample.of("""
                record Terms(String text) {}
                static final class Book { Terms terms = new Terms("a".repeat(500)); }
                static Object test() { return new Book(); }
                @Knot static int f(Book book) { book.terms = new Terms("b".repeat(500)); return 0; }""");
        Routine function = functionOf(sample.load(new Recorder()));
        byte[] bytes = encoded(sample);
        for (int call = 0; call < 4; call++) {
            Received received = function.signature().receive(bytes);
            received.checkUnchanged();
            function.runBody(received.values());
            assertThatThrownBy(received::checkUnchanged).hasMessageContaining("changed its parameter 1");
        }
    }
}

package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UncheckedInputsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Model.f() decides something by System.currentTimeMillis(), at Model.java:2. | @Knot static Object f() { return there(); }
            Model.f() decides something by System.currentTimeMillis(), at Model.java:1. | @Knot static Object f() { return Stream.of(5L).anyMatch(end -> System.currentTimeMillis() > end); }
            Model.f() decides something by System.currentTimeMillis(), at Model.java:2. | @Knot static Object f() { return "" + new Object() { public String toString() { return "" + there(); } }; }
            Model.g() decides something by System.currentTimeMillis(), at Model.java:2. | @Knot static Object f() { return g(); } @Knot static Object g() { return there(); }
            Model.f(long) decides something by System.currentTime  | @Knot static Object f(long end) { return System.currentTimeMillis() > end; }
            Model.f() keeps or passes on System.currentTimeMillis  | @Knot static long f() { return System.currentTimeMillis(); }
                                                                   | @Knot static long f() { long t = System.currentTimeMillis(); while (System.currentTimeMillis() < t + 5) {} return System.currentTimeMillis() - t; }
                                                                   | @Knot(acceptFirstAnswer = true) static Object f() { return there(); }
                                                                   | @Knot static Object f(boolean b) { return b; } static Object test() { return f(there()); }
            """)
    void aFunctionIsNamedIfItsOwnCodeUsesOne(String notice, String functions) {
        List<String> notices = Sample.of(
                        functions + "\nstatic boolean there() { return System.currentTimeMillis() > 5; }")
                .bundle()
                .uncheckedInputs()
                .notices();

        if (notice == null) {
            assertThat(notices).isEmpty();
        } else {
            assertThat(notices).singleElement().asString().startsWith(notice).contains("in main", "acceptFirstAnswer");
        }
    }
}

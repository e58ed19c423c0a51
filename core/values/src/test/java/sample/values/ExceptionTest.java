package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.knotwork.BusyException;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.values.call.LostFields;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Content;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

@SuppressWarnings("serial")
class ExceptionTest {
    private static final class Breach extends Exception {
        final int limit;
        final Object detail;

        Breach(int limit, Object detail) {
            super("over");
            this.limit = limit;
            this.detail = detail;
        }

        @Override
        public String getMessage() {
            return super.getMessage() + " " + limit;
        }
    }

    private static final class Wordy extends RuntimeException {
        private final StringJoiner words = new StringJoiner(" ").add("many words");

        @Override
        public String getMessage() {
            return words.toString();
        }
    }

    /** Built as the exceptions of Commons Math are. */
    private static final class Contextual extends RuntimeException {
        private final Context context = new Context(this);

        @Override
        public String getMessage() {
            return "bad " + context.arguments[0];
        }
    }

    private static final class Context implements Serializable {
        private final Throwable owner;
        private final Object[] arguments = {-3.5};

        Context(Throwable owner) {
            this.owner = owner;
        }
    }

    private final Trip trip = new Trip();

    @Test
    void aSerializableFieldThatTheMessageNeedsArrives() {
        Contextual copy = trip.rethrow(new Contextual());
        assertThat(copy).hasMessage("bad -3.5").isSameAs(copy.context.owner);
    }

    @Test
    void classMessageFieldsCausesAndSuppressedArrive() {
        Breach breach = new Breach(7, Ref.of(List.of("desk")));
        breach.initCause(new ArithmeticException("inner"));
        breach.addSuppressed(new IllegalStateException("aside", breach));
        Breach copy = trip.rethrow(breach);
        assertThat(copy.limit).isEqualTo(7);
        assertThat(copy.detail).isEqualTo(breach.detail);
        assertThat(copy.getCause())
                .isExactlyInstanceOf(ArithmeticException.class)
                .hasMessage("inner");
        assertThat(copy.getSuppressed()).hasSize(1);
        assertThat(copy.getSuppressed()[0].getCause()).isSameAs(copy);
        assertThat(Content.namedBy(trip.here.encodeThrown(breach, "f()"))).hasSize(1);
    }

    @Test
    @SuppressWarnings({"FormatString", "InvalidPatternSyntax", "ReturnValueIgnored"})
    void theJdksOwnExceptionsArrive() {
        int[][] rows = new int[1][];
        assertThat(trip.rethrow(catchThrowable(() -> rows[0][0]++))).hasMessageContaining("is null");
        assertThat(trip.rethrow(new NullPointerException()).getMessage()).isNull();
        trip.rethrow(catchThrowable(() -> Pattern.compile("(")));
        trip.rethrow(catchThrowable(() -> String.format("%d", "text")));
        trip.rethrow(new AssertionError("no"));
        assertThat(trip.rethrow(new DateTimeParseException("bad", "text", 3)).getErrorIndex())
                .isEqualTo(3);
        assertThat(trip.rethrow(new InvocationTargetException(new Exception("a")))
                        .getCause())
                .hasMessage("a");
        assertThat(trip.rethrow(new UncheckedIOException(new IOException("a"))).getCause())
                .hasMessage("a");
        assertThat(trip.rethrow(new Exception("x".repeat(400_000))).getCause()).isNull();
    }

    @Test
    void anUnsupportedFieldIsLeftOutUnlessTheMessageNeedsIt() {
        Breach twice = trip.rethrow(trip.rethrow(new Breach(1, new Random(1))));
        assertThat(twice.detail).isNull();
        assertThat(LostFields.refusalOf(twice, "detail")).hasMessageContainingAll("detail", "Breach");
        assertThat(LostFields.refusalOf(trip.rethrow(new Breach(1, "kept")), "detail"))
                .isNull();
        byte[] outcome = trip.here.encodeThrown(new Wordy(), "f()");
        assertThat(Outcomes.isFailure(outcome)).isTrue();
        assertThat(trip.thrownBy(outcome)).hasMessageContainingAll("f() threw", "many words", "Wordy.words");
    }

    @Test
    void onlyFailuresOfCircumstanceAreMarked() {
        Exception closing = new Exception();
        closing.addSuppressed(new IOException());
        for (Throwable thrown : List.of(
                new OutOfMemoryError(),
                new BusyException("busy"),
                new RuntimeException(new ExecutionException(new TimeoutException())),
                new IllegalStateException(new InterruptedException()),
                closing)) {
            assertThat(Outcomes.isCircumstance(thrown)).isTrue();
            assertThat(Outcomes.isFailure(trip.here.encodeThrown(thrown, "f()")))
                    .isTrue();
        }
        Throwable pure = new IllegalArgumentException(new ArithmeticException());
        byte[] outcome = trip.here.encodeThrown(pure, "f()");
        assertThat(Outcomes.isCircumstance(pure)).isFalse();
        assertThat(Outcomes.isFailure(outcome)).isFalse();
        assertThat(Outcomes.isThrown(outcome)).isTrue();
        assertThat(trip.thrownBy(Outcomes.failure("lost")))
                .isExactlyInstanceOf(KnotworkException.class)
                .hasMessage("lost");
    }

    @Test
    void aTraceKeepsTheUsersFramesAndDropsThoseOfWhoeverRanTheCall() {
        Exception thrown = new Exception("no");
        thrown.setStackTrace(Stream.of("app.Helper", "app.Model", "dev.knotwork.code.Body", "app.FirstCaller")
                .map(type -> new StackTraceElement(type, "run", "A.java", 1))
                .toArray(StackTraceElement[]::new));
        byte[] outcome = trip.here.encodeThrown(thrown, "value(3)");
        assertThat(Outcomes.describe(outcome).lines())
                .containsExactly(
                        "java.lang.Exception: no",
                        "\tat app.Helper.run(A.java:1)",
                        "\tat app.Model.run(A.java:1)",
                        "\tat knotwork.call(value(3))");
        assertThat(trip.thrownBy(outcome).getStackTrace()[3].getClassName()).isEqualTo(Trip.class.getName());
    }

    @Test
    void theRuntimesOwnExceptionShowsNoThreadBeneathIt() {
        Exception thrown = new Exception("no");
        thrown.setStackTrace(Stream.of("dev.knotwork.code.Body", "java.lang.VirtualThread")
                .map(type -> new StackTraceElement(type, "run", "A.java", 1))
                .toArray(StackTraceElement[]::new));
        assertThat(Outcomes.describe(trip.here.encodeThrown(thrown, "value(3)")).lines())
                .containsExactly("java.lang.Exception: no", "\tat knotwork.call(value(3))");
    }

    @Test
    void aDeepFailureStaysSmallAndShowsBothEnds() {
        byte[] outcome = trip.here.encodeThrown(stackless(), "f(0)");
        for (int level = 1; level <= 2000; level++) {
            outcome = trip.here.encodeThrown(trip.thrownBy(outcome), "f(" + level + ")");
        }
        assertThat(outcome.length).isLessThan(16_000);
        assertThat(Outcomes.describe(outcome)).contains("call(f(0))", "omitted(frames:", "call(f(2000))");
    }

    @Test
    void anEndlessChainOfCausesIsAnExplicitFailure() {
        Throwable thrown = stackless();
        for (int i = 0; i < 1000; i++) {
            thrown = stackless().initCause(thrown);
        }
        assertThat(trip.thrownBy(trip.here.encodeThrown(thrown, "f()"))).hasMessageContaining("more than 1000 causes");
    }

    private static Throwable stackless() {
        Throwable thrown = new ArithmeticException();
        thrown.setStackTrace(new StackTraceElement[0]);
        return thrown;
    }
}

package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One object stays one in an exception, and a constant exception arrives as itself. */
@SuppressWarnings({"serial", "StaticAssignmentOfThrowable"})
class ExceptionIdentityTest {
    static final class Breach extends RuntimeException {
        final List<?> all;
        final Object worst;

        Breach(List<?> all) {
            super(null, null, false, false);
            this.all = all;
            this.worst = all.getLast();
        }
    }

    static final Breach USUAL = new Breach(List.of(1));

    private final Trip trip = new Trip();

    @Test
    void itsFieldsShareObjectsWithEachOtherAndWithTheArguments() {
        List<int[]> trades = List.of(new int[1], new int[1]);
        Breach alone = trip.rethrow(new Breach(trades));
        assertThat(alone.worst).isSameAs(alone.all.getLast());

        Arguments passed = trip.here.pass(new Object[] {trades});
        Received received = trip.there.receive(passed.bytes());
        byte[] outcome = trip.there.encodeThrown(new Breach((List<?>) received.values()[0]), "check", received, false);
        assertThat(Outcomes.needsArguments(outcome)).isTrue();
        assertThat(catchThrowableOfType(Breach.class, () -> trip.here.decodeOutcome(outcome, passed)).worst)
                .isSameAs(trades.getLast());
    }

    @Test
    void itKeepsItsSwitches() {
        Breach copy = trip.rethrow(new Breach(List.of(1)));
        copy.addSuppressed(new IllegalStateException());
        assertThat(copy.getSuppressed()).isEmpty();
        assertThatThrownBy(() -> copy.initCause(new IllegalStateException())).isInstanceOf(IllegalStateException.class);
    }

    @Test
    void aConstantArrivesAsItself() {
        ProgramClasses program = new ProgramClasses() {
            @Override
            public List<StaticField> ownConstants() {
                return List.of(new StaticField(ExceptionIdentityTest.class.getName(), "USUAL"));
            }
        };
        Signature signature = Trip.signature(
                new Values(Trip.class.getClassLoader(), new MemoryStore(), true, program), Trip.class, "identity");
        assertThatThrownBy(() -> signature.decodeOutcome(signature.encodeThrown(USUAL, "solve")))
                .isSameAs(USUAL);
    }
}

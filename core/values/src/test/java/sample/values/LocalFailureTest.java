package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.call.LocalFailure;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Stamped;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.util.List;
import org.junit.jupiter.api.Test;

class LocalFailureTest {
    private final Trip trip = new Trip();

    @Test
    void aProgramsOwnExceptionIsNotTriedElsewhere() {
        assertThat(isLocal(new UnsatisfiedLinkError("no quant"))).isTrue();
        assertThat(isLocal(new RuntimeException(new FileNotFoundException()))).isTrue();
        assertThat(isLocal(new IllegalArgumentException())).isFalse();
        assertThat(isLocal(new EOFException())).isFalse();
    }

    @Test
    void theWorkersNamesLeaveTheMessageAndTheAssumptionsAlone() {
        byte[] assumptions = {1, 2};
        byte[] failure = trip.here.encodeThrown(new FileNotFoundException("rates"), "f()");
        byte[] named = LocalFailure.naming(List.of("a", "b"), Stamped.withAssumptions(failure, assumptions));
        Throwable thrown = trip.thrownBy(Stamped.withoutAssumptions(named));

        assertThat(Outcomes.isFailure(named)).isTrue();
        assertThat(Stamped.assumptionsOf(named)).isEqualTo(assumptions);
        assertThat(thrown).isInstanceOf(FileNotFoundException.class).hasMessage("rates");
        assertThat(thrown.getSuppressed()[0]).hasMessageEndingWith("a, b.");
        assertThat(isLocal(new RuntimeException(thrown))).isFalse();
    }

    private boolean isLocal(Throwable thrown) {
        return LocalFailure.is(trip.here.encodeThrown(thrown, "f()"));
    }
}

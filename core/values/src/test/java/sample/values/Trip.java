package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.knotwork.values.call.Signature;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import java.util.Arrays;

/** Two machines that share a store, and a function of one value to send between them. */
final class Trip {
    final MemoryStore store = new MemoryStore();
    final Values sender = new Values(Trip.class.getClassLoader(), store, true, ProgramClasses.NONE);
    final Values receiver = new Values(Trip.class.getClassLoader(), store, true, ProgramClasses.NONE);
    final Signature here = signature(sender, Trip.class, "identity");
    final Signature there = signature(receiver, Trip.class, "identity");

    static Object identity(Object value) {
        return value;
    }

    static Signature signature(Values values, Class<?> owner, String name) {
        return Signature.of(
                values,
                Arrays.stream(owner.getDeclaredMethods())
                        .filter(method -> method.getName().equals(name))
                        .findAny()
                        .orElseThrow());
    }

    byte[] encode(Object value) {
        return here.pass(new Object[] {value}).bytes();
    }

    /** Also checks that the copy encodes to the same bytes. */
    @SuppressWarnings("unchecked")
    <T> T copy(T value) {
        byte[] bytes = encode(value);
        assertThat(bytes.length).isLessThanOrEqualTo(ChunkStore.MAX_BYTES);
        Object[] copy = there.decodeArguments(bytes);
        assertThat(there.pass(copy).bytes()).isEqualTo(bytes);
        return (T) copy[0];
    }

    Throwable thrownBy(byte[] outcome) {
        return catchThrowable(() -> there.decodeOutcome(outcome));
    }

    @SuppressWarnings("unchecked")
    <T extends Throwable> T rethrow(T thrown) {
        Throwable copy = thrownBy(here.encodeThrown(thrown, "identity(1)"));
        assertThat(copy).isExactlyInstanceOf(thrown.getClass()).isNotSameAs(thrown);
        assertThat(copy.getMessage()).isEqualTo(thrown.getMessage());
        return (T) copy;
    }
}

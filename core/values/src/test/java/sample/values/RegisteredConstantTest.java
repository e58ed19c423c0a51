package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegisteredConstantTest {
    /** Finding its place takes its digest, and that takes a trial copy, which asks for the places of its parts. */
    static final class Desk implements Serializable {
        private static final long serialVersionUID = 1;
        private static final Map<Desk, Desk> ALL = new HashMap<>();
        static final Desk RATES = new Desk("rates");

        final String name;
        final ArrayList<String> books = new ArrayList<>(List.of("swaps"));

        Desk(String name) {
            this.name = name;
            ALL.put(this, this);
        }

        private Object readResolve() {
            return ALL.get(this);
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Desk desk && desk.name.equals(name);
        }

        @Override
        public int hashCode() {
            return name.hashCode();
        }
    }

    @Test
    void aKeyOfAStaticTableThatLooksItselfUpIsCopied() {
        ProgramClasses program = new ProgramClasses() {
            @Override
            public boolean isLibrary(Class<?> type) {
                return type == Desk.class;
            }

            @Override
            public List<StaticField> staticRoots() {
                return List.of(new StaticField(Desk.class.getName(), "ALL"));
            }
        };
        Values values = new Values(getClass().getClassLoader(), new MemoryStore(), true, program);
        Signature identity = Trip.signature(values, Trip.class, "identity");

        byte[] encoded = identity.pass(new Object[] {Desk.RATES}).bytes();

        assertThat(identity.decodeArguments(encoded)[0]).isSameAs(Desk.RATES);
    }
}

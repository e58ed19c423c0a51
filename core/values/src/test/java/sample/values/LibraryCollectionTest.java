package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import java.util.Arrays;
import java.util.Iterator;
import org.junit.jupiter.api.Test;

/** The habits of libraries' own collections: views that are made on demand, and markers that are compared by identity. */
class LibraryCollectionTest {
    static final class Table {
        private static final Object REMOVED = new Object() {};

        private final Object[] cells = {"a", REMOVED, "b"};
        private Keys keys;

        final class Keys implements Iterable<Object> {
            @Override
            public Iterator<Object> iterator() {
                return Arrays.asList(cells).iterator();
            }

            long count() {
                return Arrays.stream(cells).filter(cell -> cell != REMOVED).count();
            }
        }

        Keys keys() {
            if (keys == null) {
                keys = new Keys();
            }
            return keys;
        }
    }

    private static final ProgramClasses ALL_LIBRARY = new ProgramClasses() {
        @Override
        public boolean isLibrary(Class<?> type) {
            return true;
        }
    };

    private final Signature signature = Trip.signature(
            new Values(Trip.class.getClassLoader(), new MemoryStore(), true, ALL_LIBRARY), Trip.class, "identity");

    @Test
    void aMarkerArrivesAsTheReceiversOwn() {
        Table copy = (Table) signature.decodeArguments(encode(new Table()))[0];

        assertThat(copy.keys().count()).isEqualTo(2);
    }

    @Test
    void aViewThatRefersBackToItsOwnerIsLeftOutOfTheKey() {
        Table viewed = new Table();
        viewed.keys();

        assertThat(encode(viewed)).isEqualTo(encode(new Table()));
    }

    private byte[] encode(Object value) {
        return signature.pass(new Object[] {value}).bytes();
    }
}

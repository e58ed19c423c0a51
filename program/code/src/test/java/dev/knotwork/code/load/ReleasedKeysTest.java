package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Arguments that release 0.1.0 copied rightly stay in its encoding, and so still find their first answers. */
class ReleasedKeysTest {
    private static boolean keepsItsKey(String made) throws Throwable {
        Program program = Sample.compileWith(List.of(Sample.jarOf(ImmutableList.class)), """
                import com.google.common.collect.*;
                class Model {
                    record Book(String name, Object limits) {}
                    static Object test() {
                        Object shared = %s;
                        return new Object[] {List.of(new Book("a", shared), new Book("b", shared)), shared};
                    }
                }""".formatted(made))
                .load(new Recorder());
        return program.values().released().keepsArguments((Object[]) Sample.test(program.loader()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ImmutableSortedSet.of(1, 2)",
                "ImmutableListMultimap.of(1, 2, 1, 3)",
                "ImmutableTable.of(1, 2, 3)",
                "ImmutableBiMap.of(1, 2, 3, 4)",
                "ImmutableMultiset.of(1, 1, 2)",
                "ImmutableSortedMap.of(1, 2)",
                "new Book(\"inner\", ImmutableSortedSet.of(1, 2))",
                "ImmutableBiMap.of(1, new int[] {2}, 3, new int[] {4})",
                "new ArrayList<>(List.of(1))"
            })
    void althoughTheyHoldOneValueTwice(String made) throws Throwable {
        assertThat(keepsItsKey(made)).isTrue();
    }
}

package sample.values;

import static java.time.DayOfWeek.FRIDAY;
import static java.time.DayOfWeek.MONDAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ImmutableRangeMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.TreeMultiset;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.ProgramClasses;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class GuavaTest {
    private static final ProgramClasses WITH_GUAVA = new ProgramClasses() {
        @Override
        public boolean isLibrary(Class<?> type) {
            return type.getName().startsWith("com.google.");
        }
    };

    private final Signature signature = Trip.signature(
            new Values(Trip.class.getClassLoader(), new MemoryStore(), true, WITH_GUAVA), Trip.class, "identity");

    static Stream<Object> collections() {
        ImmutableListMultimap<Object, Integer> days = ImmutableListMultimap.of(FRIDAY, 2, MONDAY, 3, FRIDAY, 1);
        return Stream.of(
                ImmutableList.of(3, 1, 2).reverse(),
                ImmutableSet.of(FRIDAY, "a", MONDAY),
                ImmutableMap.of(FRIDAY, 1, MONDAY, 2),
                ImmutableMap.of(FRIDAY, 1, MONDAY, 2).keySet(),
                ImmutableSortedMap.of(1, "a", 2, "b").descendingMap(),
                ImmutableBiMap.of(FRIDAY, 1, MONDAY, 2).inverse(),
                ImmutableMultiset.of(FRIDAY, MONDAY, FRIDAY),
                ImmutableTable.of(1, 2, 3),
                ImmutableRangeMap.of(Range.closed(1, 3), "a"),
                days,
                ArrayListMultimap.create(days),
                LinkedHashMultimap.create(days),
                HashBasedTable.create(ImmutableTable.of(1, 2, 3)),
                HashBiMap.create(ImmutableMap.of("a", 1)),
                TreeMultiset.create(List.of(2, 1, 2)),
                Lists.partition(Lists.newArrayList(1, 2, 3), 2));
    }

    @ParameterizedTest
    @MethodSource("collections")
    void aCollectionComesBackEqualAndUsingItChangesNothing(Object original) {
        byte[] bytes = signature.pass(new Object[] {original}).bytes();
        Received received = signature.receive(bytes);
        assertThat(received.values()[0]).isEqualTo(original).hasToString(original.toString());
        received.checkUnchanged();
        assertThat(signature.pass(new Object[] {original}).bytes()).isEqualTo(bytes);
    }

    @Test
    void immutableOnesAreShared() {
        assertThat(signature.isShareable(ImmutableMap.of(1, ImmutableList.of("a"))))
                .isTrue();
        assertThat(signature.isShareable(ImmutableList.of(new int[1]))).isFalse();
    }
}

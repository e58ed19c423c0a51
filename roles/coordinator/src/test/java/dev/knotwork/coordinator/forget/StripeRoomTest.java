package dev.knotwork.coordinator.forget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StripeRoomTest {
    @ParameterizedTest
    @CsvSource({"6000 60 60, 3, 60", "6000 900 60, 3, 60", "6000 900 0, 3, 900", "6000 1 0, 3, 1", "6000 900 1, 5, 1"})
    void theLowestDiskCountsUnlessItIsFullAndAMajorityAreNot(String megabytes, int machines, long expected) {
        List<Long> free = Stream.of(megabytes.split(" ", -1))
                .map(each -> Long.parseLong(each) << 20)
                .toList();

        assertThat(StripeRoom.least(free, machines)).isEqualTo(expected << 20);
    }
}

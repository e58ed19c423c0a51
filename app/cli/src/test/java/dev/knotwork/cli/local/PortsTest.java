package dev.knotwork.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void portsThatAreChosenAndNotYetBoundAreNotChosenAgain() {
        int first = Ports.findFree(4);

        assertThat(Ports.findFree(4, IntStream.range(first, first + 1000))).isGreaterThanOrEqualTo(first + 4);
    }
}

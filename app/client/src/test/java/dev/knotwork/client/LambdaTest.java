package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.Cluster.ItemWork;
import dev.knotwork.Cluster.Work;
import java.util.List;
import org.junit.jupiter.api.Test;

class LambdaTest {
    private int field = 1;

    static long twice(long number) {
        return 2 * number;
    }

    @Test
    void theBodyTakesWhatWasCapturedAndThenTheItem() throws Exception {
        List<Integer> numbers = List.of(4, 5);
        int offset = numbers.size();
        LambdaParts lambda =
                LambdaParts.read((ItemWork<Integer, Integer, RuntimeException>) i -> numbers.get(i) + offset);
        assertThat(lambda.captured()).containsExactly(numbers, 2);
        assertThat(lambda.body().invoke(null, numbers, 2, 1)).isEqualTo(7);
    }

    @Test
    void aMethodReferenceIsItsMethod() {
        LambdaParts lambda = LambdaParts.read((ItemWork<Integer, Long, RuntimeException>) LambdaTest::twice);
        assertThat(lambda.body().getName()).isEqualTo("twice");
    }

    @Test
    void whatCannotBeSentSaysWhatToWrite() {
        assertThatThrownBy(() -> LambdaParts.read((Work<Integer, RuntimeException>) () -> field++))
                .hasMessageContaining("captures `this`");
        assertThatThrownBy(() -> LambdaParts.read((ItemWork<String, Integer, RuntimeException>) String::length))
                .hasMessageContaining("not a static method");
        assertThatThrownBy(() -> LambdaParts.read((ItemWork<Double, Double, RuntimeException>) Math::sqrt))
                .hasMessageContaining("belongs to the JDK");
        assertThatThrownBy(() -> LambdaParts.read(new Work<Integer, RuntimeException>() {
                    @Override
                    public Integer get() {
                        return 1;
                    }
                }))
                .hasMessageContaining("only a lambda");
    }
}

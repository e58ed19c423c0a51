package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Ref;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client whose functions call a large library. */
class ClientStaticStateTest extends OnSharedCluster {
    static final class Overridden {
        static final Cache<String, Integer> RATES = Caffeine.newBuilder().build();

        @Knot
        static int rate(String currency) {
            return RATES.get(currency, String::length);
        }
    }

    static final class Plain {
        @Knot
        static int first(Ref<List<Integer>> numbers) {
            return numbers.get().getFirst();
        }
    }

    static final class Model {
        @Knot
        static int length(String text) {
            return Caffeine.newBuilder().<String, Integer>build().get(text, String::length);
        }
    }

    /** The compiler names it in a string, for the sake of its serializable lambda. */
    public static final class Driver {
        private static int requests;

        public static int count() {
            return ++requests;
        }

        static int length(Cluster client) {
            return client.call(() -> Model.length("four"));
        }
    }

    @Test
    void whatItPutsInACacheThroughAViewIsNoticed() {
        Overridden.RATES.asMap().put("EUR", 5);
        try (Cluster client = cluster.connect()) {
            assertThatThrownBy(() -> client.call(() -> Overridden.rate("EUR"))).hasMessageContaining("RATES");
        }
    }

    @Test
    void aCapturedRefLeadsOnlyWhereItsFunctionsTypesDo() {
        try (Cluster client = cluster.connect()) {
            // This fills caches of Byte Buddy's.
            assertSoftly(softly -> softly.assertThat(client.answered()).isZero());
            Ref<List<Integer>> numbers = Ref.of(List.of(7));

            assertThat(client.<Integer, RuntimeException>call(() -> Plain.first(numbers)))
                    .isEqualTo(7);
        }
    }

    @Test
    void aClassIsNoPlugInForHoldingALambda() {
        Driver.count();
        try (Cluster client = cluster.connect()) {
            assertThat(Driver.length(client)).isEqualTo(4);
        }
    }
}

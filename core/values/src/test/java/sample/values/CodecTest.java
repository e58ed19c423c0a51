package sample.values;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Codec;
import dev.knotwork.UseCodec;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

public class CodecTest {
    @UseCodec(MoneyCodec.class)
    static class Money {
        final long cents;

        Money(long cents) {
            this.cents = cents;
        }
    }

    private static final class MoneyCodec implements Codec<Money, Long> {
        @Override
        public Long encode(Money money) {
            return money.cents;
        }

        @Override
        public Money decode(Long cents) {
            return new Money(cents);
        }
    }

    public static final class UriCodec implements Codec<URI, String> {
        @Override
        public String encode(URI uri) {
            return uri.toString();
        }

        @Override
        public URI decode(String text) {
            return URI.create(text);
        }
    }

    static final class Fine extends Money {
        Fine() {
            super(1);
        }
    }

    private final Trip trip = new Trip();

    @Test
    void codecsAreFoundByAnnotationAndAsServices() {
        assertThat(trip.copy(List.of(new Money(5))).getFirst().cents).isEqualTo(5);
        assertThat(trip.copy(URI.create("a:b"))).hasToString("a:b");
        assertThat(trip.encode(new Money(5))).isNotEqualTo(trip.encode(5L));
        assertThat(trip.here.isShareable(new Money(5))).isFalse();
    }

    @Test
    void aSubclassDoesNotInheritTheCodecOfAConcreteClass() {
        assertThat(trip.copy(new Fine())).isExactlyInstanceOf(Fine.class);
    }
}

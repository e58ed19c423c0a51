package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.values.Key;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StripesTest {
    @Test
    void movesLeadToTheSameListFromAnyThatWasEverRight() {
        List<Address> all = Address.parseAll("a:1,b:1,c:1,d:1,e:1");
        List<Stripes.Moved> history = List.of(
                new Stripes.Moved(0, all.get(0), all.get(3)),
                new Stripes.Moved(1, all.get(1), all.get(0)),
                new Stripes.Moved(0, all.get(3), all.get(4)));

        for (String list : List.of("a:1,b:1,c:1", "d:1,b:1,c:1", "d:1,a:1,c:1", "e:1,a:1,c:1")) {
            Stripes latest = Stripes.single(Address.parseAll(list), 1).after(history);
            assertThat(latest.machines()).isEqualTo(Address.parseAll("e:1,a:1,c:1"));
            assertThat(latest.after(history.subList(0, 1))).isEqualTo(latest);
        }
        List<Address> elsewhere = Address.parseAll("x:1,y:1,z:1");
        assertThat(Stripes.single(elsewhere, 1).after(history).machines()).isEqualTo(elsewhere);
    }

    @Test
    void aMachineThatWasRestoredElsewhereMayMoveBackToItsFirstAddress() {
        List<Address> all = Address.parseAll("a:1,b:1,x:1");
        List<Stripes.Moved> history =
                List.of(new Stripes.Moved(0, all.get(0), all.get(1)), new Stripes.Moved(0, all.get(2), all.get(0)));

        for (Address listed : List.of(all.get(0), all.get(2))) {
            assertThat(Stripes.single(List.of(listed), 1).after(history).machines())
                    .containsExactly(all.get(0));
        }
    }

    @Test
    void everyStripeHasEachStoreOnce() {
        for (int count = 1; count <= Stripes.MAX_COUNT; count++) {
            Stripes stripes = stripes(count);
            for (int stripe = 0; stripe < count; stripe++) {
                assertThat(stripes.shardsOf(stripe)).map(stripes::storeOf).containsExactly(0, 1, 2, 3, 4);
            }
        }
    }

    @Test
    void whenStripesAreGainedAKeyStaysInItsStoreOrGoesToTheSameStoreOfANewStripe() {
        Random random = new Random(1);
        for (int from = 1; from <= Stripes.MAX_COUNT; from++) {
            for (int to = 1; to <= Stripes.MAX_COUNT; to++) {
                Stripes old = stripes(from);
                Stripes grown = stripes(to);
                for (int i = 0; i < 1000 && Stripes.canGrow(from, to); i++) {
                    Key key = new Key(random.nextLong(), 0);
                    int was = key.shard(old.shards());
                    int is = key.shard(grown.shards());
                    assertThat(grown.storeOf(is)).isEqualTo(old.storeOf(was));
                    assertThat(grown.stripeOf(is) % from).isEqualTo(old.stripeOf(was));
                }
            }
        }
    }

    @Test
    void theMachinesMustDivideEvenly() {
        assertThatThrownBy(() -> new Stripes(stripes(1).machines(), 2, 1)).hasMessageContaining("the same number");
    }

    private static Stripes stripes(int count) {
        return new Stripes(
                IntStream.range(0, 3 * count)
                        .mapToObj(i -> new Address("m" + i, 1))
                        .toList(),
                count,
                5);
    }
}

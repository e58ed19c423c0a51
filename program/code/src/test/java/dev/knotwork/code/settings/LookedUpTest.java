package dev.knotwork.code.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Stamped;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class LookedUpTest {
    private static final Key KEY = new Key(1, 2);
    private static final int RATES = Findable.codeOfResource("data/rates.csv");
    private static final int DRIVER = Findable.codeOfLibrary("org/driver/Driver");

    @Test
    void onlyWhatWasLookedForCountsAndOnlyForFunctionsThatCanUseIt() {
        Stamps worker = having();
        worker.noteLookup(RATES);
        worker.noteLookup(DRIVER);

        assertThat(accepts(having(Findable.codeOfResource("data/other.csv")), worker, Sought.BOTH))
                .isTrue();
        assertThat(accepts(having(RATES), worker, Sought.RESOURCES)).isFalse();
        assertThat(accepts(having(RATES), worker, Sought.LIBRARIES)).isTrue();
        assertThat(accepts(having(DRIVER), worker, Sought.LIBRARIES)).isFalse();
        assertThat(accepts(having(DRIVER), worker, Sought.RESOURCES)).isTrue();
    }

    @Test
    void aCallerDependsOnWhatItsCalleeLookedForOnAnotherWorker() {
        Stamps callee = having();
        callee.noteLookup(RATES);
        Stamps caller = having();
        assertThat(accepts(having(RATES), caller, Sought.BOTH)).isTrue();

        assertThat(accepts(caller, callee, Sought.BOTH)).isTrue();

        assertThat(accepts(having(RATES), caller, Sought.BOTH)).isFalse();
    }

    @Test
    void itCountsWhichThingsShareAJarButNotWhichJarsLieBetween() {
        Stamps worker = withJars(1, 1);
        worker.noteLookup(RATES);
        worker.noteLookup(DRIVER);

        assertThat(accepts(withJars(2, 2), worker, Sought.BOTH)).isTrue();
        assertThat(accepts(withJars(2, 1), worker, Sought.BOTH)).isFalse();
    }

    @Test
    void noLookupIsLostHoweverManyThereAre() {
        Random random = new Random(1);
        for (int round = 0; round < 300; round++) {
            Stamps worker = having();
            for (int entries = random.nextInt(140); entries > 0; entries--) {
                worker.note("entry " + entries, random.nextBoolean());
            }
            int folders = 1 + random.nextInt(100);
            List<Integer> codes = new ArrayList<>();
            for (int left = 1 << random.nextInt(10); left > 0; left--) {
                String name = "f" + random.nextInt(folders) + "/n" + left;
                codes.add(random.nextInt(4) == 0 ? Findable.codeOfLibrary(name + "/C") : Findable.codeOfResource(name));
            }
            codes.forEach(worker::noteLookup);

            assertThat(accepts(having(), worker, Sought.BOTH)).isTrue();
            assertThat(accepts(having(codes.get(random.nextInt(codes.size()))), worker, Sought.BOTH))
                    .isFalse();
        }
    }

    /** Those of a program that finds something under these codes. */
    private static Stamps having(int... codes) {
        NavigableMap<Integer, Findable.Found> digests = new TreeMap<>();
        for (int code : codes) {
            digests.put(code, inJar(0));
            digests.put(code < Findable.ALL_RESOURCES ? Findable.ALL_LIBRARIES : Findable.ALL_RESOURCES, inJar(0));
        }
        return finding(digests);
    }

    private static Stamps withJars(int ofRates, int ofDriver) {
        return finding(new TreeMap<>(Map.of(RATES, inJar(ofRates), DRIVER, inJar(ofDriver))));
    }

    private static Findable.Found inJar(int place) {
        return new Findable.Found(KEY, List.of(place));
    }

    private static Stamps finding(NavigableMap<Integer, Findable.Found> digests) {
        return new Stamps(new Environment(new TreeMap<>()), new LookedUp(() -> digests));
    }

    private static boolean accepts(Stamps caller, Stamps worker, Sought sought) {
        return caller.keyInstead(KEY, Stamped.stampOf(worker.apply(new byte[] {0}, sought))) == null;
    }
}

package dev.knotwork.guard;

import static dev.knotwork.guard.runtime.StaticState.Place.MAIN;
import static dev.knotwork.guard.runtime.StaticState.Place.WORKER;
import static org.assertj.core.api.Assertions.assertThat;

import com.acme.Caches;
import com.acme.Declared;
import com.acme.Disguised;
import com.acme.Loads;
import com.acme.Mains;
import com.acme.Routes;
import com.acme.Sound;
import com.acme.Unsound;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BarrierTest {
    @Test
    void everyRouteIsCaughtColdAndCompiled() throws IOException {
        Map<String, String> outcomes = Probes.run(
                WORKER,
                Routes.class.getName(),
                "-Xbatch",
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:+BytecodeVerificationLocal");

        assertThat(outcomes)
                .isNotEmpty()
                .allSatisfy((route, outcome) -> assertThat(outcome).as(route).isEqualTo("caught, caught"));
    }

    @Test
    void functionsThatChangeSharedStateAreRefused() throws IOException {
        Map<String, String> outcomes = Probes.run(WORKER, Unsound.class.getName());

        assertThat(outcomes)
                .allSatisfy((name, outcome) -> assertThat(outcome)
                        .as(name)
                        .startsWith(Probes.REFUSED)
                        .containsPattern("at (com.acme|a method reference)"));
        assertThat(outcomes.get("fixedKey"))
                .contains("fixedKey changes the static state in com.acme.Unsound.CONTEXT", "(Unsound.java:", "@Cache");
        assertThat(outcomes.get("warmStart")).contains("assigns the static field com.acme.Unsound.last");
        assertThat(outcomes.get("reflectiveReset")).contains("com.acme.Unsound.BEAN", "Bean.rate");
        assertThat(outcomes.get("libraryTicket"))
                .contains("add the line org.library.Tables.tickets", "META-INF/knotwork/caches");
    }

    @Test
    void nothingIsTrustedForItsNameOrShape() throws IOException {
        assertThat(Probes.run(WORKER, Disguised.class.getName()))
                .isNotEmpty()
                .allSatisfy((name, outcome) -> assertThat(outcome).as(name).startsWith(Probes.REFUSED));
    }

    @Test
    void soundFunctionsAndLibrariesGiveTheirPlainAnswers() throws Exception {
        Map<String, String> outcomes = Probes.run(WORKER, Sound.class.getName());

        assertThat(outcomes).isNotEmpty();
        for (Map.Entry<String, String> outcome : outcomes.entrySet()) {
            Object plain = Sound.class.getMethod(outcome.getKey()).invoke(null);
            assertThat(outcome.getValue()).as(outcome.getKey()).isEqualTo(plain.toString());
        }
    }

    @Test
    void aCallGetsFromASharedCacheOnlyWhatItWouldComputeItself() throws IOException {
        assertThat(Probes.run(WORKER, Caches.class.getName()))
                .containsExactlyInAnyOrderEntriesOf(Map.ofEntries(
                        Map.entry("lossyKey", "[1, refused, 1, refused]"),
                        Map.entry("valueThroughAList", "[1.0, refused]"),
                        Map.entry("loaderReadsOnlyItsKey", "[3, 3]"),
                        Map.entry("equalLoadersShareAnEntry", "[11, 11]"),
                        Map.entry("checkThenPut", "[1, 1, refused, 1, refused]"),
                        Map.entry("askingWhatIsThere", "[refused, 1 1, refused, refused]"),
                        Map.entry("putBeforeAnothersLoad", "[put, refused]"),
                        Map.entry("tableOfAnInitializer", "[2 null 2, refused, refused]"),
                        Map.entry("bulkLoads", "[{a=1} {a=loaded a}, {a=1} {a=loaded a}, {all=1}]"),
                        Map.entry("invalidation", "[2]"),
                        Map.entry("failingLoader", "[ExecutionException, 1]"),
                        Map.entry("futures", "[1, 1, 2]"),
                        Map.entry("overrides", "[refused, refused, refused]"),
                        Map.entry("ownThreads", "[0]"),
                        Map.entry("helperThatDoesNotAlwaysStore", "[null, NumberFormatException, 1000]"),
                        Map.entry("boundedView", "[1]"),
                        Map.entry("weakKeys", "[true false, true false]"),
                        Map.entry("valuesThatDiffer", "[ok, refused, ok, refused]"),
                        Map.entry("valuesThatDifferOnlyInSeeds", "[ok, ok, ok, ok, refused]"),
                        Map.entry("missBeforeInvalidation", "[refused]"),
                        Map.entry("invalidationByAnotherCall", "[refused]"),
                        Map.entry("loadIntoATable", "[5, refused]"),
                        Map.entry("tallies", "[refused, refused, refused]")));
    }

    @Test
    void aLibrarysInitializerMayNotKeepAnInputForOtherFunctions() throws IOException {
        assertThat(Probes.run(WORKER, Declared.class.getName()))
                .isEqualTo(Map.of("function", "true", "librarysInitializer", "false"));
    }

    @Test
    void whatMainChangesIsTracedToEveryFieldThatReachesIt() throws IOException {
        assertThat(Probes.run(MAIN, Mains.class.getName()))
                .isEqualTo(Map.ofEntries(
                        Map.entry("buildsAndRegisters", "[org.library.Catalog.UNITS]"),
                        Map.entry("fillsADirectBuffer", "[com.acme.Mains.PRICES]"),
                        Map.entry("fillsAView", "[com.acme.Mains.RATES]"),
                        Map.entry("assigns", "[com.acme.Mains$Settings.scale]"),
                        Map.entry("changesAnAlias", "[com.acme.Mains$Settings.CURVES, com.acme.Mains$Settings.USD]"),
                        Map.entry("configuresALibrary", "[com.acme.Mains.MAPPER]"),
                        Map.entry("seedsAGenerator", "[com.acme.Mains.DICE]"),
                        Map.entry("setsAThreadsField", "[com.acme.Mains$Job.shock]"),
                        Map.entry("hasALibraryFillItsMap", "[com.acme.Mains.QUOTES]"),
                        Map.entry("fillsOnAPoolsThread", "[com.acme.Mains.FACTORS]"),
                        Map.entry("fillsACache", "[]"),
                        Map.entry("preloadsACache", "[com.acme.Mains.PRELOADED]"),
                        Map.entry("preloadsACacheByReference", "[com.acme.Mains.OVERRIDES]"),
                        Map.entry("registers", "[org.library.Tables.ENTRIES]"),
                        Map.entry("editsADocument", "[com.acme.Mains.LEDGER]"),
                        Map.entry("writesToItsThreadsCopy", "[com.acme.Mains.LOCAL]")));
    }

    @Test
    void aLibraryMayNotKeepWhatItReadsOnFirstUse() throws IOException {
        Map<String, String> outcomes = Probes.run(WORKER, Loads.class.getName());

        assertThat(outcomes.get("intoAField")).startsWith(Probes.REFUSED).contains("org.library.Catalog.holidays");
        assertThat(outcomes.get("intoAMap")).startsWith(Probes.REFUSED).contains("org.library.Catalog.LOADED");
        assertThat(outcomes).containsEntry("withoutKeeping", "true");
    }
}

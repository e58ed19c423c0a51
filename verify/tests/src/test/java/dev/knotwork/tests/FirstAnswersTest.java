package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A first answer cannot be computed again, so neither an upgrade nor forgetting may replace one.
 *
 * <p>The fixture is the folder of a lone coordinator of commit ca269c89, after {@code Fixings 1}, with what that printed.
 * Never make it again with a later build. If this test fails, a change has altered a first answer's key or encoding.
 */
class FirstAnswersTest {
    private static final String FIXTURE = "first-answers-0.1.0.zip";

    @Test
    void theyOutlastAnUpgradeAndForgettingAndGoOnlyWhenAskedFor() throws Exception {
        UserProgram program = UserProgram.named("Fixings");
        try (ReleasedFolder folder = ReleasedFolder.open(FIXTURE)) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();

            assertOnlyTheOrdinaryResultDiffers(released, printed(cluster, program, 1));
            List<String> later = printed(cluster, program, 2);

            assertThat(forget(cluster)).contains("To free them, give --first-answers");
            cluster.killAll();
            cluster.restart();
            assertOnlyTheOrdinaryResultDiffers(released, printed(cluster, program, 1));
            assertOnlyTheOrdinaryResultDiffers(later, printed(cluster, program, 2));

            assertThat(forget(cluster, "--first-answers")).doesNotContain("To free them");
            assertThat(printed(cluster, program, 1)).doesNotContainAnyElementsOf(released);
            assertThat(printed(cluster, program, 2)).doesNotContainAnyElementsOf(later);
        }
    }

    /** Its fixture was made in the same way, by {@code SortedMemo}. */
    @Test
    void oneIsFoundAfterAnUpgradeAlthoughItsArgumentsCacheIsFilled() throws Exception {
        Printed printed = aroundUpgrade("SortedMemo", "sorted-memo-0.1.0.zip");

        assertThat(printed.after).isEqualTo(printed.before);
    }

    @Test
    void oneWhoseLargeArgumentCameThroughAnotherFunctionIsFoundOrElseRefusedUntilNewOnesAreAllowed() throws Exception {
        UserProgram program = UserProgram.named("Relayed");
        try (ReleasedFolder folder = ReleasedFolder.open("relayed-0.1.0.zip")) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();

            Command.Result refused = cluster.knotwork("run", program.jar()).await();
            assertThat(refused.out().lines()).isEqualTo(released.subList(0, 3));
            assertThat(refused.err()).contains("several of one Relayed$Desk", "drop --allow-new Relayed.marks");

            assertThat(cluster.knotwork("drop", "--allow-new", "Relayed.marks")
                            .await()
                            .output())
                    .contains("Allowed");
            assertThat(cluster.run(program).lines()).hasSize(4).containsAll(released.subList(0, 3));
        }
    }

    @Test
    void oneIsFoundAfterAnUpgradeAlthoughTheReleaseCopiedAConstantThatItCannotRead() throws Exception {
        Printed printed = aroundUpgrade("Marker", "marker-0.1.0.zip");

        assertThat(printed.after).isEqualTo(printed.before);
    }

    /** Its fixture is of the same commit on JDK 25.0.1, whose zone rules later updates have replaced. */
    @Test
    void thoseOfEachZoneAreFoundAfterAnUpgradeOnAnUpdatedJdk() throws Exception {
        Printed printed = aroundUpgrade("Zoned", "zoned-0.1.0.zip");

        assertThat(printed.after).isEqualTo(printed.before);
    }

    @Test
    void oneThatAReleaseSavedInAnotherZoneIsNotMadeAgain() throws Exception {
        String source = UserProgram.sourceOf("Zoned")
                .replace("Asia/Tokyo", "America/Lima")
                .replace(
                        "System.out.println(fixing());",
                        "try { System.out.println(fixing()); } catch (RuntimeException e) { System.out.println(e); }");

        Printed printed = aroundUpgrade(UserProgram.ofSource("Zoned", source), "zoned-0.1.0.zip");

        assertThat(printed.after).startsWith(printed.before.getFirst());
        assertThat(printed.after.get(1)).contains("other settings", "drop --allow-new Zoned.fixing");
    }

    /** Commit 17e28782 wrote this fixture on JDK 25.0.1, by {@code Versioned 25.0.1 1 2}. */
    @Test
    void oneThatAReleaseTiedToAnotherJdkIsRefusedUntilThatAsksForItOrNewOnesAreAllowed() throws Exception {
        UserProgram program = UserProgram.named("Versioned");
        String updated = System.getProperty("java.version") + " ";
        try (ReleasedFolder folder = ReleasedFolder.open("versioned-17e28782.zip")) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();

            List<String> lines = cluster.run(program, "25.9", 1, 3).lines().toList();
            assertThat(lines.getFirst()).contains("once on the JDK", "drop --allow-new Versioned.fixing");
            assertThat(lines.getLast()).as("a call that the release never made").startsWith(updated);

            assertThat(cluster.run(program, "25.0.1", 1).lines()).containsExactly(released.getFirst());
            assertThat(cluster.run(program, "25.9", 1, 2))
                    .startsWith(released.getFirst())
                    .contains("--allow-new");

            cluster.knotwork("drop", "--allow-new", "Versioned.fixing").await().output();
            assertThat(cluster.run(program, "25.9", 1, 2)).startsWith(released.getFirst() + "\n" + updated);
        }
    }

    @Test
    void soIsOneWhereTheReleaseCopiedAConstantThatItCanRead() throws Exception {
        Printed printed = aroundUpgrade("ReadMarker", "read-marker-0.1.0.zip");

        assertThat(printed.after).isEqualTo(printed.before);
    }

    /** Commit 17e28782 wrote this fixture. It named the constant, in what is still the current encoding. */
    @Test
    void soIsOneThatTheNextReleaseSavedInItsOwnEncoding() throws Exception {
        Printed printed = aroundUpgrade("ReadMarker", "read-marker-17e28782.zip");

        assertThat(printed.after).isEqualTo(printed.before);
    }

    @Test
    void aBuildThatMayHaveLostItsOldKeysIsRefusedUntilTheOldResultsAreGone() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static boolean lacks() { return Main.class.getResource("absent.txt") == null; }
                public static void main(String[] args) {
                    try { System.out.print(lacks()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """);
        try (ReleasedFolder folder = ReleasedFolder.open(FIXTURE)) {
            TestCluster cluster = folder.cluster();

            assertThat(cluster.run(program)).contains("pom.xml", "drop --allow-new Main.lacks");
            forget(cluster, "--first-answers");
            assertThat(cluster.run(program)).isEqualTo("true");
        }
    }

    @Test
    void aLargeArgumentThatEqualsAnOldOneButSharesOtherPartsGetsNoSecondAnswer() throws Exception {
        String source = UserProgram.sourceOf("Relayed").replace("backwards(book(_ -> desk))", "value(book(_ -> one))");
        try (ReleasedFolder folder = ReleasedFolder.open("relayed-0.1.0.zip")) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();

            String unasked = source.replace("System.out.println(value(book));", "");
            Command.Result refused = cluster.knotwork(
                            "run", UserProgram.ofSource("Relayed", unasked).jar())
                    .await();
            assertThat(refused.out().lines()).isEqualTo(released.subList(1, 3));
            assertThat(refused.err()).contains("which equal parts", "drop --allow-new Relayed.marks");

            assertThat(cluster.run(UserProgram.ofSource("Relayed", source)).lines())
                    .containsExactly(released.get(0), released.get(1), released.get(2), released.get(0));
        }
    }

    @Test
    void aHashTableThatAnEarlierReleaseOrderedByChanceGetsNoSecondAnswer() throws Exception {
        String source = UserProgram.sourceOf("Relayed").replace("System.out.println(backwards(book(_ -> desk)));", """
                for (List<?> keys : List.of(List.of("EUR", "USD"), List.of(java.time.Month.MAY, java.time.Month.JUNE),
                        List.of(java.util.Currency.getInstance("EUR"), java.util.Currency.getInstance("USD")))) {
                    try {
                        System.out.println(marks("new", List.of(new Trade("", new java.util.HashSet<>(keys)))).substring(0, 3));
                    } catch (dev.knotwork.KnotworkException e) {
                        System.out.println(e.getMessage().contains("the order that a hash table") ? "refused" : e);
                    }
                }
                """);

        Printed printed = aroundUpgrade(UserProgram.ofSource("Relayed", source), "relayed-0.1.0.zip");

        assertThat(printed.after).hasSize(6).endsWith("new", "refused", "refused");
    }

    @Test
    void oneIsFoundAfterAnUpgradeAlthoughTheListOfCachesIsReordered() throws Exception {
        Printed printed = aroundUpgrade(listing("org.Curve.b\norg.Curve.c\norg.Curve.a\n"), "listed-0.1.0.zip", "SOFR");

        assertThat(printed.after).isEqualTo(printed.before);
    }

    @Test
    void oneIsRefusedAndNotReplacedIfAnEntryHasLeftTheListOfCaches() throws Exception {
        try (ReleasedFolder folder = ReleasedFolder.open("listed-0.1.0.zip")) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();

            Command.Result refused = cluster.knotwork(
                            "run", listing("org.Curve.a\n").jar(), "SOFR")
                    .await();
            assertThat(refused.out()).isEmpty();
            assertThat(refused.err()).contains("the list of caches", "drop --allow-new Listed.");

            UserProgram whole = listing("org.Curve.a\norg.Curve.b\n");
            assertThat(cluster.run(whole, "SOFR").lines()).isEqualTo(released);
            assertThat(cluster.run(whole, "ESTR")).startsWith("ESTR read at");
            assertThat(cluster.run(listing("org.Curve.a\n"), "SOFR").lines()).isEqualTo(released);

            // A function that is dropped has no old answers to miss.
            cluster.knotwork("drop", "Listed.fixing").await().output();

            assertThat(cluster.run(UserProgram.named("Listed"), "SOFR"))
                    .startsWith("SOFR read at")
                    .doesNotContain(released);
        }
    }

    @Test
    void aMapsNewItemsAreNotRefusedBeforeItsFirstHasFoundAnOldAnswer() throws Exception {
        String source = UserProgram.sourceOf("Listed")
                .replace(
                        "System.out.println(fixing(args[0]))",
                        "dev.knotwork.Knotwork.map(java.util.List.of(args), Listed::fixing).forEach(System.out::println)");
        UserProgram program = LastingAnswersTest.withResource(
                UserProgram.ofSource("Listed", source), "META-INF/knotwork/caches", "org.Curve.a\norg.Curve.b\n");

        Printed printed = aroundUpgrade(program, "listed-0.1.0.zip", "SOFR", "A", "B", "C", "D", "E", "F", "G");

        assertThat(printed.after).hasSize(8).startsWith(printed.before.getFirst());
    }

    @Test
    void oneOfTheLastReleaseIsRefusedOnceAnotherThatItCallsMayHaveBeenFreed() throws Exception {
        UserProgram program = UserProgram.named("Booked");
        try (ReleasedFolder folder = ReleasedFolder.open("booked-02897ca5.zip")) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();
            cluster.knotwork("drop", "--keep", "Booked.booked").await().output();
            assertThat(cluster.run(program).lines()).isEqualTo(released);

            cluster.knotwork("forget", "--first-answers", "--older-than=9000d")
                    .await()
                    .output();

            Command.Result refused = cluster.knotwork("run", program.jar()).await();
            assertThat(refused.out().lines()).containsExactly(released.getFirst());
            assertThat(refused.err()).contains("may have freed", "drop --keep Booked.booked");
        }
    }

    @Test
    void oneOfTheLastReleaseIsNotReplacedAfterAnEditElsewhere() throws Exception {
        UserProgram program = UserProgram.named("Quoted");
        String source = UserProgram.sourceOf("Quoted");
        UserProgram edited = UserProgram.ofSource("Quoted", source.replace("{1}", "{2}"));
        try (ReleasedFolder folder = ReleasedFolder.open("quoted-02897ca5.zip")) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();

            assertThat(cluster.run(edited, "SOFR", "feed:SOFR").lines())
                    .hasSize(2)
                    .allMatch(line -> line.contains("drop --allow-new Knot.acceptFirstAnswer"));
            assertThat(cluster.run(program, "SOFR", "feed:SOFR", "ESTR", "feed:ESTR")
                            .lines())
                    .containsAll(released)
                    .allMatch(line -> line.contains(" read at "));
            assertThat(cluster.run(UserProgram.ofSource("Quoted", source + "class Other {}"), "SOFR", "feed:SOFR")
                            .lines())
                    .isEqualTo(released);

            cluster.knotwork("drop", "--allow-new", "Knot.acceptFirstAnswer")
                    .await()
                    .output();
            assertThat(cluster.run(edited, "SONIA", "SOFR"))
                    .startsWith("SONIA read at")
                    .contains("drop Quoted.fixing`");
        }
    }

    private static UserProgram listing(String caches) throws Exception {
        return LastingAnswersTest.withResource(UserProgram.named("Listed"), "META-INF/knotwork/caches", caches);
    }

    private record Printed(List<String> before, List<String> after) {}

    private static Printed aroundUpgrade(String program, String fixture) throws Exception {
        return aroundUpgrade(UserProgram.named(program), fixture);
    }

    private static Printed aroundUpgrade(UserProgram program, String fixture, Object... arguments) throws Exception {
        try (ReleasedFolder folder = ReleasedFolder.open(fixture)) {
            TestCluster cluster = folder.cluster();
            List<String> released = folder.printed();
            return new Printed(released, cluster.run(program, arguments).lines().toList());
        }
    }

    private static void assertOnlyTheOrdinaryResultDiffers(List<String> before, List<String> after) {
        assertThat(after.getFirst()).isNotEqualTo(before.getFirst());
        assertThat(after.subList(1, after.size())).isEqualTo(before.subList(1, before.size()));
    }

    private static List<String> printed(TestCluster cluster, UserProgram program, int edition) throws Exception {
        return cluster.run(program, edition).lines().toList();
    }

    private static String forget(TestCluster cluster, String... options) throws Exception {
        return cluster.knotwork("forget", "--older-than=0s", options).await().output();
    }
}

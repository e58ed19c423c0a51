package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Records, immutable objects and literals stay who they are in a program that could tell. */
class ComparedByIdentityTest extends OnSharedCluster {
    private static final String LEGS = """
            record Leg(int amount) { static final Leg NONE = new Leg(0); }

            @Knot static Leg last(List<Leg> legs) { return legs.isEmpty() ? Leg.NONE : legs.getLast(); }
            @Knot static List<Leg> turned(List<Leg> legs) { return List.copyOf(legs.reversed()); }
            """;

    private static void check(String members) throws Exception {
        UserProgram program = Snippets.program(members);
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void aRecordStaysOneInArgumentsResultsConstantsAndRefs() throws Exception {
        check(LEGS + """
                @Knot static long others(List<Leg> legs, Leg skip) { return legs.stream().filter(leg -> leg != skip).count(); }
                @Knot static boolean isNone(Leg leg) { return leg == Leg.NONE; }
                @Knot static Leg same(Leg leg) { return leg; }
                @Knot static Leg first(Ref<List<Leg>> legs) { return legs.get().getFirst(); }

                public static void main(String[] args) {
                    for (int size : List.of(3, 100_000)) {
                        List<Leg> made = upTo(size).stream().map(i -> new Leg(i / 2)).toList();
                        for (List<Leg> legs : List.of(made, new ArrayList<>(made))) {
                            Leg one = legs.getFirst();
                            System.out.println(List.of(others(legs, one), others(legs, new Leg(0)), last(legs) == legs.getLast(),
                                    same(one) == one, first(Ref.of(legs)) == one, isNone(one), isNone(Leg.NONE),
                                    last(List.of()) == Leg.NONE));
                        }
                    }
                }
                """);
    }

    @Test
    void aResultFromBeforeTheFirstComparisonIsNotReused() throws Exception {
        String main = "public static void main(String[] args) { var legs = List.of(new Leg(7), new Leg(7)); %s }";
        check(LEGS + main.formatted("System.out.print(turned(legs));"));
        check(LEGS + main.formatted("Leg last = legs.get(1); System.out.print(turned(legs).get(0) == last);"));
    }

    @Test
    void aComparisonOfAnyObjectsLeavesRecordsAsValues() throws Exception {
        check("""
                record Tenor(int months) {}
                static final class Bond { private Tenor last; Tenor last() { if (last == null) last = new Tenor(3); return last; } }
                static boolean same(Object a, Object b) { return a == b || a.equals(b); }
                @Knot static Tenor last(Bond bond) { return bond.last(); }
                public static void main(String[] args) { System.out.print(last(new Bond())); }
                """);
    }

    @Test
    void soDoAnImmutableObjectWithEqualsAndALiteral() throws Exception {
        check("""
                static final class Tenor {
                    final int months;
                    Tenor(int months) { this.months = months; }
                    public boolean equals(Object other) { return other instanceof Tenor tenor && tenor.months == months; }
                    public int hashCode() { return months; }
                }
                record Trade(String currency) {}

                @Knot static Tenor longer(Tenor one, Tenor other) { return one.months > other.months ? one : other; }
                @Knot static int days(String currency) { return currency == "GBP" ? 365 : 360; }
                @Knot static int daysOf(Trade trade) { return days(trade.currency()); }
                @Knot static String home() { return "GBP"; }

                public static void main(String[] args) {
                    Tenor one = new Tenor(3), other = new Tenor(3);
                    System.out.println(List.of(longer(one, other) == other, longer(one, other) == one, home() == "GBP"));
                    for (String currency : List.of("GBP", new String("GBP"), "GBP", "EUR")) {
                        System.out.println(days(currency) + " " + daysOf(new Trade(currency)));
                    }
                }
                """);
    }
}

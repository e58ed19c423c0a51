package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Where a copy could compare otherwise than its original, the program gets plain Java's answer or an error. */
class EqualValuesTest extends OnSharedCluster {
    private static final String SHOW = """
            static void show(Supplier<Object> work) {
                try {
                    System.out.println(work.get());
                } catch (KnotworkException e) {
                    System.out.println(e.getMessage().replaceAll("(?s).*(two equal values of \\\\S+).*Main.java:\\\\d+.*", "$1"));
                }
            }
            """;

    private static final String QUOTES = """
            static final class Quote {
                final double bid;
                Quote(double bid) { this.bid = bid; }
                public boolean equals(Object other) { return this == other || other instanceof Quote that && bid == that.bid; }
                public int hashCode() { return Double.hashCode(bid); }
            }
            record Tick(float bid) {
                public boolean equals(Object other) { return this == other || other instanceof Tick that && bid == that.bid; }
            }
            record Boxed(Object held) {
                public boolean equals(Object other) {
                    return other instanceof Boxed that && (held == that.held || (double) held == (double) that.held);
                }
            }
            record Book(Quote quote) {}
            record Sound(double bid) {}

            @Knot static int index(List<?> all, Object wanted) { return all.indexOf(wanted); }
            """;

    @Test
    void aVariableOfEqualsIsCheckedUnlessItIsAShortcut() throws Exception {
        UserProgram program = program(SHOW + """
                static boolean alike(Object one, Object other) { return one == other || one.equals(other); }
                record Local(Long id) { public boolean equals(Object other) { Long own = id, its = ((Local) other).id; return id != null && own == its; } }
                record Sound(Long id) { public boolean equals(Object other) { return alike(id, ((Sound) other).id); } }

                @Knot static boolean equal(Object one, Object other) { return one.equals(other); }

                public static void main(String[] args) {
                    Long id = 1000L;
                    show(() -> equal(new Local(id), new Local(id)));
                    show(() -> equal(new Sound(id), new Sound(id)));
                }
                """);

        assertThat(cluster.run(program).lines()).containsExactly("two equal values of java.lang.Long", "true");
    }

    @Test
    void anObjectThatEqualsOnlyItselfKeepsItsIdentity() throws Exception {
        UserProgram program = program(QUOTES + """
                @Knot static int distinct(List<?> all) { return new LinkedHashSet<>(all).size(); }
                @Knot static int tickIndex(List<Tick> all, Tick wanted) { return all.indexOf(wanted); }
                @Knot static Map<Object, Integer> ranks(List<?> all) { return Map.of(all.getLast(), 7); }
                @Knot static Object last(Ref<List<Object>> all) { return all.get().getLast(); }

                public static void main(String[] args) {
                    List<Supplier<Object>> kinds = List.of(() -> new Quote(Double.NaN), () -> new Tick(Float.NaN),
                            () -> new Book(new Quote(Double.NaN)), () -> new Sound(Double.NaN),
                            () -> new Boxed(Double.valueOf(Double.NaN)));
                    for (Supplier<Object> kind : kinds) {
                        Object thin = kind.get();
                        for (int size : List.of(1, 60_000)) {
                            List<Object> made = Stream.concat(upTo(size).stream().map(i -> i == 0 ? kind.get() : new Quote(i)), Stream.of(thin)).toList();
                            for (List<Object> all : List.of(made, new ArrayList<>(made))) {
                                System.out.println(List.of(index(all, thin), distinct(all), ranks(all).getOrDefault(thin, -1),
                                        all.indexOf(last(Ref.of(all)))));
                            }
                        }
                        System.out.println(distinct(List.of(thin, thin)));
                    }
                    Tick tick = new Tick(Float.NaN);
                    System.out.println(tickIndex(List.of(new Tick(1), tick), tick));
                }
                """);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void aProgramWithAFirstAnswerIsRefusedSuchAnObject() throws Exception {
        String printed = cluster.run(program(SHOW + QUOTES + """
                @Knot(acceptFirstAnswer = true) static int feed() { return 1; }

                public static void main(String[] args) {
                    for (Object one : List.of(new Quote(Double.NaN), new Tick(Float.NaN), new Quote(1), new Sound(Double.NaN))) {
                        show(() -> index(List.of(one), one));
                    }
                }
                """));

        assertThat(printed.lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("Main$Quote in it holds NaN"),
                        line -> assertThat(line).contains("Main$Tick in it holds NaN"),
                        line -> assertThat(line).isEqualTo("0"),
                        line -> assertThat(line).isEqualTo("0"));
    }

    @Test
    void comparingEqualValuesWhoseIdentityDoesNotTravelIsRefused() throws Exception {
        String printed = cluster.run(program(SHOW + """
                record Leg(int amount) { static final Leg NONE = new Leg(0); }

                @Knot(acceptFirstAnswer = true) static Leg last(List<Leg> legs) { return legs.getLast(); }
                @Knot static boolean same(Object one, Object other) {
                    try { return one == other; } catch (RuntimeException hidden) { return false; }
                }
                @Knot static boolean isNone(Leg leg) { return Leg.NONE == leg; }
                @Knot static int days(String currency) { return currency != "GBP" ? 360 : 365; }

                public static void main(String[] args) {
                    List<Leg> legs = List.of(new Leg(1), new Leg(10));
                    show(() -> last(legs) == legs.getLast());
                    show(() -> isNone(Leg.NONE));
                    show(() -> days("GBP"));
                    for (Object one : List.of(List.of(legs), java.time.LocalDate.EPOCH, 1000, 2.5)) {
                        show(() -> same(one, one));
                    }
                }
                """));

        assertThat(printed.replace("two equal values of ", "").lines())
                .containsExactly(
                        "Main$Leg",
                        "Main$Leg",
                        "java.lang.String",
                        "java.util.ImmutableCollections$List12",
                        "java.time.LocalDate",
                        "java.lang.Integer",
                        "java.lang.Double");
    }

    @Test
    void soIsComparingStringsThatAreNotInternedOrRecordsAsObjects() throws Exception {
        String printed = cluster.run(program(SHOW + """
                record Leg(int amount) {}

                record Book(String name) {
                    public boolean equals(Object other) { return other instanceof Book that && name == that.name; }
                }

                record Trade(Leg leg) {
                    public boolean equals(Object other) { return other instanceof Trade that && that.leg() == leg; }
                }

                @Knot static boolean has(List<?> all, Object one) { return all.contains(one); }
                @Knot static boolean sameName(String one, String other) { return one == other; }
                @Knot static boolean same(Object one, Object other) { return one == other; }

                public static void main(String[] args) {
                    String name = new String("GBP");
                    Leg leg = new Leg(1);
                    show(() -> sameName(name, name));
                    show(() -> same(leg, leg));
                    show(() -> sameName(name, "GBP"));
                    show(() -> has(List.of(new Book(name)), new Book(name)));
                    show(() -> has(List.of(new Trade(leg)), new Trade(leg)));
                }
                """));

        assertThat(printed.lines())
                .containsExactly(
                        "two equal values of java.lang.String",
                        "two equal values of Main$Leg",
                        "false",
                        "two equal values of java.lang.String",
                        "two equal values of Main$Leg");
    }

    @Test
    void everyOtherComparisonGoesThrough() throws Exception {
        UserProgram program = program("""
                enum Side { BUY }
                record Leg(int amount) {
                    static final Leg NONE = new Leg(0);
                    public boolean equals(Object other) { return is(this, other) || other instanceof Leg leg && leg.amount == amount; }
                }
                static final class Tenor {
                    static final Tenor YEAR = new Tenor(12);
                    final int months;
                    Tenor(int months) { this.months = months; }
                    public boolean equals(Object other) { return other instanceof Tenor tenor && tenor.months == months; }
                    public int hashCode() { return months; }
                }

                static boolean is(Object one, Object other) { return one == other; }
                @Knot(acceptFirstAnswer = true) static int feed() { return 1; }
                @Knot static boolean same(Object one, Object other) { return is(one, other); }
                @Knot static boolean isYear(Tenor tenor) { return tenor == Tenor.YEAR; }
                @Knot static List<Boolean> local(Leg leg) {
                    Leg best = Leg.NONE;
                    String none = "";
                    Random random = new Random(1);
                    return List.of(best == Leg.NONE, Leg.NONE == best, leg == Leg.NONE, none == "", leg.equals(leg), is(random, random));
                }

                public static void main(String[] args) {
                    for (Object one : List.of(Side.BUY, 5, true, 'x', String.class, new int[1], new ArrayList<>())) {
                        System.out.println(same(one, one));
                    }
                    System.out.println(List.of(same(new Leg(1), new Leg(2)), same("a", "b"), same(null, null),
                            same(new ArrayList<>(), new ArrayList<>()), isYear(Tenor.YEAR), isYear(new Tenor(12)), local(new Leg(3))));
                }
                """);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }
}

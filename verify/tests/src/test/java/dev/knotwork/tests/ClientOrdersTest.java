package dev.knotwork.tests;

import static dev.knotwork.tests.HiddenStateTest.SHOW;
import static dev.knotwork.tests.Snippets.program;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.guard.jdk.ClassLocation;
import java.io.File;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A {@code Cluster} client has hash codes of enums and orders of its own, so no answer may depend on the workers'. */
class ClientOrdersTest extends OnSharedCluster {
    private static final String KINDS = SHOW + """
            enum Kind { EUR, USD, GBP, JPY, CHF, SEK, NOK }
            record Scenario(Kind kind, int number) {}
            static final Map<String, Integer> RATES = Map.of("EUR", 1, "USD", 2, "GBP", 3, "JPY", 4);
            static <M extends Map<Kind, Integer>> M filled(M table) {
                for (Kind kind : Kind.values()) table.put(kind, kind.ordinal());
                return table;
            }
            """;

    @Test
    void ownCodeMayNotTakeAHashCodeThatComesOfAnEnum() throws Exception {
        List<String> lines = clientLines(program(KINDS + """
                @Knot static int hash(Object value) { return value.hashCode(); }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        for (Object value : List.of(Kind.EUR, new Scenario(Kind.EUR, 1), List.of(1, java.time.Month.MAY),
                                Currency.getInstance("EUR"))) {
                            show(() -> cluster.call(() -> hash(value)));
                        }
                        show(() -> cluster.call(() -> Objects.hash(1, Main.class)));
                        show(() -> cluster.call(() -> hash(Kind.EUR.name()) + filled(new HashMap<>()).get(Kind.USD)));
                    }
                }
                """));

        assertThat(lines.subList(0, 5)).allMatch(line -> line.matches(".*hash code.*Main.java:\\d+.*name.*"));
        assertThat(lines.get(5)).isEqualTo("" + ("EUR".hashCode() + 1));
    }

    @Test
    void aResultMayNotDependOnAnOrderThatTheClientDraws() throws Exception {
        List<String> lines = clientLines(program(KINDS + """
                static long neighbours(Collection<Kind> all) {
                    List<Kind> kinds = new ArrayList<>(all);
                    return IntStream.range(1, kinds.size())
                            .mapToLong(i -> 1L << (kinds.get(i).ordinal() + 1) * (kinds.get(i - 1).ordinal() + 1)).sum();
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> "" + RATES));
                        show(() -> cluster.call(() -> new LinkedHashMap<>(RATES)));
                        show(() -> cluster.call(() -> Set.of("a", "b", "c").iterator().next()));
                        show(() -> cluster.call(() -> String.join("", Set.of("a", "b"))));
                        show(() -> cluster.call(() -> new ArrayList<>(Set.of("a", "b"))));
                        show(() -> cluster.call(() -> neighbours(Set.of(Kind.values()))));
                        show(() -> cluster.call(() -> neighbours(filled(new HashMap<>()).keySet())));
                        show(() -> cluster.call(() -> "" + filled(new HashMap<>()).keySet().parallelStream().toList()));
                        show(() -> cluster.call(() -> "" + filled(new ConcurrentHashMap<>())));
                        show(() -> cluster.call(() -> "" + filled(new Hashtable<>())));
                        show(() -> cluster.call(() -> "" + Stream.of(TimeUnit.values()).map(List::of).collect(Collectors.toSet())));
                        show(() -> cluster.call(() -> RATES.values().stream().mapToInt(rate -> rate).sum()
                                + filled(new HashMap<>()).values().parallelStream().mapToInt(n -> n).sum()));
                        show(() -> cluster.call(() -> new TreeMap<>(RATES) + " " + new EnumMap<>(filled(new ConcurrentHashMap<>())).size()));
                        show(() -> new TreeMap<>(cluster.call(() -> new HashMap<>(RATES))));
                    }
                }
                """));

        assertThat(lines.subList(0, 11)).allMatch(line -> line.matches(".*Main.java:\\d+.*order.*TreeMap.*"));
        assertThat(lines.subList(11, lines.size()))
                .containsExactly("31", "{EUR=1, GBP=3, JPY=4, USD=2} 7", "{EUR=1, GBP=3, JPY=4, USD=2}");
    }

    @Test
    void norOnThatOfKeysWhichShareABucketNorAfterManyCallsThatDidNot() throws Exception {
        List<String> lines = clientLines(program(KINDS + """
                static Map<Kind, Integer> crowded() {
                    Map<Kind, Integer> table = new HashMap<>(1, 100);
                    table.put(Kind.EUR, 1);
                    table.put(Kind.USD, 2);
                    return table;
                }
                @Knot static int pick(int call) {
                    int picked = 0;
                    for (int rate : RATES.values()) picked = call < 0 ? rate : picked + rate;
                    return picked;
                }

                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> "" + crowded().keySet().iterator().next()));
                        show(() -> cluster.call(() -> crowded().values().stream().findFirst().orElseThrow()));
                        cluster.mapRange(0, 4000, call -> pick(call));
                        for (int call : List.of(-1, -2)) show(() -> cluster.call(() -> pick(call)));
                        show(() -> cluster.call(() -> {
                            Map<Kind, Integer> table = filled(crowded());
                            table.entrySet().forEach(entry -> entry.setValue(2 * entry.getValue()));
                            table.values().removeIf(value -> value % 4 == 0);
                            return "" + new TreeMap<>(table);
                        }));
                    }
                }
                """));

        assertThat(lines.subList(0, 4)).allMatch(line -> line.contains("depends on the order"));
        assertThat(lines.getLast()).isEqualTo("{USD=2, JPY=6, SEK=10}");
    }

    @Test
    void whatRunHasSavedDoesNotGetAClientPastTheChecks() throws Exception {
        UserProgram program = program(KINDS + """
                @Knot static String keys() { return "" + RATES.keySet(); }
                @Knot static String outer() { return keys(); }
                @Knot static int hash() { return Kind.EUR.hashCode(); }
                public static void main(String[] args) throws Exception {
                    if (args.length > 0) {
                        System.out.print(args[0].equals("hash") ? hash() == Kind.EUR.hashCode() : outer().equals("" + RATES.keySet()));
                        return;
                    }
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> outer()));
                        show(() -> cluster.call(() -> hash()));
                    }
                }
                """);

        assertThat(cluster.knotwork("run", program.jar(), "order").await().output())
                .isEqualTo("true");
        assertThat(cluster.knotwork("run", program.jar(), "hash").await().output())
                .isEqualTo("true");
        assertThat(clientLines(program))
                .satisfiesExactly(
                        line -> assertThat(line).contains("order of a Map.of"),
                        line -> assertThat(line).contains("hash code"));
    }

    @Test
    void aFirstAnswerMayLookUpInSuchATableAndNotGoThroughIt() throws Exception {
        List<String> lines = clientLines(program(KINDS + """
                @Knot(acceptFirstAnswer = true) static String listed(Map<?, ?> table) { return "" + new ArrayList<>(table.keySet()); }
                @Knot(acceptFirstAnswer = true) static String own() { return "" + filled(new HashMap<>()); }
                @Knot(acceptFirstAnswer = true) static String sorted(Map<Kind, Integer> table) {
                    return table.get(Kind.GBP) + " " + new TreeMap<>(table).firstKey() + " " + new TreeSet<>(RATES.keySet());
                }
                public static void main(String[] args) throws Exception {
                    Map<Kind, Integer> byKind = filled(new HashMap<>());
                    Map<String, Integer> rates = Map.of("a", 1, "b", 2, "c", 3);
                    rates.forEach((_, _) -> {});
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> listed(RATES)));
                        show(() -> cluster.call(() -> listed(rates)));
                        show(() -> cluster.call(() -> listed(byKind)));
                        show(() -> cluster.call(() -> own()));
                        show(() -> cluster.call(() -> sorted(byKind)));
                    }
                }
                """));

        assertThat(lines.subList(0, 4))
                .allMatch(line -> line.matches(".*goes through.*Main.java:\\d+.*first answer.*"));
        assertThat(lines.get(4)).isEqualTo("2 EUR [EUR, GBP, JPY, USD]");
    }

    /** The keys share one bucket, so their order is the one in which they were added. */
    @Test
    void aFirstAnswerIsAskedOnceWhateverOrderAClientGivesATable() throws Exception {
        UserProgram program = program(KINDS + """
                record Desk(Kind kind) { @Override public int hashCode() { return 0; } }
                @Knot(acceptFirstAnswer = true) static long margin(Object table) { return new Random().nextLong(); }
                static Set<Desk> desks(Kind... kinds) { return Stream.of(kinds).map(Desk::new).collect(Collectors.toSet()); }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        for (Set<Desk> desks : List.of(desks(Kind.EUR, Kind.USD), desks(Kind.USD, Kind.EUR))) {
                            Ref<Set<Desk>> stored = Ref.of(desks);
                            System.out.println(cluster.call(() -> margin(desks)) + " " + cluster.call(() -> margin(stored)));
                        }
                    }
                }
                """);

        assertThat(clientLines(program).stream().distinct())
                .singleElement()
                .asString()
                .matches("-?\\d+ -?\\d+");
    }

    @Test
    void aClientAndARunThatRaceShareAFirstAnswerAndAnotherOrderHasItsOwn() throws Exception {
        UserProgram program = program(KINDS + """
                record Desk(Kind kind) { @Override public int hashCode() { return 0; } }
                static Set<Desk> desks(Kind... kinds) { return Stream.of(kinds).map(Desk::new).collect(Collectors.toSet()); }
                @Knot(acceptFirstAnswer = true) static long raced(String dir, Set<Desk> desks) {
                    mark(dir, "asked");
                    Probe.await(dir, "go");
                    return new Random().nextLong();
                }
                @Knot(acceptFirstAnswer = true) static String listed(Set<Desk> desks) { return "" + desks.iterator().next().kind(); }
                public static void main(String[] args) throws Exception {
                    Set<Desk> inRun = desks(Kind.EUR, Kind.USD), desks = desks(Kind.USD, Kind.EUR);
                    if (args.length > 0) {
                        System.out.print(listed(inRun) + listed(desks) + " " + raced(args[0], inRun));
                        return;
                    }
                    String dir = IO.readln();
                    try (Cluster cluster = Cluster.connect()) {
                        var answer = cluster.submit(() -> raced(dir, desks));
                        // Nothing shows that it has joined the other call, so it is given time to begin a body of its own.
                        for (int i = 0; i < 80 && Probe.marks(dir, "asked") < 2; i++) Thread.sleep(100);
                        save(dir, "go", "");
                        System.out.print("EURUSD " + answer.get());
                    }
                }
                """);
        String libraries = System.getProperty("java.class.path")
                .replace(ClassLocation.of(Snippets.class) + File.pathSeparator, "");
        try (Command run = cluster.knotwork("run", "--class-path", libraries, Snippets.classes(program), dir);
                Command client = Snippets.clientAlone(cluster, program)) {
            Snippets.awaitMarks(dir, "asked", 1);
            client.process().getOutputStream().write((dir + "\n").getBytes(UTF_8));
            Snippets.release(client);

            assertThat(client.await().output()).isEqualTo(run.await().output());
        }
    }

    /** The client's libraries have maps of their own, so it is another build. */
    @Test
    void aClientIsToldOfAnotherBuildsFirstAnswerForSuchATable() throws Exception {
        UserProgram program = program(KINDS + """
                @Knot(acceptFirstAnswer = true) static long limit(Map<Kind, Integer> table) { return new Random().nextLong() + table.size(); }
                public static void main(String[] args) throws Exception {
                    Map<Kind, Integer> table = filled(new HashMap<>());
                    if (args.length > 0) {
                        limit(table);
                        return;
                    }
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> cluster.call(() -> limit(table)));
                    }
                }
                """);
        cluster.run(program, "run");

        assertThat(clientLines(program)).singleElement().asString().contains("from another build");
    }

    @Test
    void aFirstAnswerIsAskedOnceWhateverOrderPythonGivesASet() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static String marks(Set<String> names) { return names + " " + new Random().nextLong(); }
                public static void main(String[] args) {}
                """);
        String script = "print(model.call('Main.marks', {'USD', 'EUR', 'JPY', 'GBP', 'CHF', 'SEK'}))";

        assertThat(Snippets.python(cluster, program, script))
                .startsWith("[CHF, EUR, GBP, JPY, SEK, USD]")
                .isEqualTo(Snippets.python(cluster, program, script));
    }

    @Test
    void theJdksOwnTablesDoNotCount() throws Exception {
        List<String> lines = clientLines(program("""
                @Knot(acceptFirstAnswer = true) static String viaFile(String day) throws Exception {
                    Path file = Files.writeString(Files.createTempFile("day", ""), day);
                    return "" + java.time.LocalDate.parse(Files.readString(file));
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.println("" + cluster.call(() -> viaFile("2027-01-05")));
                    }
                }
                """));

        assertThat(lines).containsExactly("2027-01-05");
    }

    @Test
    void aReturnedTableOfEnumsHasTheClientsOrderAndTakesLaterKeysInTheirPlaces() throws Exception {
        List<String> lines = clientLines(program(KINDS + """
                static Map<Scenario, Integer> scenarios() {
                    Map<Scenario, Integer> table = new HashMap<>(1 << 20);
                    for (Kind kind : Kind.values()) table.put(new Scenario(kind, 0), 1);
                    return table;
                }
                static Set<Kind> allBut(Kind missing) {
                    Set<Kind> kinds = new HashSet<>(1 << 20);
                    kinds.addAll(EnumSet.complementOf(EnumSet.of(missing)));
                    return kinds;
                }
                static boolean isInHashOrder(Set<?> keys) {
                    List<Integer> buckets = keys.stream().map(key -> (key.hashCode() ^ key.hashCode() >>> 16) & (1 << 20) - 1).toList();
                    return buckets.equals(buckets.stream().sorted().toList());
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) {
                        show(() -> isInHashOrder(cluster.call(() -> Collections.unmodifiableMap(scenarios())).keySet()));
                        Set<Kind> kinds = cluster.call(() -> allBut(Kind.GBP));
                        kinds.add(Kind.GBP);
                        show(() -> isInHashOrder(kinds) && kinds.getClass() == HashSet.class);
                        show(() -> isInHashOrder(cluster.call(() -> filled(new ConcurrentHashMap<>(700_000))).keySet()));
                    }
                }
                """));

        assertThat(lines).containsExactly("true", "true", "true");
    }

    private static List<String> clientLines(UserProgram program) throws Exception {
        return Snippets.clientAlone(cluster, program).await().output().lines().toList();
    }
}

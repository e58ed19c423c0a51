package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A part of a result that is passed beside it. Its class has no {@code equals}, so a copy would not be found in it. */
class JsonPartsTest extends OnSharedCluster {
    private static final String RETURNING = """
            static final class Desk { final String name; Desk(String name) { this.name = name; } }
            record Book(List<Desk> desks) {}
            static final class Bean {
                int size;
                @Override public boolean equals(Object other) { return other instanceof Bean bean && bean.size == size; }
                @Override public int hashCode() { return size; }
            }
            @Knot static List<Desk> pair(Desk one, Desk other) { return List.of(one, other); }
            @Knot static Bean[] beans(Bean one, Bean other) { return new Bean[] {one, other}; }
            @Knot static List<Book> books(Book one, Book other) { return List.of(one, other); }
            """;

    private static final String MODEL = RETURNING + """
            record Trade(Desk desk) {}

            @Knot static Book book() { return new Book(List.of(new Desk("fx"), new Desk("fx"), new Desk("ir"))); }
            @Knot static int place(Book book, Desk desk) { return book.desks().indexOf(desk); }
            @Knot static boolean share(Book one, Book other) { return one.desks().get(0) == other.desks().get(0); }
            @Knot(acceptFirstAnswer = true) static int firstPlace(Book book, Desk desk) { return place(book, desk); }
            @Knot(acceptFirstAnswer = true) static boolean firstShare(Book one, Book other) { return share(one, other); }
            @Knot static Desk last(Book book) { return book.desks().getLast(); }
            @Knot static Book twice() { Desk desk = new Desk("fx"); return new Book(List.of(desk, desk)); }
            @Knot static boolean holds(Book book, Trade trade) { return book.desks().contains(trade.desk()); }
            @Knot static <K> List<K> keys(Map<K, Integer> map) { return new ArrayList<>(map.keySet()); }
            @Knot static List<Long> longs(Map<Long, Integer> map) { return keys(map); }
            @Knot(acceptFirstAnswer = true) static <K> List<K> firstKeys(Map<K, Integer> map) { return keys(map); }
            @Knot static boolean leads(List<Bean> all, Bean one) { return all.getFirst() == one; }
            @Knot static Bean first(List<Bean> all) { return all.getFirst(); }
            @Knot static int growth(List<Desk> before, List<Desk> after) { return after.size() - before.size(); }
            @Knot static String at(Book book, Desk desk) { return book.desks().get(place(book, desk)).name; }
            @Knot static String names(Trade trade, Desk desk) { return trade.desk().name + desk.name.substring(1); }
            @Knot(acceptFirstAnswer = true) static String firstNames(Trade trade, Desk desk) { return names(trade, desk); }
            @Knot static boolean once(Book book, Desk desk) { return Collections.frequency(book.desks(), desk) == 1; }
            @Knot static List<Bean> mirror(Bean one, Bean other) {
                Bean made = new Bean();
                return List.of(made, one == other ? made : new Bean());
            }
            @Knot static boolean repeats(List<Desk> all) { return all.getFirst() == all.getLast(); }
            @Knot static Set<Map.Entry<String, Integer>> entries() {
                Map<String, Integer> rates = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
                rates.put("usd", 1);
                return rates.entrySet();
            }
            @Knot static boolean hasDollar(Set<Map.Entry<String, Integer>> all) { return all.contains(Map.entry("USD", 1)); }
            @Knot static HashMap<Integer, Integer> table() { var table = new HashMap<Integer, Integer>(64); table.put(1, 0); table.put(16, 0); return table; }
            @Knot(acceptFirstAnswer = true) static int firstKey(HashMap<Integer, Integer> table) { return keys(table).getFirst(); }
            @Knot static boolean isAt(Trade trade, Desk desk) { return trade.desk() == desk; }
            """;

    @Test
    void pythonPassesOneObjectAsOneAndTwoAsTwo() throws Exception {
        assertThat(python("""
                print(model.map("Main.place", [book] * 4, book["desks"] + [{"name": "ir"}]), end=" ")
                print(model.call("Main.share", book, book), model.call("Main.share", book, model.call("Main.book")), end=" ")
                print(book["desks"][2])
                """)).isEqualTo("[0, 1, 2, -1] True False {'name': 'ir'}");
    }

    @Test
    void aShellIsAskedWhetherItMeansOneObjectOrTwo() throws Exception {
        UserProgram program = program(MODEL);

        assertThat(place(program, "{'name':'ir'}", "{'name':'ir'}").err()).contains("argument 2", "\"@id\"");
        assertThat(place(program, "{'name':'ir','@id':'a'}", "{'name':'ir','@id':'a'}")
                        .output())
                .isEqualToIgnoringWhitespace("0");
        assertThat(place(program, "{'name':'ir'}", "{'name':'ir','@id':'a'}").output())
                .isEqualToIgnoringWhitespace("-1");
    }

    @Test
    void aShellIsAskedAboutAFieldAndBeforeAFirstAnswer() throws Exception {
        UserProgram program = program(MODEL);
        String desk = "{\"name\":\"ir\"}";

        assertThat(cluster.knotwork("call", program.jar(), "Main.isAt", "{\"desk\":" + desk + "}", desk)
                        .await()
                        .err())
                .contains("argument 2", "\"@id\"");
        assertThat(cluster.knotwork("call", program.jar(), "Main.firstPlace", "{\"desks\":[" + desk + "]}", desk)
                        .await()
                        .err())
                .contains("argument 2", "\"@id\"");
    }

    @Test
    void aPartThatAFunctionReturnsIsStillThatPart() throws Exception {
        assertThat(python("""
                desk = model.call("Main.last", book)
                print(desk, model.call("Main.place", book, desk), end=" ")
                print(model.call("Main.place", book, model.call("Main.last", {"desks": [desk]})), end=" ")
                print(model.call("Main.place", book, desk.copy()), end=" ")
                twice = model.call("Main.twice")
                print(model.call("Main.place", twice, model.call("Main.last", twice)))
                """)).isEqualTo("{'name': 'ir'} 2 2 -1 0");
    }

    @Test
    void aShellIsAskedAboutAPartThatIsWrapped() throws Exception {
        assertThat(cluster.knotwork(
                                "call",
                                program(MODEL).jar(),
                                "Main.holds",
                                "{\"desks\":[{\"name\":\"ir\"}]}",
                                "{\"desk\":{\"name\":\"ir\"}}")
                        .await()
                        .err())
                .contains("argument 2", "\"@id\"");
    }

    @Test
    void aShellIsNotAskedIfItMakesNoDifference() throws Exception {
        UserProgram program = program(MODEL);

        assertThat(call(program, "growth", "[{'name':'ir'}]", "[{'name':'ir'},{'name':'fx'}]")
                        .output())
                .isEqualToIgnoringWhitespace("1");
        assertThat(call(program, "names", "{'desk':{'name':'ir'}}", "{'name':'ir'}")
                        .output())
                .contains("irr");
        assertThat(call(program, "names", "{'desk':{'name':''}}", "{'name':''}").err())
                .contains("StringIndexOutOfBoundsException");
    }

    @Test
    void aShellIsAskedWheneverItMakesADifference() throws Exception {
        UserProgram program = program(MODEL);
        String book = "{'desks':[{'name':'fx'}]}";
        String twice = call(program, "twice").output();
        String desk = twice.substring(twice.indexOf('[') + 1, twice.indexOf('}') + 1);

        assertThat(List.of(
                        call(program, "share", book, book),
                        call(program, "firstShare", book, book),
                        call(program, "place", book, desk),
                        call(program, "at", book, "{'name':'fx'}"),
                        call(program, "leads", "[{'size':1}]", "{'size':1}")))
                .allSatisfy(result -> assertThat(result.err()).contains("argument 2", "\"@id\""));
    }

    @Test
    void aShellIsNotAskedAboutLikeObjectsThatAreOnlyReturned() throws Exception {
        UserProgram program = program(RETURNING);

        for (List<String> each : List.of(
                List.of("pair", "{'name':'fx'}"),
                List.of("beans", "{'size':1}"),
                List.of("books", "{'desks':[{'name':'fx'}]}"))) {
            String json = each.getLast().replace('\'', '"');
            Command.Result result = call(program, each.getFirst(), json, json);
            assertThat(result.output()).isEqualToIgnoringWhitespace("[" + json + "," + json + "]");
        }
        assertThat(call(program(MODEL), "mirror", "{'size':1}", "{'size':1}").err())
                .contains("the answer depends on that");
    }

    @Test
    void likeObjectsThatWereReturnedTogetherAreStillInDoubt() throws Exception {
        UserProgram program = program(MODEL);
        String pair = call(program, "pair", "{'name':'fx'}", "{'name':'fx'}").output();
        Command.Result result = call(program, "repeats", pair);

        assertThat(result.err()).contains("\"@id\"");
    }

    @Test
    void pythonPassesABeanAndAnItemOfAnArrayAsOneObject() throws Exception {
        assertThat(python("""
                beans = [{"size": 1}]
                print(model.call("Main.leads", beans, beans[0]), model.call("Main.leads", beans, {"size": 1}), end=" ")
                print(model.call("Main.leads", beans, model.call("Main.first", beans)), end=" ")
                class Array:
                    def tolist(self): return list(book["desks"])
                print(model.call("Main.place", {"desks": Array()}, book["desks"][1]))
                """)).isEqualTo("True False True 1");
    }

    @Test
    void aFirstAnswerThatComparesNothingTakesAnObjectTwice() throws Exception {
        assertThat(python("""
                desk = book["desks"][2]
                print(model.call("Main.firstNames", {"desk": desk}, desk))
                """)).isEqualTo("irr");
    }

    @Test
    void aDictKeepsTheClassOfItsKeysWhereNoneIsDeclared() throws Exception {
        assertThat(python("""
                print(model.call("Main.keys", {2: 0, 1.5: 0, True: 0, None: 0, "3": 0}), model.call("Main.longs", {2: 0}), end=" ")
                try:
                    model.call("Main.firstKeys", {2: 0})
                except knotwork.KnotworkError:
                    print(model.call("Main.firstKeys", ["java.util.LinkedHashMap", [[2, 0]]]))
                """)).isEqualTo("[2, 1.5, True, None, '3'] [2] [2]");
    }

    @Test
    void pythonIsAskedBeforeAFirstAnswerWhetherItMeansOneObjectOrTwo() throws Exception {
        assertThat(python("""
                desk = book["desks"][2]
                try:
                    print(model.call("Main.firstPlace", book, desk), end=" ")
                except knotwork.KnotworkError as error:
                    print('"@id"' in str(error), end=" ")
                print(model.call("Main.firstPlace", book, dict(desk)), end=" ")
                desk["@id"] = "ir"
                print(model.call("Main.firstPlace", book, desk))
                """)).isEqualTo("True -1 2");
    }

    @Test
    void aFirstAnswerIsNotGivenACopyOrAnotherOrderUnasked() throws Exception {
        assertThat(python("""
                def refusal(*call):
                    try:
                        return model.call(*call)
                    except knotwork.KnotworkError as error:
                        return "first answer" in str(error) and "refused"
                print(refusal("Main.firstShare", book, book), end=" ")
                for number, desk in enumerate(book["desks"]):
                    desk["@id"] = str(number)
                print(model.call("Main.firstShare", book, {"desks": list(book["desks"])}), end=" ")
                table = model.call("Main.table")
                print(refusal("Main.firstKey", table), model.call("Main.firstKey", dict(table)), end=" ")
                print(model.call("Main.firstKey", ["java.util.LinkedHashMap", table]))
                """)).isEqualTo("refused True refused 16 1");
    }

    @Test
    void aShellIsAskedWhichOfTwoLikeObjectsItMeans() throws Exception {
        Command.Result result =
                call(program(MODEL), "once", "{'desks':[{'name':'fx'},{'name':'fx'}]}", "{'name':'fx'}");

        assertThat(result.err()).contains("\"@id\"");
    }

    @Test
    void theEntriesOfASortedMapAreFoundByItsComparator() throws Exception {
        UserProgram program = program(MODEL);
        Command.Result result =
                call(program, "hasDollar", call(program, "entries").output());

        assertThat(result.err()).contains("sorted by a comparator");
    }

    @Test
    void pythonKeepsAnArrayOneWhoeverComparesIt() throws Exception {
        assertThat(Snippets.python(cluster, comparingInLibrary(), """
                twice = model.call("Main.twice")
                print(twice, model.call("Main.repeat", twice), model.call("Main.repeat", [[1], [1]]))
                """)).isEqualTo("[[1], [1]] True False");
    }

    @Test
    void anArrayThatOnlyALibraryComparesIsOneWhenItIsPassedOn() throws Exception {
        UserProgram program = comparingInLibrary();
        Command.Result result = call(program, "repeat", call(program, "twice").output());

        assertThat(result.output()).isEqualToIgnoringWhitespace("true");
    }

    @Test
    void aFieldThatOnlyALibraryComparesStaysPlainAndIsMarkedBeside() throws Exception {
        UserProgram program = comparingInLibrary();
        String pair = call(program, "pair").output();

        assertThat(pair).startsWith("{\"one\":[1],\"other\":[1],\"known\":[2],\"@parts\":");
        assertThat(call(program, "both", pair).output()).isEqualToIgnoringWhitespace("[true,true]");
        assertThat(call(program, "both", "{'one':[1],'other':[1],'known':[2]}").output())
                .isEqualToIgnoringWhitespace("[false,false]");
        assertThat(call(program, "same", "[1]", "[1]").err()).contains("the answer depends on that");
    }

    @Test
    void anArrayOrAListThatIsWrittenForAWhileIsOneWhenItIsPassedOn() throws Exception {
        UserProgram program = program("""
                record Pair(int[] one, int[] other, List<String> few, List<String> more) {}

                @Knot static Pair pair() {
                    int[] row = {1};
                    List<String> names = new ArrayList<>();
                    return new Pair(row, row, names, names);
                }
                @Knot static int bumped(Pair pair) {
                    pair.one()[0] += 10;
                    pair.few().add("usd");
                    int seen = pair.other()[0] + pair.more().size();
                    pair.few().removeLast();
                    pair.one()[0] -= 10;
                    return seen;
                }
                """);

        assertThat(call(program, "bumped", call(program, "pair").output()).output())
                .isEqualToIgnoringWhitespace("12");
    }

    @Test
    void aFirstAnswerIsNotGivenCopiesThatALibraryMayCompare() throws Exception {
        assertThat(Snippets.python(cluster, comparingInLibrary(), """
                row = [1]
                try:
                    print(model.call("Main.firstRepeat", [row, row]), end=" ")
                except knotwork.KnotworkError as error:
                    print('"@id"' in str(error) and "refused", end=" ")
                row = {"@id": "row", "@elements": [1]}
                print(model.call("Main.firstRepeat", [row, row]), model.call("Main.firstRepeat", [[1], [1]]))
                """)).isEqualTo("refused True False");
    }

    private static UserProgram comparingInLibrary() throws Exception {
        UserProgram library = UserProgram.ofSource("rows.Rows", """
                package rows;

                public class Rows {
                    public static boolean repeat(int[][] all) { return all[0] == all[1]; }
                    public static Object fieldsOf(Class<?> type) { return type.getDeclaredFields(); }
                }
                """);
        return program(library, """
                @Knot static int[][] twice() { int[] row = {1}; return new int[][] {row, row}; }
                @Knot static boolean repeat(int[][] all) { return rows.Rows.repeat(all); }
                @Knot(acceptFirstAnswer = true) static boolean firstRepeat(int[][] all) { return repeat(all); }
                @Knot static boolean same(int[] one, int[] other) { return rows.Rows.repeat(new int[][] {one, other}); }

                static final int[] KNOWN = {2};
                record Pair(int[] one, int[] other, int[] known) {}
                @Knot static Pair pair() { int[] row = {1}; return new Pair(row, row, KNOWN); }
                @Knot static List<Boolean> both(Pair pair) { return List.of(same(pair.one(), pair.other()), same(pair.known(), KNOWN)); }
                """);
    }

    private static Command.Result place(UserProgram program, String held, String beside) throws Exception {
        return call(program, "place", "{'desks':[" + held + "]}", beside);
    }

    private static Command.Result call(UserProgram program, String function, String... arguments) throws Exception {
        Stream<String> json = Stream.of(arguments).map(argument -> argument.replace('\'', '"'));
        return cluster.knotwork(Stream.concat(Stream.<Object>of("call", program.jar(), "Main." + function), json)
                        .toArray())
                .await();
    }

    private static String python(String lines) throws Exception {
        return Snippets.python(cluster, program(MODEL), "book = model.call('Main.book')\n" + lines);
    }
}

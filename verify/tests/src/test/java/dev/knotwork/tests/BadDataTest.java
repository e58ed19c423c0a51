package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.guard.jdk.ClassLocation;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/** An I/O error or a failed assertion is an outcome like any other, unless its attempt has used more than memory. */
class BadDataTest extends OnSharedCluster {
    private static final String BOOK = """
            @Knot static String book(String dir, String kind) {
                try {
                    return "" + price(dir, kind);
                } catch (Exception | AssertionError e) {
                    return "skipped " + e.getClass().getSimpleName();
                }
            }

            public static void main(String[] args) {
                for (String kind : List.of(args).subList(1, args.length)) {
                    try {
                        System.out.println(kind + ": " + book(args[0], kind));
                    } catch (Exception | AssertionError e) {
                        System.out.println(kind + ": failed, " + Arrays.toString(e.getSuppressed()) + (e instanceof KnotworkException ? e : ""));
                    }
                }
            }
            """;

    @Test
    void aCallerCatchesAnErrorInDataAsInPlainJava() throws Exception {
        UserProgram program = program(BOOK + """
                static int parse() throws IOException { return new DataInputStream(new ByteArrayInputStream(new byte[2])).readInt(); }

                static int unchecked() { try { return parse(); } catch (IOException e) { throw new UncheckedIOException(e); } }

                @Knot static int price(String dir, String kind) throws Exception {
                    switch (kind) {
                        case "assertion" -> throw new AssertionError("negative");
                        case "zip" -> new java.util.zip.GZIPInputStream(new ByteArrayInputStream(new byte[20])).read();
                        case "wrapped" -> { try { parse(); } catch (IOException e) { throw new IllegalArgumentException(e); } }
                        case "thread" -> CompletableFuture.supplyAsync(Main::unchecked).join();
                        case "map" -> Knotwork.map(upTo(4), i -> i == 2 ? unchecked() : i);
                        case "nested" -> price(dir, "short");
                        case "printing" -> System.err.println("parsing");
                        case "logging" -> java.util.logging.Logger.getLogger("desk").warning("parsing");
                        case "resource" -> Main.class.getResourceAsStream("Main.class").readAllBytes();
                        default -> {}
                    }
                    return parse();
                }
                """);
        Object[] arguments = {
            dir, "short", "assertion", "zip", "wrapped", "thread", "map", "nested", "printing", "logging", "resource"
        };

        assertThat(cluster.run(program, arguments))
                .isEqualTo(program.plainOutput(arguments))
                .doesNotContain("failed");
    }

    @Test
    void aCallerCatchesJacksonsErrorThoughItsParserStaysBehind() throws Exception {
        UserProgram program = program(BOOK + """
                static final com.fasterxml.jackson.databind.ObjectMapper JSON = new com.fasterxml.jackson.databind.ObjectMapper();

                @Knot static int price(String dir, String terms) throws IOException { return JSON.readTree(terms).get(0).asInt(); }
                """).withClassPath(jackson());

        assertThat(cluster.run(program, dir, "[7]", "[7,x]").lines())
                .containsExactly("[7]: 7", "[7,x]: skipped JsonParseException");
    }

    @Test
    void anAttemptThatHasUsedTheOutsideFailsItsCallerWithTheReason() throws Exception {
        UserProgram program = program(BOOK + """
                static class Listed {
                    static class Log {
                        static final OutputStream OUT = open();

                        static OutputStream open() {
                            try { return new FileOutputStream("/dev/null"); } catch (IOException e) { throw new IllegalStateException(e); }
                        }
                    }

                    static void foreign() throws Throwable {
                        var linker = java.lang.foreign.Linker.nativeLinker();
                        var type = java.lang.foreign.FunctionDescriptor.of(java.lang.foreign.ValueLayout.JAVA_INT);
                        linker.downcallHandle(linker.defaultLookup().findOrThrow("getpid"), type).invoke();
                    }

                    static boolean exists(String dir) { return Files.exists(Path.of(dir, "rates")); }
                    static void scratch() throws IOException { Files.delete(Files.createTempFile("rates", "")); }
                    static void log() throws IOException { Log.OUT.write(1); }
                }

                @Knot(acceptFirstAnswer = true) static int first(String dir) throws IOException { throw new IOException(); }

                @Knot static int price(String dir, String kind) throws Exception {
                    switch (kind) {
                        case "test" -> Listed.exists(dir);
                        case "scratch" -> Listed.scratch();
                        case "opened" -> Listed.log();
                        case "thread" -> CompletableFuture.runAsync(() -> mark(dir, "thread")).join();
                        case "map" -> Knotwork.map(upTo(4), i -> i == 2 && Probe.exists(dir, "rates"));
                        case "foreign" -> { try { Listed.foreign(); } catch (Throwable e) { throw new IllegalStateException(e); } }
                        case "deadline" -> { if (System.currentTimeMillis() < dir.length()) return 0; }
                        case "interrupt" -> throw new InterruptedIOException();
                        default -> first(dir);
                    }
                    throw new IOException("no rates");
                }
                """).listing("Main$Listed");

        assertThat(cluster.run(
                                program,
                                dir,
                                "test",
                                "scratch",
                                "opened",
                                "thread",
                                "map",
                                "foreign",
                                "interrupt",
                                "first")
                        .lines())
                .hasSize(8)
                .allSatisfy(line -> assertThat(line).contains(": failed", "Main.book", "caught this exception"));
        assertThat(cluster.run(program, dir, "deadline")).contains("deadline: failed", "clock");
    }

    @Test
    void aCallerCatchesABadValueThatJacksonConverts() throws Exception {
        assertThat(converted("tree")).isEqualTo("tree: skipped InvalidFormatException");
    }

    @Test
    void soItDoesIfTheExceptionHoldsAStaticMapper() throws Exception {
        assertThat(converted("row")).isEqualTo("row: skipped IllegalArgumentException");
    }

    @Test
    void aParsersErrorKeepsItsPlaceInTheStream() throws Exception {
        UserProgram program = program("""
                static final com.fasterxml.jackson.databind.ObjectMapper JSON = com.fasterxml.jackson.databind.json.JsonMapper.builder()
                        .enable(com.fasterxml.jackson.core.StreamReadFeature.INCLUDE_SOURCE_IN_LOCATION).build();

                static class Once extends RuntimeException {
                    final ThreadLocal<Boolean> printed = new ThreadLocal<>();
                    { printed.set(false); }
                    @Override public String getMessage() { return "printed " + printed.get(); }
                }

                @Knot static int parse(String kind) throws Exception {
                    if (kind.equals("json")) return JSON.readTree(new StringReader("[7,x]")).size();
                    if (kind.equals("template")) throw new Once();
                    var xml = javax.xml.stream.XMLInputFactory.newDefaultFactory().createXMLStreamReader(
                            new ByteArrayInputStream((kind.equals("xml") ? "<a><b></a>" : "<a>Z\u00fcrich</a>").getBytes("ISO-8859-1")));
                    while (true) xml.next();
                }

                @Knot static String book(String kind) {
                    try {
                        return "" + parse(kind);
                    } catch (Exception e) {
                        return e + (e instanceof javax.xml.stream.XMLStreamException xml ? " " + xml.getLocation().getColumnNumber() + xml.getLocation() : "");
                    }
                }

                public static void main(String[] args) { for (String kind : args) System.out.println(book(kind)); }
                """).withClassPath(jackson());

        assertThat(cluster.run(program, "json", "xml", "latin", "template"))
                .isEqualTo(program.plainOutput("json", "xml", "latin", "template"))
                .contains("(StringReader)", "Column number", "printed false");
    }

    private String converted(String kind) throws Exception {
        UserProgram program = program(BOOK + """
                static final com.fasterxml.jackson.databind.ObjectMapper JSON = new com.fasterxml.jackson.databind.ObjectMapper();
                public record Terms(int notional) {}
                @Knot static int price(String dir, String kind) throws IOException {
                    var row = Map.of("notional", "1m");
                    return (kind.equals("row") ? JSON.convertValue(row, Terms.class) : JSON.treeToValue(JSON.valueToTree(row), Terms.class)).notional();
                }
                """).withClassPath(jackson());
        return cluster.run(program, dir, kind).strip();
    }

    private static String jackson() throws Exception {
        StringJoiner jars = new StringJoiner(" ");
        for (Class<?> type : List.of(ObjectMapper.class, JsonParser.class, JsonProperty.class)) {
            jars.add(ClassLocation.of(type).toUri().toString());
        }
        return jars.toString();
    }
}

package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.guard.jdk.ClassLocation;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Open bugs in which a program prints something else than in plain Java. */
class KnownProgramBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("4.9")
    void reflectionListsOnlyAClasssOwnMethods() throws Exception {
        showsADifference(program("""
                static final class Measures {
                    @Knot static double delta(double x) { return 2 * x; }
                }

                @Knot static int columns() { return Measures.class.getDeclaredMethods().length; }

                public static void main(String[] args) { System.out.print(columns()); }
                """));
    }

    @Test
    @KnownBug(value = "3.3", sometimes = true)
    void aFirstAnswerIsNotTakenPastAnItemThatThrows() throws Exception {
        showsADifference(program("""
                @Knot(acceptFirstAnswer = true) static int read(String dir, int i) {
                    if (i == 0) {
                        work(3000);
                        throw new IllegalArgumentException();
                    }
                    mark(dir, "read");
                    return i;
                }

                public static void main(String[] args) {
                    try {
                        Knotwork.map(upTo(2), i -> read(args[0], i));
                    } catch (IllegalArgumentException e) {
                        System.out.print(new File(args[0], "read").exists());
                    }
                }
                """));
    }

    @Test
    @KnownBug("4.3")
    void mainFindsWhatItsCallPutInALibrarysCache() throws Exception {
        showsADifference(program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static final com.github.benmanes.caffeine.cache.Cache<String, Integer> CURVES =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build();

                @Knot static int load(String currency) { return CURVES.get(currency, String::length); }

                public static void main(String[] args) { System.out.print(load("USD") + " " + CURVES.getIfPresent("USD")); }
                """));
    }

    @Test
    @KnownBug("4.4")
    void mainSeesWhatAFunctionsChannelPutInAStaticBuffer() throws Exception {
        showsADifference(program("""
                static final java.nio.ByteBuffer RATES = java.nio.ByteBuffer.allocateDirect(1);

                @Knot(acceptFirstAnswer = true) static int load(String dir) throws IOException {
                    try (var channel = Files.newByteChannel(Path.of(dir, "rates"))) {
                        return channel.read(RATES.duplicate());
                    }
                }

                public static void main(String[] args) throws IOException {
                    mark(args[0], "rates");
                    System.out.print(load(args[0]) + " " + RATES.get(0));
                }
                """));
    }

    @Test
    @KnownBug("4.5")
    void aCalleeSeesWhatItsCallerFedToAThreadLocalDigest() throws Exception {
        showsADifference(program("""
                static final ThreadLocal<java.security.MessageDigest> DIGEST = ThreadLocal.withInitial(() -> {
                    try {
                        return java.security.MessageDigest.getInstance("SHA-256");
                    } catch (java.security.NoSuchAlgorithmException e) {
                        throw new IllegalStateException(e);
                    }
                });

                @Knot static byte[] digest() { return DIGEST.get().digest(); }

                public static void main(String[] args) {
                    DIGEST.get().update((byte) 1);
                    System.out.print(Arrays.toString(digest()));
                }
                """));
    }

    @Test
    @KnownBug("4.8")
    void aFunctionSeesASecurityPropertyThatMainSet() throws Exception {
        showsADifference(program("""
                @Knot static String storeType() { return java.security.KeyStore.getDefaultType(); }

                public static void main(String[] args) {
                    java.security.Security.setProperty("keystore.type", "jks");
                    System.out.print(storeType());
                }
                """));
    }

    @Test
    @KnownBug("4.7")
    void aFunctionSeesThatAFileHasComeToExist() throws Exception {
        showsADifference(program("""
                @Knot static boolean isHoliday(String dir) { return Files.exists(Path.of(dir, "holiday")); }

                public static void main(String[] args) {
                    if (!isHoliday(args[0])) mark(args[0], "holiday");
                    System.out.print(isHoliday(args[0]));
                }
                """));
    }

    @Test
    @KnownBug("5.3")
    void aLazyFieldThatAFunctionFilledIsFilledForItsCaller() throws Exception {
        showsADifference(program("""
                static final class Book {
                    final double[] sizes = {1};
                    private Double total;

                    double total() {
                        if (total == null) total = sizes[0];
                        return total;
                    }
                }

                @Knot static double value(Book book) { return book.total(); }

                public static void main(String[] args) {
                    Book book = new Book();
                    book.sizes[0] = 8 + value(book);
                    System.out.print(book.total());
                }
                """));
    }

    @Test
    @KnownBug("5.4")
    void aFirstAnswersFunctionGetsAStaticArrayItself() throws Exception {
        showsADifference(program("""
                static final double[] FLAT = {1, 1};

                @Knot(acceptFirstAnswer = true) static boolean isFlat(double[] curve) { return curve == FLAT; }

                public static void main(String[] args) { System.out.print(isFlat(FLAT)); }
                """));
    }

    @Test
    @KnownBug("5.5")
    void aHashCodeThatAConstructorWasGivenFitsTheCopy() throws Exception {
        showsADifference(program(
                UserProgram.ofSource("table.Entry", "package table; public record Entry(Object key, int hash) {}"),
                """
                static final class Trade {}

                @Knot static boolean fits(table.Entry entry) { return entry.hash() == entry.key().hashCode(); }

                public static void main(String[] args) {
                    Trade trade = new Trade();
                    System.out.print(fits(new table.Entry(trade, trade.hashCode())));
                }
                """));
    }

    @Test
    @KnownBug("5.7")
    void reflectionReadsEveryFieldOfAnException() throws Exception {
        showsADifference(program("""
                static final class BadInput extends RuntimeException {
                    final java.util.regex.Pattern expected = java.util.regex.Pattern.compile("[0-9]+");
                }

                @Knot static int parse(String text) { throw new BadInput(); }

                public static void main(String[] args) throws Exception {
                    try {
                        parse("x");
                    } catch (BadInput bad) {
                        System.out.print(BadInput.class.getDeclaredField("expected").get(bad));
                    }
                }
                """));
    }

    @Test
    @KnownBug(value = "5.8", sometimes = true)
    void aParallelStreamOverASortedSetIsCutAsItsOriginalIs() throws Exception {
        showsADifference(program("""
                @Knot static String parts(Set<Integer> ids) {
                    return ids.parallelStream().map(String::valueOf).reduce((a, b) -> "(" + a + " " + b + ")").orElseThrow();
                }

                public static void main(String[] args) {
                    Set<Integer> ids = new TreeSet<>();
                    new Random(1).ints(100, 0, 1000).forEach(ids::add);
                    System.out.print(parts(ids));
                }
                """));
    }

    @Test
    @KnownBug(value = "3.2", sometimes = true)
    void aLibrarysClassIsInitializedInItsItemsTurn() throws Exception {
        UserProgram library = UserProgram.ofSource(
                "feed.Feed",
                "package feed; public class Feed { public static final String DESK = System.getProperty(\"desk\"); }");
        showsADifference(program(library, """
                @Knot static String slow(String text) { work(2000); return text; }

                public static void main(String[] args) {
                    System.out.print(Knotwork.map(upTo(2), i -> i == 0
                            ? System.setProperty("desk", slow("rates"))
                            : slow("at " + feed.Feed.DESK) + "."));
                }
                """));
    }

    @Test
    @KnownBug("5.9")
    void anEditToTheAnnotationOfAClassInAViewIsSeen() throws Exception {
        UserProgram library = UserProgram.ofSource("mapper.Mapper", """
                package mapper;

                public class Mapper {
                    public static String edition(java.util.List<Class<?>> types) {
                        return types.getFirst().getAnnotation(Deprecated.class).since();
                    }
                }
                """);
        String members = """
                @Deprecated(since = "2026") static class Trade {}

                @Knot static String edition(List<Class<?>> types) { return mapper.Mapper.edition(types); }

                public static void main(String[] args) {
                    System.out.print(edition(Collections.unmodifiableList(new ArrayList<>(List.of(Trade.class)))));
                }
                """;
        assertThat(cluster.run(program(library, members))).isEqualTo("2026");

        showsADifference(program(library, members.replace("2026", "2027")));
    }

    @Test
    @KnownBug(value = "helper-makes-forks-serial", sometimes = true)
    void forksInMainAreParallelWhateverTheirArgumentsCost() throws Exception {
        UserProgram program = program("""
                @Knot static int slow(int i) { work(300); return i; }

                static double series(int i) {
                    double sum = 0;
                    for (int j = 1; j < 400_000; j++) sum += 1.0 / (j + i);
                    return sum;
                }

                public static void main(String[] args) {
                    List<Fork<Integer>> forks = new ArrayList<>();
                    for (int i : upTo(12)) forks.add(Knotwork.fork(() -> slow(100 * i + (int) series(i)) + 1));
                    for (Fork<Integer> fork : forks) System.out.print(fork.join());
                }
                """);

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        assertThat(result.output()).isEqualTo(program.plainOutput());
        shows(() -> assertThat(result.err()).doesNotContain("one at a time"));
    }

    @Test
    @KnownBug(value = "trial-writes-behind-jdk-holder", sometimes = true)
    void itemsChangeAnObjectBehindAClockInOrder() throws Exception {
        showsADifference(program("""
                static class Ticking implements java.time.InstantSource {
                    long ticks;
                    public java.time.Instant instant() { return java.time.Instant.ofEpochSecond(ticks++); }
                }

                @Knot static int price(int i) { work(2000 - 600 * i); return i; }

                public static void main(String[] args) {
                    java.time.Clock clock = new Ticking().withZone(java.time.ZoneOffset.UTC);
                    System.out.print(Knotwork.map(upTo(3), i -> price(i) + "@" + clock.instant().getEpochSecond()));
                }
                """));
    }

    private void showsADifference(UserProgram program) throws Exception {
        String plain = program.plainOutput(Files.createDirectory(dir.resolve("plain")));
        String printed = cluster.run(program, Files.createDirectory(dir.resolve("cluster")));
        shows(() -> assertThat(printed).isEqualTo(plain));
    }
}

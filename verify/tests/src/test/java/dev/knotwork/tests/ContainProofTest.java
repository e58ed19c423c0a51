package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A harm is kept only if plain Java would have met it at the {@code contain}, and only for callers of whom that is true. */
class ContainProofTest extends OnSharedCluster {
    private static final String ENDLESS = """
        static int deep(int n) { return 1 + deep(n + 1); }
        @Knot static int overflow(String dir) { return deep(0); }
        static void print(java.util.function.Supplier<Object> work) {
            try { System.out.println(work.get()); } catch (KnotworkException e) { System.out.println("refused " + e.getMessage().lines().findFirst()); }
        }
        """;

    @Test
    void anOverflowThatAHandlerHasTurnedIntoSomethingElseIsRefused() throws Exception {
        UserProgram program = program(ENDLESS + """
            public static int reflected() { return deep(0); }
            @Knot static int simple(String dir) { return 1; }
            @Knot static int price(String dir, String how) throws Exception {
                switch (how) {
                    case "wrapped": try { return deep(0); } catch (StackOverflowError e) { throw new IllegalStateException("too deep", e); }
                    case "of a callee": try { return overflow(dir); } catch (Throwable e) { throw new IllegalStateException(e); }
                    case "reflection": return (Integer) Main.class.getMethod("reflected").invoke(null);
                    case "another call": try { return overflow(dir); } catch (StackOverflowError e) { return simple(dir); }
                    case "in an item": return sum(Knotwork.map(upTo(2), i -> { try { return deep(i); } catch (Error e) { return 0; } }));
                    default:
                        int failed = 0;
                        while (failed < 200) try { deep(0); } catch (StackOverflowError e) { failed++; }
                        return failed;
                }
            }
            static int unchecked(String dir, String how) { try { return price(dir, how); } catch (RuntimeException e) { throw e; } catch (Exception e) { return -1; } }
            public static void main(String[] args) {
                String dir = args[0];
                for (String how : List.of("wrapped", "of a callee", "reflection", "another call", "in an item", "often")) {
                    print(() -> Knotwork.contain(() -> unchecked(dir, how)));
                }
            }
            """);

        assertThat(cluster.run(program, dir).lines())
                .hasSize(6)
                .allSatisfy(line -> assertThat(line).contains("refused", "caught java.lang.StackOverflowError"));
    }

    @Test
    void aCycleIsContainedOnlyIfAllItsCallsLetTheOverflowPass() throws Exception {
        UserProgram program = program(ENDLESS + """
            @Knot static int ring(String dir, int at, int guarded) {
                if (at != guarded) return ring(dir, (at + 1) % 3, guarded);
                try { return ring(dir, (at + 1) % 3, guarded); } catch (StackOverflowError e) { return 0; }
            }
            @Knot static boolean inner(String dir) { return Knotwork.contain(() -> inner(dir + "")).failed(); }
            @Knot static int chain(String dir, int depth, int guarded) {
                if (depth != guarded) return chain(dir, depth + 1, guarded);
                try { return chain(dir, depth + 1, guarded); } catch (Throwable e) { return 0; }
            }
            public static void main(String[] args) {
                String dir = args[0];
                for (int guarded : List.of(-1, 1)) {
                    upTo(3).stream().map(at -> Thread.ofPlatform().start(() -> print(() -> Knotwork.contain(() -> ring(dir, at, guarded)))))
                            .toList().forEach(thread -> { try { thread.join(); } catch (InterruptedException e) {} });
                }
                print(() -> Knotwork.contain(() -> inner(dir)));
                print(() -> Knotwork.contain(() -> chain(dir, 0, 100)));
            }
            """);

        List<String> lines = cluster.run(program, dir).lines().toList();

        assertThat(lines.subList(0, 3)).containsOnly("Failure[reason=java.lang.StackOverflowError]");
        assertThat(lines.subList(3, lines.size())).hasSize(5).allMatch(line -> line.startsWith("refused"));
    }

    @Test
    void aLambdaThatChangesWhatItHasCapturedIsRefusedWhateverEndsIt() throws Exception {
        UserProgram program = program(ENDLESS + """
            static int harm(String dir, String how) {
                return switch (how) {
                    case "own" -> deep(0);
                    case "callee" -> overflow(dir);
                    case "heap" -> new double[Integer.MAX_VALUE - 8].length;
                    default -> { double x = 2; while (x > 0) x = Math.sqrt(x); yield 0; }
                };
            }
            public static void main(String[] args) {
                String dir = args[0];
                for (String how : List.of("own", "callee", "heap", "time")) {
                    List<Integer> priced = new ArrayList<>();
                    var limit = java.time.Duration.ofSeconds(how.equals("time") ? 1 : 600);
                    print(() -> Knotwork.contain(() -> priced.add(1) && priced.add(harm(dir, how)), limit));
                }
            }
            """);

        assertThat(cluster.run(program, dir).lines())
                .hasSize(4)
                .allSatisfy(line -> assertThat(line).contains("refused", "changed its"));
    }

    @Test
    void aKeptHarmAndItsParentsHoldOnlyForTheSameSettingsAndResources() throws Exception {
        String source = ENDLESS + """
            @Knot static int step(String dir, boolean reads) throws IOException {
                boolean isSound = reads && Locale.getDefault().equals(Locale.UK) && Main.class.getResourceAsStream("step").read() == '1';
                return isSound ? 1 : new double[Integer.MAX_VALUE - 8].length;
            }
            record Pricing(String dir) implements java.util.function.Supplier<Integer> {
                public Integer get() { try { return step(dir, true); } catch (IOException e) { throw new UncheckedIOException(e); } }
            }
            static int hog(String name) { try { return step(name, false); } catch (IOException e) { throw new UncheckedIOException(e); } }
            @Knot static boolean book(String dir) { return Knotwork.contain(new Pricing(dir)).failed(); }
            public static void main(String[] args) {
                Locale.setDefault(Locale.forLanguageTag(args[1]));
                // After this, the function runs only in a child process, which alone sees what it reads.
                if (Knotwork.contain(() -> hog(args[0] + args[2])).failed()) System.out.print(book(args[0]));
            }
            """;
        UserProgram program = program(source).withResource("step", "0");

        assertThat(cluster.run(program, dir, "en-GB", 1)).isEqualTo("true");
        assertThat(cluster.run(program.withResource("step", "1"), dir, "fr-FR", 2))
                .isEqualTo("true");
        assertThat(cluster.run(program, dir, "en-GB", 3)).isEqualTo("false");
    }

    @Test
    void aRunsLimitBindsNoOtherRunNotEvenThroughAFirstAnswer() throws Exception {
        UserProgram program = program(ENDLESS + """
            @Knot static int pv(String dir) {
                double x = 2;
                while (!Probe.exists(dir, "open")) for (int i = 0; i < 1_000_000; i++) x = Math.sqrt(x);
                return (int) x > 0 ? 1 : 0;
            }
            @Knot static boolean book(String dir) { return Knotwork.contain(() -> pv(dir)).failed(); }
            @Knot(acceptFirstAnswer = true) static boolean door(String dir) { return book(dir); }
            public static void main(String[] args) {
                print(() -> book(args[0]));
                print(() -> door(args[0]));
            }
            """);

        assertThat(cluster.knotwork("run", "--call-limit=2s", program.jar(), dir)
                        .await()
                        .output())
                .startsWith("true\nrefused")
                .contains("this run's call limit");
        Files.createFile(dir.resolve("open"));
        assertThat(cluster.run(program, dir).lines()).containsExactly("false", "false");
    }

    @Test
    void itemsThatPlainJavaNeverReachesUseUpNoLimit() throws Exception {
        UserProgram program = program("""
            @Knot static int fixing(String dir) {
                work(5000);
                throw new NoSuchElementException();
            }
            static int leg(String dir, int leg) {
                double x = leg == 0 ? fixing(dir) : 2;
                while (x > 0) x = Math.sqrt(x);
                return 0;
            }
            @Knot static int pv(String dir) {
                try { return sum(Knotwork.map(upTo(3), leg -> leg(dir, leg))); } catch (NoSuchElementException e) { return 99; }
            }
            public static void main(String[] args) {
                String dir = args[0];
                System.out.print(Knotwork.contain(() -> pv(dir), java.time.Duration.ofSeconds(1)));
            }
            """);

        assertThat(cluster.run(program, dir)).isEqualTo("Value[value=99]");
    }
}

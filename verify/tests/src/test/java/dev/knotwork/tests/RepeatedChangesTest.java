package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** No outcome is saved if a repeat of its call, on the files that it has left, would end in another way. */
class RepeatedChangesTest extends OnSharedCluster {
    private static final String SHOW = """
            static void show(Callable<?> call) {
                try {
                    System.out.print(call.call() + " ");
                } catch (Exception e) {
                    System.out.print(("" + e.getMessage()).contains("Claim and remove files in main") ? "refused " : "threw ");
                }
            }
            """;

    @Test
    void aCallThatWouldFindItsOwnChangeIsRefused() throws Exception {
        UserProgram program = program(SHOW + """
                @Knot static boolean has(String dir, String name) { return new File(dir, name).exists(); }

                @Knot static boolean make(String dir, String name) { save(dir, name, ""); return true; }

                @Knot static boolean claim(String dir, int way) throws IOException {
                    String name = "job" + way;
                    Path job = Path.of(dir, name), old = Path.of(dir, "old" + way);
                    switch (way) {
                        case 0 -> { if (Files.exists(job)) return false; mark(dir, name); }
                        case 1 -> { if (has(dir, name)) return false; save(dir, name, ""); }
                        case 2 -> { return !Files.exists(job) && make(dir, name); }
                        case 3 -> Files.createFile(job);
                        case 4 -> Files.delete(old);
                        case 5 -> Files.move(old, job);
                        case 6 -> { if (!job.toFile().mkdirs()) throw new IllegalStateException(); }
                        case 7 -> {
                            if (Files.exists(Files.createDirectories(job).resolve("inner"))) return false;
                            save("" + job, "inner", "");
                        }
                        case 8 -> { while (new File(dir, name).exists()) name += "+"; save(dir, name, ""); }
                        default -> {
                            if (Files.exists(job)) return false;
                            save(dir, name, "");
                            Knotwork.fork(() -> make(dir, "other")).join();
                        }
                    }
                    return true;
                }

                public static void main(String[] args) {
                    for (int way : upTo(10)) {
                        mark(args[0], "old" + way);
                        show(() -> claim(args[0], way));
                    }
                    show(() -> claim(args[0], 0));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("refused ".repeat(10) + "false ");
    }

    @Test
    void aDeleteThatMustSucceedFollowsItsFile() throws Exception {
        UserProgram program = program(SHOW + """
                @Knot static boolean release(String dir) {
                    if (!new File(dir, "job").delete()) throw new IllegalStateException();
                    return true;
                }

                public static void main(String[] args) {
                    show(() -> release(args[0]));
                    mark(args[0], "job");
                    show(() -> release(args[0]));
                    show(() -> release(args[0]));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("threw refused threw ");
    }

    @Test
    void aCallThatEndsAlikeIsSavedAndLogsOnce() throws Exception {
        UserProgram program = program("""
                @Knot static int row(String dir, int i) throws IOException {
                    File logs = new File(dir, "logs");
                    if (!logs.exists()) logs.mkdirs();
                    if (!new File(logs, "rows").exists()) save("" + logs, "rows", "head,");
                    try (var out = new FileWriter(new File(logs, "rows"), true)) { out.write(i + ","); }
                    mark(dir, "ran");
                    Files.move(Files.writeString(Files.createTempFile(Path.of(dir), "draft", ""), "" + i),
                            Path.of(dir, "last"), StandardCopyOption.REPLACE_EXISTING);
                    return i;
                }

                public static void main(String[] args) throws IOException {
                    System.out.print(row(args[0], 1) + row(args[0], 2) + row(args[0], 1) + " ");
                    for (String name : List.of("logs/rows", "ran", "last")) System.out.print(Files.readString(Path.of(args[0], name)));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("4 head,1,2,xx2");
    }

    @Test
    void theRepeatLeavesNoTrace() throws Exception {
        UserProgram program = program(SHOW + """
                @Knot static int line(String dir, String name) { mark(dir, name); return 1; }

                @Knot static int update(String dir, String name) { save(dir, name, "updated"); return 1; }

                @Knot static int report(String dir, int way) throws IOException {
                    File out = new File(dir, "out" + way), file = new File(out, "report");
                    boolean isNew = !out.exists();
                    if (!isNew && way == 3) out.renameTo(new File(dir, "old"));
                    out.mkdirs();
                    if (!isNew && way == 2) file.renameTo(new File(out, "backup"));
                    if (!isNew && way == 4) return update("" + out, "report");
                    if (!isNew && way == 5) return Knotwork.map(upTo(2), _ -> update("" + out, "report")).getFirst();
                    save("" + out, "report", isNew || way == 1 ? "created" : "updated");
                    return way == 1 ? line("" + out, "report") : 1;
                }

                public static void main(String[] args) throws IOException {
                    for (int way : upTo(6)) {
                        show(() -> report(args[0], way));
                        System.out.print(Files.readString(Path.of(args[0], "out" + way, "report")) + ", ");
                    }
                    System.out.print(new File(args[0], "old").exists() || new File(args[0], "out2/backup").exists());
                }
                """);

        assertThat(cluster.run(program, dir))
                .isEqualTo("1 created, 1 createdx, 1 created, 1 created, refused created, refused created, false");
    }

    @Test
    void aFileThatIsNamedAfterATemporaryOneNeedsNoTurn() throws Exception {
        UserProgram program = program("""
                @Knot static int convert(String dir, int i) {
                    mark(dir, "begun");
                    try {
                        File input = File.createTempFile("draft", ".in", new File(dir));
                        save(dir, input.getName() + ".out.gz", "");
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    return i;
                }

                public static void main(String[] args) {
                    System.out.print(Knotwork.map(upTo(4), i -> convert(args[0], i)));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("[0, 1, 2, 3]");
        assertThat(dir.resolve("begun"))
                .as("No call was stopped and made again")
                .hasContent("xxxx");
    }
}

package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** What functions do to files is their own work, and what the caller sees afterwards does not overrule it. */
class ScratchFilesTest extends OnSharedCluster {
    /** Runs a program in the test's folder, which is not the workers'. It is given a name that nobody has used. */
    private String runInOwnFolder(UserProgram program) throws Exception {
        return Command.start(
                        cluster.environment(),
                        "bash",
                        "-c",
                        "cd \"$1\" && shift && exec \"$@\" 2>&1",
                        "bash",
                        dir,
                        Jvm.commandNamed("run"),
                        program.jar(),
                        unusedName(),
                        dir)
                .await()
                .output();
    }

    private String unusedName() {
        return "of-" + dir.getFileName();
    }

    @Test
    void aCalleeSeesTheFileThatItsParentMakesAndRemoves() throws Exception {
        UserProgram program = program("""
                @Knot static double rate(String marker) { return Files.exists(Path.of(marker)) ? 0.05 : 0.02; }

                @Knot static double stressed(String marker) throws IOException {
                    Files.writeString(Path.of(marker), "");
                    double rate = rate(marker);
                    Files.delete(Path.of(marker));
                    return rate;
                }

                public static void main(String[] args) throws IOException {
                    System.out.print(stressed(args[0]) + " " + stressed(args[1] + "/marker"));
                }
                """);

        assertThat(runInOwnFolder(program)).contains("0.05 0.05");
    }

    @Test
    void aCallIsRefusedIfOneCalleeChangesWhatAnotherHasAnswered() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String file) { return new File(file).exists(); }

                @Knot static String change(String file, boolean had) throws IOException {
                    if (file.endsWith("there")) Files.deleteIfExists(Path.of(file)); else Files.writeString(Path.of(file), "");
                    return had + " true";
                }

                @Knot static String before(String file) throws IOException { return change(file, has(file)); }

                public static void main(String[] args) throws IOException {
                    mark(args[1], "there");
                    for (String name : List.of("/there", "/missing")) {
                        try { System.out.print(before(args[1] + name)); } catch (KnotworkException e) { System.out.println(e); }
                    }
                }
                """);

        assertThat(runInOwnFolder(program))
                .containsPattern("(?s)Main.before.*/there is there.*Main.before.*/missing is there");
    }

    @Test
    void callsFindTheFolderThatAnEarlierOneHasMade() throws Exception {
        UserProgram program = program("""
                @Knot static String wasThere(String name, String dir, String before) throws IOException {
                    mark(dir, "ran");
                    if (!Files.exists(Path.of(name))) {
                        mark(dir, "missed");
                        Files.createDirectory(Path.of(name));
                    }
                    Files.writeString(Path.of(name, "trace" + before), "x");
                    return before + "done,";
                }

                public static void main(String[] args) throws IOException {
                    String name = args[0], dir = args[1];
                    System.out.print(wasThere(name, dir, wasThere(name, dir, wasThere(name, dir, ""))));
                }
                """);

        assertThat(runInOwnFolder(program)).contains("done,done,done,");
        assertThat(marks(dir, "missed")).isEqualTo(1);
        assertThat(marks(dir, "ran")).isEqualTo(3);
    }

    @Test
    void aFunctionIsRefusedAChangeToWhatOnlyItsCallerHas() throws Exception {
        UserProgram program = program("""
                @Knot static String trace(String name) {
                    if (!new File(name).exists()) return "no folder";
                    try {
                        Files.writeString(Path.of(name, "trace"), "x");
                        return "written";
                    } catch (IOException e) {
                        return "failed";
                    }
                }

                public static void main(String[] args) {
                    try { System.out.print(trace(args[0])); } catch (KnotworkException e) { System.out.print(e); }
                }
                """);
        Files.createDirectory(dir.resolve(unusedName()));

        assertThat(runInOwnFolder(program)).contains("your process and the worker see differently");
    }

    @Test
    void anInitializerIsNotGivenASecondAnswer() throws Exception {
        UserProgram program = program("""
                static class Start { static final boolean WARM = new File("checkpoint").exists(); }

                @Knot static int paths(int step) { return Start.WARM ? 100 : 1000; }

                public static void main(String[] args) {
                    int before = paths(1);
                    mark(args[1], "checkpoint");
                    try { System.out.print(before + " " + paths(2)); } catch (KnotworkException e) { System.out.print(before + " " + e); }
                }
                """);

        assertThat(runInOwnFolder(program))
                .containsPattern("1000 .*A class initializer asks about the file checkpoint");
        assertThat(runInOwnFolder(program)).contains("100 100");
    }

    @Test
    void aCallReadsBackThousandsOfItsOwnFiles() throws Exception {
        UserProgram program = program("""
                @Knot static int spill(String dir) throws IOException {
                    Path parts = Files.createTempDirectory(Path.of(dir), "spill");
                    int total = 0;
                    for (int i : upTo(4000)) total += Files.readString(Files.writeString(parts.resolve("p" + i), "x")).length();
                    return total;
                }

                public static void main(String[] args) throws IOException { System.out.print(spill(args[0])); }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("4000");
    }

    @Test
    void aCallDoesNotMissItsFileBecauseAnotherHasRemovedIt() throws Exception {
        UserProgram program = program("""
                @Knot static int other(String dir) throws IOException {
                    Files.delete(Files.writeString(Path.of(dir, "scratch"), "other"));
                    return 0;
                }

                @Knot static String value(String dir) throws IOException {
                    Path file = Files.writeString(Path.of(dir, "scratch"), "mine");
                    if (isFirst(dir)) {
                        mark(dir, "written");
                        while (!new File(dir, "removed").exists()) work(20);
                    }
                    return Files.exists(file) ? Files.readString(file) : "gone";
                }

                public static void main(String[] args) throws Exception {
                    String dir = args[0];
                    var value = new FutureTask<>(() -> value(dir));
                    new Thread(value).start();
                    while (!new File(dir, "written").exists()) Thread.sleep(20);
                    other(dir);
                    mark(dir, "removed");
                    System.out.print(value.get());
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("mine");
    }

    @Test
    void aFunctionMayNotUseWhatChangingAFileReturns() throws Exception {
        UserProgram program = program("""
                @Knot static boolean use(String dir, int way) throws IOException {
                    File job = new File(dir, "job" + way);
                    return switch (way) {
                        case 0 -> job.createNewFile();
                        case 1 -> { if (job.mkdir()) yield true; yield false; }
                        case 2 -> Files.deleteIfExists(job.toPath());
                        case 3 -> Stream.of(job).anyMatch(File::delete);
                        case 4 -> File.createTempFile("own", "", new File(dir)).delete();
                        case 5 -> {
                            boolean isNew = true;
                            if (!job.createNewFile()) isNew = false;
                            if (dir.isEmpty()) throw new IOException();
                            yield isNew;
                        }
                        case 6 -> {
                            int missed = 0;
                            if (!job.delete()) { missed++; if (dir.isEmpty()) throw new IOException(); }
                            yield missed == 0;
                        }
                        default -> {
                            if (!job.mkdirs() && !job.isDirectory()) throw new IOException("No folder " + job);
                            List.of(job).forEach(File::delete);
                            boolean ignored = job.createNewFile();
                            job.delete();
                            yield true;
                        }
                    };
                }
                public static void main(String[] args) throws IOException {
                    for (int way : upTo(8)) {
                        try {
                            System.out.println(use(args[0], way));
                        } catch (KnotworkException e) {
                            System.out.println(e.getMessage().replaceAll("(?s).*uses what (.*) returns.*", "$1"));
                        }
                    }
                }
                """);

        assertThat(cluster.run(program, dir).lines())
                .containsExactly(
                        "createNewFile",
                        "mkdir",
                        "deleteIfExists",
                        "delete",
                        "true",
                        "createNewFile",
                        "delete",
                        "true");
    }

    @Test
    void aCallMayMapItsOwnFile() throws Exception {
        UserProgram program = program("""
                @Knot static double mapped(String dir) throws IOException {
                    try (var file = new RandomAccessFile(new File(dir, "paths"), "rw")) {
                        var buffer = file.getChannel().map(java.nio.channels.FileChannel.MapMode.READ_WRITE, 0, 4096);
                        buffer.putDouble(0, 2.5);
                        return buffer.force().load().getDouble(0);
                    }
                }

                public static void main(String[] args) throws IOException { System.out.print(mapped(args[0])); }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("2.5");
    }

    @Test
    void aResultFollowsAFileThatAFunctionMadeAndMainRemoves() throws Exception {
        UserProgram program = program("""
                @Knot static String publish(String dir, String name) {
                    mark(dir, name);
                    return dir + "/" + name;
                }

                @Knot static boolean has(String file) { return new File(file).exists(); }

                @Knot static boolean parentHas(String file) { return has(file); }

                @Knot static boolean publishes(String dir) { return has(publish(dir, "own")); }

                public static void main(String[] args) {
                    String dir = args[0], file = publish(dir, "report");
                    System.out.print(List.of(parentHas(file), new File(file).delete(), parentHas(file), has(file)));
                    System.out.print(List.of(publishes(dir), new File(dir, "own").delete(), publishes(dir)));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("[true, true, false, false][true, true, true]");
    }

    @Test
    void aResultFollowsAFunctionsFileThatTheCallerNeverSees() throws Exception {
        UserProgram program = program("""
                @Knot static boolean make(String name) throws IOException { Files.writeString(Path.of(name), ""); return true; }

                @Knot static boolean remove(String name) throws IOException { Files.deleteIfExists(Path.of(name)); return true; }

                @Knot static boolean has(String name) { return new File(name).exists(); }

                public static void main(String[] args) throws IOException {
                    String name = args[0];
                    System.out.print(List.of(make(name), has(name), has(name), remove(name), has(name)));
                }
                """);

        assertThat(runInOwnFolder(program)).contains("[true, true, true, true, false]");
    }

    @Test
    void aFirstAnswersCalleeIsToldOfTheCallersFile() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String name) { return new File(name).exists(); }

                @Knot(acceptFirstAnswer = true) static String history(String name) { return has(name) + "," + has(name + "-not"); }

                @Knot static String parent(String name) { return history(name); }

                public static void main(String[] args) { System.out.print(parent(args[0]) + " " + history(args[0] + "-other")); }
                """);
        Files.createFile(dir.resolve(unusedName()));

        assertThat(runInOwnFolder(program)).contains("true,false false,false");
    }

    @Test
    void aFirstAnswersInitializerIsToldOfTheCallersFile() throws Exception {
        UserProgram program = program("""
                static class Desk { static final boolean HAS = new File("%s").exists(); }

                @Knot(acceptFirstAnswer = true) static boolean history() { return Desk.HAS; }

                public static void main(String[] args) { System.out.print("has: " + history()); }
                """.formatted(unusedName()));
        Files.createFile(dir.resolve(unusedName()));

        assertThat(runInOwnFolder(program)).contains("has: true");
    }

    @Test
    void aFirstAnswerIsRefusedIfItsCalleeMissesAnAbsolutePathOfTheCallers() throws Exception {
        // A path through /proc/self stands for a disk that the worker does not share.
        UserProgram program = program("""
                @Knot static boolean has(String file) { return new File(file).exists(); }

                @Knot(acceptFirstAnswer = true) static boolean history(String file) { return has(file); }

                public static void main(String[] args) {
                    String file = "/proc/self/task/" + ProcessHandle.current().pid();
                    try { System.out.print(history(file)); } catch (KnotworkException e) { System.out.print(e); }
                }
                """);

        assertThat(cluster.run(program)).contains("your process and the worker say different things");
    }

    @Test
    void manyFirstAnswersMayHaveCalleesAskAboutASharedFolderAndAboutTheirOwn() throws Exception {
        UserProgram program = program("""
                @Knot static int count(String file) { return new File(file).exists() ? 1 : 0; }

                @Knot(acceptFirstAnswer = true) static int history(String dir, int day) throws IOException {
                    return count(dir + "/" + day) + count(Files.createTempDirectory(Path.of(dir), "own") + "/extra");
                }

                @Knot static int month(String dir) throws IOException {
                    int found = 0;
                    for (int day = 0; day < 22; day++) found += history(dir, day);
                    return found;
                }

                public static void main(String[] args) throws IOException { System.out.print(month(args[0])); }
                """);
        Files.createFile(dir.resolve("7"));

        assertThat(cluster.run(program, dir)).isEqualTo("1");
    }
}

package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The less usual inputs from the machine are the caller's too, or are refused. */
class MachineInputsTest extends OnSharedCluster {
    @Test
    void theHeapAndThePoolAreTheCallers() throws Exception {
        UserProgram program = program("""
                @Knot static String sizes() { return (Runtime.getRuntime().maxMemory() >> 26) + " " + ForkJoinPool.commonPool().getParallelism(); }

                public static void main(String[] args) throws Exception {
                    System.out.println(sizes().equals((Runtime.getRuntime().maxMemory() >> 26) + " 22"));
                }
                """);

        assertThat(run(program, "-Xmx333m -XX:ActiveProcessorCount=23").lines()).containsExactly("true");
    }

    @Test
    void whatTheJvmSaysOfItselfIsRefused() throws Exception {
        UserProgram program = program("""
                @Knot static String ask(int what) {
                    return "" + switch (what) {
                        case 0 -> Runtime.getRuntime().freeMemory();
                        case 1 -> Runtime.getRuntime().totalMemory();
                        case 2 -> java.lang.management.ManagementFactory.getOperatingSystemMXBean().getVersion();
                        case 3 -> java.lang.management.ManagementFactory.getRuntimeMXBean().getInputArguments();
                        case 4 -> new File("/").getTotalSpace();
                        case 5 -> ProcessHandle.current().info().user();
                        default -> {
                            try { yield java.net.NetworkInterface.networkInterfaces().count(); } catch (IOException e) { yield e; }
                        }
                    };
                }

                public static void main(String[] args) {
                    for (int what : upTo(7)) {
                        try { System.out.println(ask(what)); } catch (KnotworkException e) { System.out.println("refused"); }
                    }
                }
                """);

        assertThat(cluster.run(program).lines()).hasSize(7).containsOnly("refused");
    }

    @Test
    void aPropertyOfTheJdkIsTheCallers() throws Exception {
        UserProgram program = program("""
                @Knot static int legs(String text) throws Exception {
                    try {
                        return javax.xml.parsers.DocumentBuilderFactory.newInstance().newDocumentBuilder()
                                .parse(new org.xml.sax.InputSource(new StringReader(text))).getElementsByTagName("leg").getLength();
                    } catch (org.xml.sax.SAXException e) {
                        return 0;
                    }
                }

                public static void main(String[] args) throws Exception {
                    System.out.print(legs("<leg>".repeat(150) + "</leg>".repeat(150)));
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("0");
        assertThat(run(program, "-Djdk.xml.maxElementDepth=1000")).isEqualTo("150");
    }

    @Test
    void aSecurityPropertyThatMainSetIsNotPassedOver() throws Exception {
        UserProgram program = program("""
                @Knot static String storeType() { return java.security.KeyStore.getDefaultType(); }

                public static void main(String[] args) {
                    System.out.println(storeType());
                    java.security.Security.setProperty("keystore.type", "jks");
                    try { System.out.println(storeType()); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                }
                """);

        assertThat(cluster.run(program)).startsWith("pkcs12\n").contains("security property keystore.type");
    }

    @Test
    void aLocaleThatNoTagBringsBackArrivesAsItIs() throws Exception {
        UserProgram program = program("""
                @Knot static String label() { return Locale.getDefault() + " " + Locale.getDefault(Locale.Category.FORMAT); }

                public static void main(String[] args) {
                    for (Locale locale : List.of(Locale.of("en_US"), Locale.of("de", "DEU"), Locale.of("no", "NO", "NY"))) {
                        Locale.setDefault(locale);
                        System.out.println(label());
                    }
                }
                """);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void aLibraryGetsTheCallersName() throws Exception {
        UserProgram library = UserProgram.ofSource("audit.Who", """
                package audit;

                public class Who { public static final String NAME = System.getProperty("user.name"); }
                """);
        UserProgram program = program(library, """
                @Knot static String who() { return audit.Who.NAME; }

                public static void main(String[] args) { System.out.print(who()); }
                """);

        assertThat(run(program, "-Duser.name=ann")).isEqualTo("ann");
        assertThat(run(program, "-Duser.name=bob")).isEqualTo("bob");
    }

    @Test
    void aLibraryGetsTheCallersSystemAndFolders() throws Exception {
        UserProgram library = UserProgram.ofSource("audit.Where", """
                package audit;

                public class Where {
                    static final String SYSTEM = System.getProperty("os.name");

                    public static String all() {
                        return String.join(" ", SYSTEM, System.getProperty("user.home"), System.getProperty("java.io.tmpdir"),
                                System.getProperty("user.dir"), "" + new java.util.HashMap<>(System.getProperties()).get("user.home"),
                                new java.io.File("a").getAbsolutePath(), "" + java.nio.file.Path.of("").toAbsolutePath(),
                                System.getProperty("java.version"));
                    }
                }
                """);
        UserProgram program = program(library, """
                @Knot static String where() { return audit.Where.all(); }

                public static void main(String[] args) { System.out.print(where()); }
                """);
        String elsewhere =
                "-Dos.name=Plan9 -Duser.home=/home/ann -Djava.io.tmpdir=" + dir + " -Duser.dir=" + dir.getParent();

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
        assertThat(run(program, elsewhere))
                .startsWith("Plan9 /home/ann")
                .isEqualTo(program.plain(Map.of("JAVA_TOOL_OPTIONS", elsewhere))
                        .await()
                        .output());
    }

    @Test
    void aLibraryThatActsOnTheWorkerByTheCallersMachineIsRefusedUntilItIsListed() throws Exception {
        UserProgram library = UserProgram.ofSource("vendor.Setup", """
                package vendor;

                import java.nio.file.*;

                public class Setup {
                    public static void unpack() throws Exception { Files.delete(Files.createTempFile(Path.of(System.getProperty("java.io.tmpdir")), "vendor", "")); }

                    public static void load(String dir) { System.load(dir + "/" + System.getProperty("os.name") + ".so"); }
                }
                """);
        UserProgram program = program(library, """
                @Knot static String step(int which, String dir) throws Exception {
                    if (which == 0) vendor.Setup.unpack(); else vendor.Setup.load(dir);
                    return "done";
                }

                @Knot static int begin() { return 0; }

                public static void main(String[] args) throws Exception {
                    begin();
                    System.setProperty("os.name", "Plan9");
                    System.setProperty("java.io.tmpdir", args[0] + "/missing");
                    for (int which : upTo(2)) {
                        try { System.out.println(step(which, args[0])); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    }
                }
                """);
        Files.copy(Path.of(System.getProperty("java.home"), "lib/libsyslookup.so"), dir.resolve("Linux.so"));

        assertThat(cluster.run(program, dir))
                .contains("uses the temporary file", "loads the native library Plan9.so", "through vendor.Setup");
        program.withResource("META-INF/knotwork/caches", "vendor.Setup");
        assertThat(cluster.run(program, dir).lines()).containsExactly("done", "done");
    }

    @Test
    void aSearchThatWouldMeetOneOfTheProgramsProvidersIsRefused() throws Exception {
        UserProgram program = UserProgram.named("Providers");
        program.withResource("META-INF/services/java.nio.charset.spi.CharsetProvider", "Providers$Charsets");
        program.withResource("META-INF/services/java.time.zone.ZoneRulesProvider", "Providers$Zones");
        program.withResource("META-INF/services/java.nio.file.spi.FileSystemProvider", "Providers$Vault");
        program.withResource("META-INF/services/java.net.spi.URLStreamHandlerProvider", "Providers$Protocols");
        List<String> plain = program.plainOutput().lines().toList();

        List<String> lines = cluster.run(program).lines().toList();

        assertThat(lines.subList(0, 2))
                .as("main's own searches, and a function's use of the JDK's providers")
                .isEqualTo(plain.subList(0, 2));
        assertThat(lines).hasSameSizeAs(plain);
        assertThat(lines.subList(2, lines.size())).allMatch(line -> line.matches("refused .* searches .*Provider.*"));
    }

    @Test
    void aLibraryGetsTheCallersPathsAndTuning() throws Exception {
        UserProgram library = UserProgram.ofSource("audit.Jvm", """
                package audit;

                public class Jvm { public static String get(String name) { return System.getProperty(name); } }
                """);
        UserProgram program = program(library, """
                @Knot static String get(String name) { return audit.Jvm.get(name); }

                public static void main(String[] args) {
                    get("java.home");
                    var names = List.of("java.class.path", "java.library.path", "java.vm.info", "io.netty.desk", "java.home");
                    for (String value : List.of("/opt/desk", "/opt/desk:".repeat(7000))) {
                        for (String name : names) System.setProperty(name, name.endsWith("home") ? System.getProperty(name) + "/." : value);
                        System.out.println(names.stream().filter(name -> !System.getProperty(name).equals(get(name))).toList());
                    }
                }
                """);

        assertThat(cluster.run(program).lines()).containsExactly("[]", "[]");
    }

    @Test
    void aLibraryThatWouldMixTheTwoMachinesIsRefusedUntilItIsListed() throws Exception {
        UserProgram library = UserProgram.ofSource("vendor.Setup", """
                package vendor;

                import java.lang.management.*;
                import java.nio.file.*;

                public class Setup {
                    static class Flags { static final Object ALL = ManagementFactory.getRuntimeMXBean().getInputArguments(); }

                    static class Layout { static final Object OOPS = ManagementFactory.getPlatformMXBean(com.sun.management.HotSpotDiagnosticMXBean.class).getVMOption("UseCompressedOops"); }

                    public static Object step(int which, Path scratch) throws Exception {
                        return switch (which) {
                            case 0 -> Files.deleteIfExists(Files.writeString(scratch.toAbsolutePath(), ""));
                            case 1 -> Files.readString(Path.of(System.getProperty("java.home"), "release"));
                            case 2 -> ManagementFactory.getPlatformMBeanServer().getAttribute(new javax.management.ObjectName("java.lang:type=OperatingSystem"), "Name");
                            case 3 -> Flags.ALL;
                            default -> Layout.OOPS;
                        };
                    }
                }
                """);
        UserProgram program = program(library, """
                @Knot static String step(int which) throws Exception {
                    Path scratch = Path.of("scratch-" + Probe.randomLong());
                    vendor.Setup.step(which, scratch);
                    return "done";
                }

                @Knot static int begin() { return 0; }

                public static void main(String[] args) throws Exception {
                    begin();
                    System.setProperty("user.dir", args[0]);
                    System.setProperty("java.home", args[0]);
                    for (int which : upTo(5)) {
                        try { System.out.println(step(which)); } catch (KnotworkException | IOException e) { System.out.println(e.getMessage()); }
                    }
                }
                """);
        Files.writeString(dir.resolve("release"), "");

        assertThat(cluster.run(program, dir))
                .contains(
                        "changes the file",
                        "reads the file " + dir.resolve("release"),
                        "by getAttribute",
                        "by getRuntimeMXBean",
                        "by getPlatformMXBean");
        program.withResource("META-INF/knotwork/caches", "vendor.Setup");
        assertThat(cluster.run(program, dir).lines()).hasSize(5).containsOnly("done");
    }

    @Test
    void assertionsAreCheckedIfTheCallerChecksThem() throws Exception {
        UserProgram program = program("""
                @Knot static int half(int even) {
                    assert even % 2 == 0;
                    return even / 2;
                }

                public static void main(String[] args) {
                    try { System.out.print(half(3)); } catch (AssertionError | KnotworkException e) { System.out.print("odd"); }
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("1");
        assertThat(run(program, "-ea")).isEqualTo("odd");
    }

    @Test
    void aParentIsNotSharedWithOneWhoGetsAnotherAnswerFromItsCallee() throws Exception {
        UserProgram program = program("""
                @Knot static String zone(String salt) { return TimeZone.getDefault().getID(); }

                @Knot static double draw(String salt) { return Probe.random(); }

                @Knot static double twice(String salt) { return 2 * draw(salt); }

                public static void main(String[] args) {
                    TimeZone.setDefault(TimeZone.getTimeZone(args[1]));
                    if (args[2].equals("zone")) System.out.print(draw(zone(args[0]).isEmpty() ? "" : args[0]));
                    else System.out.print(twice(args[0]) == 2 * draw(args[0]));
                }
                """);
        try (TestCluster one = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2")) {
            one.run(program, dir, "Europe/London", "zone");
            one.run(program, dir, "Asia/Tokyo", "parent");

            assertThat(one.run(program, dir, "Europe/London", "parent")).isEqualTo("true");
        }
    }

    private String run(UserProgram program, String options) throws Exception {
        Map<String, String> all = new HashMap<>(cluster.environment());
        all.put("JAVA_TOOL_OPTIONS", options);
        return Command.knotwork(all, "run", program.jar()).await().output();
    }

    @Test
    void aFirstAnswerStartsNoJvmOnTheWorkersClassPath() throws Exception {
        UserProgram library = UserProgram.ofSource("launch.Jvm", """
                package launch;
                public class Jvm { public static String path() { return System.getProperty("java.class.path"); } }
                """);
        UserProgram program = program(library, """
                @Knot(acceptFirstAnswer = true) static int tool(String java, String reader) throws Exception {
                    String path = reader.equals("own") ? System.getProperty("java.class.path") : launch.Jvm.path();
                    return new ProcessBuilder(java, "-cp", reader.equals("idle") ? "." : path, "-version").start().waitFor();
                }
                public static void main(String[] args) throws Exception {
                    System.out.print(tool(System.getProperty("java.home") + "/bin/java", args[0]));
                }
                """);

        for (String reader : List.of("own", "library")) {
            assertThat(cluster.knotwork("run", program.jar(), reader).await().err())
                    .contains("does not hold your program");
        }
        assertThat(cluster.run(program, "idle")).isEqualTo("0");
    }
}

package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A first answer may call a native method, and that gives no ordinary function the right. */
class NativeCallsTest extends OnSharedCluster {
    @Test
    void notByItsNameNorByAReferenceNorByReflection() throws Exception {
        assertThat(afterFirstAnswer("name reference reflection handle").lines())
                .hasSize(5)
                .startsWith("7")
                .filteredOn(line -> line.contains("calls a native method of Main$Feed"))
                .hasSize(4);
    }

    @Test
    @KnownBug("native-method-behind-interface")
    void norThroughAnInterface() throws Exception {
        String printed = afterFirstAnswer("interface");

        shows(() -> assertThat(printed).contains("calls a native method of Main$Feed"));
    }

    private String afterFirstAnswer(String ways) throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/gcc")), "It needs gcc.");
        Path source = Files.writeString(
                dir.resolve("feed.c"), "int Java_Main_00024Feed_getAsInt(void *jni, void *feed) { return 7; }");
        Path library = dir.resolve("libfeed.so");
        Command.start(Map.of(), "gcc", "-shared", "-fPIC", "-o", library, source)
                .await()
                .output();
        UserProgram program = Snippets.program("""
                static class Feed implements IntSupplier { public native int getAsInt(); }

                @Knot(acceptFirstAnswer = true) static int first(String library) { System.load(library); return new Feed().getAsInt(); }

                @Knot static int ordinary(String library, String way) throws Throwable {
                    Feed feed = new Feed();
                    return switch (way) {
                        case "name" -> feed.getAsInt();
                        case "reference" -> ((IntSupplier) feed::getAsInt).getAsInt();
                        case "reflection" -> (int) Feed.class.getMethod("getAsInt").invoke(feed);
                        case "handle" -> (int) java.lang.invoke.MethodHandles.lookup()
                                .findVirtual(Feed.class, "getAsInt", java.lang.invoke.MethodType.methodType(int.class)).invoke(feed);
                        default -> ((IntSupplier) feed).getAsInt();
                    };
                }

                public static void main(String[] args) throws Throwable {
                    first(args[0].replace("/libfeed", "/./libfeed")); // From here on the run has a copy of its own.
                    System.out.println(first(args[0]));
                    for (String way : args[1].split(" ")) {
                        try { System.out.println(ordinary(args[0], way)); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    }
                }
                """);
        return cluster.run(program, library, ways);
    }
}

package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A first answer may call a native method, and that gives no ordinary function the right. */
class NativeCallsTest extends OnSharedCluster {
    /** The library names its function for the method, or registers it when it is loaded. */
    private static final Map<String, String> SOURCES = Map.of(
            "named", "int Java_Main_00024Feed_getAsInt(void *jni, void *feed) { return 7; }",
            "registered", """
                #include <jni.h>
                static int seven(void *jni, void *feed) { return 7; }
                int JNI_OnLoad(JavaVM *vm, void *unused) {
                    JNIEnv *jni;
                    JNINativeMethod method = {"getAsInt", "()I", seven};
                    (*vm)->GetEnv(vm, (void **) &jni, JNI_VERSION_1_8);
                    (*jni)->RegisterNatives(jni, (*jni)->FindClass(jni, "Main$Feed"), &method, 1);
                    return JNI_VERSION_1_8;
                }
                """);

    @ParameterizedTest
    @ValueSource(strings = {"named", "registered"})
    void byNoWayOfCallingIt(String linking) throws Exception {
        assertThat(afterFirstAnswer(linking, "name reference reflection handle interface jdk shape")
                        .lines())
                .hasSize(8)
                .startsWith("7")
                .endsWith("" + (Modifier.PUBLIC | Modifier.SYNCHRONIZED | Modifier.NATIVE))
                .filteredOn(line -> line.contains("calls a native method of Main$Feed, at Main.ordinary(Main.java:"))
                .hasSize(6);
    }

    private String afterFirstAnswer(String linking, String ways) throws Exception {
        assumeTrue(Files.isExecutable(Path.of("/usr/bin/gcc")), "It needs gcc.");
        Path source = Files.writeString(dir.resolve("feed.c"), SOURCES.get(linking));
        String headers = "-I" + System.getProperty("java.home") + "/include";
        Path library = dir.resolve("libfeed.so");
        Command.start(Map.of(), "gcc", "-shared", "-fPIC", headers, headers + "/linux", "-o", library, source)
                .await()
                .output();
        UserProgram program = Snippets.program("""
                static class Feed implements IntSupplier { public synchronized native int getAsInt(); }

                @Knot(acceptFirstAnswer = true) static int first(String library) { System.load(library); return new Feed().getAsInt(); }

                @Knot static int ordinary(String library, String way) throws Throwable {
                    Feed feed = new Feed();
                    return switch (way) {
                        case "name" -> feed.getAsInt();
                        case "reference" -> ((IntSupplier) feed::getAsInt).getAsInt();
                        case "reflection" -> (int) Feed.class.getMethod("getAsInt").invoke(feed);
                        case "handle" -> (int) java.lang.invoke.MethodHandles.lookup()
                                .findVirtual(Feed.class, "getAsInt", java.lang.invoke.MethodType.methodType(int.class)).invoke(feed);
                        case "jdk" -> IntStream.generate(feed).limit(1).sum();
                        case "shape" -> Stream.of(Feed.class.getDeclaredMethods()).mapToInt(java.lang.reflect.Method::getModifiers).sum();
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

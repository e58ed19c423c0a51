package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** What must hold for any design that keeps libraries loaded across edits. See journal/lasting-libraries.md. */
class LibrariesOfVersionsTest extends OnSharedCluster {
    private static final String LIBRARY = """
            package org.lib;

            import java.lang.invoke.*;
            import java.lang.reflect.Proxy;
            import java.util.concurrent.*;
            import java.util.function.*;

            public class Lib {
                public static final ExecutorService POOL = Executors.newVirtualThreadPerTaskExecutor();

                // Any cycle that is found is refused.
                static int byName(Class<?> type, String field) {
                    try { return type.getField(field).getInt(null); } catch (ReflectiveOperationException e) { throw new Error(e); }
                }

                public static class A { public static final int X = byName(B.class, "Y") + 1; }

                public static class B { public static final int Y = byName(A.class, "X") + 10; }

                interface Node { int size(); }


                public static <T> T proxy(ClassLoader loader, Class<T> type) {
                    return type.cast(Proxy.newProxyInstance(loader, new Class<?>[] {type}, (p, method, a) -> method.getName().length()));
                }

                public static int size() { return proxy(Thread.currentThread().getContextClassLoader(), Node.class).size(); }

                public static int through(Class<?> type, String name) throws Throwable {
                    var lookup = MethodHandles.privateLookupIn(type, MethodHandles.lookup());
                    var target = lookup.unreflect(type.getDeclaredMethod(name));
                    return ((IntSupplier) LambdaMetafactory.metafactory(lookup, "getAsInt", MethodType.methodType(IntSupplier.class),
                            target.type(), target, target.type()).getTarget().invoke()).getAsInt();
                }
            }
            """;

    private static final String PROGRAM = "package app.desk;\n" + Cases.IMPORTS + """
            import org.lib.Lib;

            public class Main {
                interface Terms { int years(); }

                static class Rates { static int usual() { return 3; } }

                @Knot static String loaders(int version) throws Throwable {
                    return (Lib.class.getClassLoader() == Terms.class.getClassLoader()) + " "
                            + Lib.proxy(Lib.class.getClassLoader(), Terms.class).years() + " " + Lib.size() + " "
                            + Lib.through(Rates.class, "usual");
                }

                @Knot static String state(int version) throws Exception {
                    return version + " " + FIRST + " " + Lib.POOL.submit(() -> 4).get();
                }

                public static void main(String[] args) throws Throwable {
                    int version = Integer.parseInt(args[0]);
                    System.out.print(state(version) + ", " + loaders(version));
                }
            }
            """;

    @Test
    void eachVersionHasItsLibraryAsANewProcessWould() throws Exception {
        UserProgram library = UserProgram.ofSource("org.lib.Lib", LIBRARY);

        assertThat(LoggedRun.of(cluster, version(library, "Lib.A.X"), 1).output())
                .isEqualTo("1 11 4, true 5 4 3");
        assertThat(cluster.run(version(library, "Lib.B.Y"), 2)).isEqualTo("2 11 4, true 5 4 3");
    }

    private static UserProgram version(UserProgram library, String first) throws IOException {
        return UserProgram.using(library, "app.desk.Main", PROGRAM.replace("FIRST", first));
    }
}

package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The barrier sees a program's object behind one of the JDK's that never changes itself. */
class HoldersTest extends OnSharedCluster {
    private static final String COUNTER = """
            static class Counter extends InputStream implements java.time.InstantSource {
                int count;
                public int read() { return count++; }
                public java.time.Instant instant() { return java.time.Instant.ofEpochSecond(read()); }
            }

            static class Failure extends Exception { final Counter counter = new Counter(); }

            static java.lang.invoke.MethodHandle handle() {
                try {
                    return java.lang.invoke.MethodHandles.publicLookup().unreflect(InputStream.class.getMethod("read")).bindTo(new Counter());
                } catch (ReflectiveOperationException e) {
                    throw new IllegalStateException(e);
                }
            }
            """;

    enum Holder {
        CLOCK(
                "java.time.Clock",
                "java.time.Clock.offset(new Counter().withZone(java.time.ZoneOffset.UTC), java.time.Duration.ofNanos(1))",
                "(int) holder.instant().getEpochSecond()"),
        HANDLE("java.lang.invoke.MethodHandle", "handle()", "(int) holder.invoke()"),
        CALL_SITE(
                "java.lang.invoke.CallSite",
                "new java.lang.invoke.ConstantCallSite(handle())",
                "(int) holder.getTarget().invoke()"),
        CLASS_VALUE(
                "ClassValue<Counter>",
                "new ClassValue<>() { protected Counter computeValue(Class<?> type) { return new Counter(); } }",
                "holder.get(String.class).read()"),
        CAUSE("Exception", "new Exception(new Failure())", "((Failure) holder.getCause()).counter.read()");

        private final String source;

        Holder(String type, String made, String next) {
            source = COUNTER + """
                    static %1$s make() { return %2$s; }

                    static int next(%1$s holder) {
                        try { return %3$s; } catch (RuntimeException | Error e) { throw e; } catch (Throwable e) { throw new IllegalStateException(e); }
                    }

                    static class Shared { static final %1$s HOLDER = make(); }
                    """.formatted(type, made, next);
        }
    }

    @ParameterizedTest
    @EnumSource
    void itemsChangeItInOrder(Holder holder) throws Exception {
        UserProgram program = program(holder.source + """
                @Knot static int price(String dir, int i) { work(800 - 400 * i); return i; }

                public static void main(String[] args) {
                    var holder = make();
                    System.out.print(Knotwork.map(upTo(3), i -> price(args[0], i) + "@" + next(holder)));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("[0@0, 1@1, 2@2]");
    }

    @ParameterizedTest
    @EnumSource
    void aFunctionIsRefusedOnceMainHasChangedIt(Holder holder) throws Exception {
        UserProgram program = program(holder.source + """
                @Knot static boolean isThere() { return Shared.HOLDER != null; }

                public static void main(String[] args) {
                    next(Shared.HOLDER);
                    System.out.print(isThere());
                }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().err())
                .contains("Shared.HOLDER", "your process has changed");
    }
}

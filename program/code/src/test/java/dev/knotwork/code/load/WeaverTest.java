package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.knotwork.Knot;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WeaverTest {
    private static final String FUNCTIONS = """
            @Knot static int f(int i) { if (i < 0) throw new IllegalArgumentException(); return i * 2; }
            @Knot static int g(int i) { return i + 100; }
            @Knot static short small(int i) { return (short) i; }
            @Knot static Integer boxed(int i) { return i == 2 ? null : i; }
            @Knot static <T> T same(T t) { return t; }
            @Knot static double wide(long a, double b, String c) { return a + b + c.length(); }
            @Knot static int[] array(int i) { return new int[] {i}; }
            @Knot static int none() { return 7; }
            static final Object LOCK = new Object();
            static int helper(int i) { return i == 1 ? f(i) : i == 2 ? further(i) : 9; }
            static int further(int i) { return g(i); }
            static int widening(int i) { return small(i); }
            static int looping(int i) { return i > 0 ? looping(i - 1) : f(i); }
            static synchronized int guarded(int i) { return f(i); }
            sealed interface Held {} record One(int n) implements Held {} record Two() implements Held {}
            static Held held(int i) { return i == 1 ? new One(i) : new Two(); }
            int offset = 3;
            Object instance(List<Integer> xs) { return Knotwork.map(xs, i -> f(i + offset)); }
            """;

    /** Checks that {@code Model.test()} gives what it does in plain Java, and returns how its calls arrived. */
    private static List<String> events(String members) throws Throwable {
        Sample sample = Sample.of(members);
        Recorder recorder = new Recorder();
        assertThat(Sample.test(sample.load(recorder).loader())).isEqualTo(sample.plain());
        assertThat(recorder.locks).isZero();
        assertThat(recorder.initializers).isZero();
        return recorder.events;
    }

    @Test
    void everyWayOfCallingReachesTheDispatcher() throws Throwable {
        assertThat(events("""
                        @Knot private static long fact(long n) { return n < 2 ? 1 : n * fact(n - 1); }
                        @Knot static String fact(String s, char c, boolean b, byte y, float f) { return s + c + b + y + f; }
                        @Knot static void nothing(int... xs) {}
                        interface Face { @Knot static int one() { return 1; } }
                        static class Sub extends Model {}
                        static Object test() throws Exception {
                            LongUnaryOperator reference = Model::fact;
                            Sub.nothing(1, 2);
                            return List.of(fact(2), fact("s", 'c', true, (byte) 1, 2f), Face.one(),
                                reference.applyAsLong(1), Model.class.getDeclaredMethod("fact", long.class).invoke(null, 1));
                        }"""))
                .containsExactly(
                        "call Model.nothing(int[])",
                        "call Model.fact(long)",
                        "call Model.fact(long)",
                        "call Model.fact(String, char, boolean, byte, float)",
                        "call Face.one()",
                        "call Model.fact(long)",
                        "call Model.fact(long)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Knotwork.map(xs, i -> f(i))                                                          | tail tail
            Knotwork.map(xs, Model::f)                                                           | tail tail
            Knotwork.map(xs, i -> i == 1 ? f(i) : g(i))                                          | tail tail
            Knotwork.map(xs, i -> i == 1 ? 5 : g(i))                                             | tail
            Knotwork.map(xs, i -> switch (i) { case 1 -> f(i); default -> g(f(i)); })            | tail call tail
            Knotwork.map(xs, i -> { if (i == 1) return f(i); return 1 + g(i); })                 | tail call
            Knotwork.map(xs, i -> wide(i, xs.size(), "c"))                                       | tail tail
            Knotwork.map(xs, i -> switch (held(i)) { case One(int n) -> f(n); case Two t -> g(i); }) | tail tail
            Knotwork.map(xs, i -> same(i))                                                       | call call
            Knotwork.map(xs, i -> boxed(i))                                                      | tail tail
            Knotwork.<Integer, Object>map(xs, i -> i == 1 ? new int[0] : array(i)).size()        | tail
            Knotwork.map(xs, i -> helper(i))                                                     | tail tail
            Knotwork.map(xs, Model::helper)                                                      | tail tail
            Knotwork.map(xs, xs.isEmpty() ? i -> g(i) : i -> f(i))                               | tail tail
            Knotwork.map(xs, i -> Knotwork.fork(() -> f(i)).join())                              | tail tail
            Knotwork.map(xs, i -> f(Knotwork.fork(() -> g(i)).join()))                           | tail tail tail tail
            Knotwork.fork(Model::none).join()                                                    | tail
            new Model().instance(xs)                                                             | tail tail
            Knotwork.map(xs, i -> { int r = f(i); return r; })                                   | tail tail
            Knotwork.map(xs, i -> looping(i))                                                    | call call
            Knotwork.map(xs, i -> (long) f(i))                                                   | call call
            Knotwork.map(xs, i -> (int) small(i))                                                | call call
            Knotwork.map(xs, i -> widening(i))                                                   | call call
            Knotwork.map(xs, i -> i == 1 ? boxed(i) : 0)                                         | call
            Knotwork.map(xs, i -> guarded(i))                                                    | call call
            Knotwork.map(xs, i -> { synchronized (LOCK) { return f(i); } })                      | call call
            Knotwork.map(xs, i -> { try { return f(-i); } catch (Exception e) { return 0; } })   | call call
            Knotwork.map(xs, i -> { try { return f(i); } finally { g(i); } })                    | call call call call
            Stream.<Function<Integer, Integer>>of(i -> f(i)).map(h -> Knotwork.map(xs, h)).toList() | call call
            """)
    void onlyTrueTailCallsAreDeferred(String expression, String arrivals) throws Throwable {
        assertThat(events(FUNCTIONS + "static Object test() { var xs = List.of(1, 2); return " + expression + "; }"))
                .map(event -> event.substring(0, 4))
                .containsExactly(arrivals.split(" "));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LOCAL.set(5); return Knotwork.map(xs, i -> f(i + LOCAL.get()));                          | call call
            LOCAL.set(5); return Knotwork.map(xs, i -> 1 + f(i + LOCAL.get()));                      | call call
            xs.forEach(LOCAL::set); return Knotwork.fork(() -> f(LOCAL.get())).join();               | call
            LOCAL.set(5); LOCAL.remove(); return Knotwork.map(xs, i -> f(i + LOCAL.get()));          | tail tail
            return ScopedValue.where(SCOPE, 5).call(() -> Knotwork.map(xs, i -> f(SCOPE.orElse(i)))); | call call
            ScopedValue.where(SCOPE, 5).run(() -> Knotwork.fork(() -> f(SCOPE.get())).join()); return 0; | call
            ScopedValue.where(SCOPE, 5).run(() -> {}); return Knotwork.map(xs, i -> f(i));           | tail tail
            """)
    void branchesStayOnAThreadThatHasContext(String statements, String arrivals) throws Throwable {
        Sample sample = Sample.of(FUNCTIONS + """
                static final ThreadLocal<Integer> LOCAL = ThreadLocal.withInitial(() -> 0);
                static final ScopedValue<Integer> SCOPE = ScopedValue.newInstance();
                static Object test() { var xs = List.of(1, 2); %s }""".formatted(statements));
        Recorder recorder = new Recorder();
        assertThat(Sample.test(sample.load(recorder).loader())).isEqualTo(sample.plain());
        assertThat(recorder.events).map(event -> event.substring(0, 4)).containsExactly(arrivals.split(" "));
    }

    @Test
    void locksAndInitializersAreCounted() throws Throwable {
        assertThat(events(FUNCTIONS + """
                        static class Late { static int x = f(1); }
                        static class Broken { static int x = f(-1); }
                        @Knot static synchronized int alone() { return Thread.holdsLock(Model.class) ? f(1) : -1; }
                        static void quietly(Runnable r) { try { r.run(); } catch (Throwable expected) {} }
                        static Object test() throws Exception {
                            int sum = Late.x + alone();
                            quietly(() -> f(Broken.x));
                            quietly(() -> guarded(-1));
                            quietly(() -> { Object nothing = null; synchronized (nothing) { g(1); } });
                            quietly(() -> { synchronized (LOCK) { synchronized (Model.class) { f(-1); } } });
                            ReentrantLock lock = new ReentrantLock();
                            lock.lock();
                            try (AutoCloseable unlock = lock::unlock) { sum += g(1); }
                            if (lock.tryLock(1, TimeUnit.SECONDS)) { sum += g(1); lock.unlock(); }
                            sum += new ConcurrentHashMap<Integer, Integer>().computeIfAbsent(1, Model::g);
                            return sum + g(1);
                        }"""))
                .containsExactly(
                        "call Model.f(int) initializing",
                        "call Model.alone()",
                        "call Model.f(int) locked",
                        "call Model.f(int) initializing",
                        "call Model.f(int) locked",
                        "call Model.f(int) locked locked",
                        "call Model.g(int) locked",
                        "call Model.g(int) locked",
                        "call Model.g(int) locked",
                        "call Model.g(int)");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            System.exit(3)                                          | exit 3
            Runtime.getRuntime().exit(4)                            | exit 4
            Runtime.getRuntime().halt(5)                            | halt 5
            IntStream.of(6).forEach(System::exit)                   | exit 6
            IntStream.of(7).forEach(Runtime.getRuntime()::halt)     | halt 7
            """)
    void exitsGoToTheDispatcher(String statement, String message) {
        Program program = Sample.of("static void test() { " + statement + "; }").load(new Recorder());
        assertThatThrownBy(() -> Sample.test(program.loader())).hasMessage(message);
    }

    @Test
    void tracesAndReflectionLookAsInPlainJava() throws Throwable {
        Sample sample = Sample.of("""
                @Knot static <T> List<T> fail(T t) throws java.io.IOException {
                    throw new java.io.IOException("no " + t);
                }
                static Object test() throws Exception { return fail(1); }""");
        Program program = sample.load(new Recorder());
        Throwable woven = catchThrowable(() -> Sample.test(program.loader()));
        assertThat(woven).isInstanceOf(IOException.class).hasMessage("no 1");
        assertThat(usersFrames(woven)).hasSize(2).isEqualTo(usersFrames(catchThrowable(sample::plain)));
        Method fail = Sample.method(program.loader(), "fail");
        assertThat(fail.isAnnotationPresent(Knot.class)).isTrue();
        assertThat(fail.toGenericString())
                .isEqualTo("static <T> java.util.List<T> Model.fail(T) throws java.io.IOException");
    }

    private static List<String> usersFrames(Throwable thrown) {
        return Arrays.stream(thrown.getStackTrace())
                .filter(frame -> frame.getClassName().startsWith("Model") && frame.getLineNumber() > 0)
                .map(Object::toString)
                .toList();
    }

    @Test
    void aMethodWithNoBodyIsRefused() {
        Program program = Sample.of(
                        "interface Face { @Knot int f(); } static int test() { Face a = () -> 1; return a.f(); }")
                .load(new Recorder());
        assertThatThrownBy(() -> Sample.test(program.loader())).hasStackTraceContaining("f(), which has no body");
    }

    @Test
    void anInstanceMethodIsAFunctionOfItsObject() throws Throwable {
        assertThat(events("""
                        record Bond(double rate) implements Function<Integer, Double> {
                            @Knot public Double apply(Integer years) { return rate * years; }
                        }
                        static class Base { @Knot long size(long n) { return n; } }
                        static class Twice extends Base { @Knot long size(long n) { return 2 * super.size(n); } }
                        interface Face { @Knot default int one() { return 1; } }
                        enum Side implements Face { BUY }
                        static Object test() {
                            Function<Integer, Double> bond = new Bond(2);
                            return List.of(bond.apply(3), Side.BUY.one(),
                                Knotwork.map(List.<Base>of(new Twice()), base -> base.size(4)),
                                Knotwork.map(List.of(new Bond(5), new Bond(6)), each -> each.apply(1)));
                        }"""))
                .containsExactly(
                        "call Bond.apply(Integer)",
                        "call Face.one()",
                        "call Twice.size(long)",
                        "call Base.size(long)",
                        "tail Bond.apply(Integer)",
                        "tail Bond.apply(Integer)");
    }
}

package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import java.lang.ref.WeakReference;
import java.net.URL;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            class Model { public static void main(String... a) { System.exit(a.length); } void main() {} } | exit 2
            class Model { static void main() { System.exit(3); } private static void main(String[] a) {} }  | exit 3
            class Model { int n = 4; protected void main(String[] a) { System.exit(n); } }                  | exit 4
            class Model extends Base {} class Base { void main() { System.exit(5); } }                      | exit 5
            class Model implements Face {} interface Face { default void main() { System.exit(6); } }       | exit 6
            void main() { System.exit(7); }                                                                 | exit 7
            class Model { static int main() { return 0; } }                                                 | no method
            class Model { Model(int n) {} void main() {} }                                                  | needs a constructor
            """)
    void mainIsLaunchedAsJavaWould(String source, String message) {
        Program program = Sample.compile(source).load(new Recorder());
        assertThatThrownBy(() -> program.runMain(new String[] {"a", "b"})).hasMessageContaining(message);
    }

    @Test
    void aProgramSeesItsServicesAndItsCallersAssertionsAndNotTheRuntimesLibraries() throws Throwable {
        Program program = Sample.of("""
                        public static class Plugin implements IntSupplier { public int getAsInt() { return 8; } }
                        static Object test() {
                            boolean asserts = false;
                            assert asserts = true;
                            ClassLoader mine = Model.class.getClassLoader();
                            return List.of(ServiceLoader.load(IntSupplier.class, mine).findFirst().get().getAsInt(),
                                mine.getResource("org/junit/jupiter/api/Test.class") == null, asserts);
                        }""")
                .with("META-INF/services/java.util.function.IntSupplier", "Model$Plugin")
                .load(new Recorder());
        assertThat(Sample.test(program.loader()))
                .isEqualTo(List.of(8, true, getClass().desiredAssertionStatus()));
    }

    @Test
    @SuppressWarnings("deprecation")
    void aResourcesUrlFindsItsNeighbours() throws Exception {
        Sample sample = Sample.of("").with("my data/a.txt", "a").with("my data/b.txt", "b");
        URL first = sample.load(new Recorder()).loader().getResource("my data/a.txt");
        assertThat(first.openStream()).hasContent("a");
        assertThat(new URL(first, "b.txt").openStream()).hasContent("b");
    }

    @Test
    void anyStaticMethodIsARoutine() throws Throwable {
        Program program = Sample.of("void instance(long n) { LongUnaryOperator sent = m -> m + n; }")
                .load(new Recorder());
        Routine lambda = program.routine("Model.lambda$instance$0(JJ)J");
        Object[] arguments = lambda.signature()
                .decodeArguments(lambda.signature().pass(new Object[] {1L, 2L}).bytes());
        assertThat(lambda.runBody(arguments)).isEqualTo(3L);
        assertThat(lambda.isKnot()).isFalse();
        assertThat(program.routine(lambda.name()).attachment()).isSameAs(lambda.attachment());
        for (String name : List.of("Model.instance(J)V", "Model.absent()V", "Absent.f()V", "nonsense")) {
            assertThatThrownBy(() -> program.routine(name)).isInstanceOf(KnotworkException.class);
        }
    }

    @Test
    void anUnusedProgramIsUnloaded() throws Throwable {
        WeakReference<ClassLoader> loader = runOnce();
        await().until(() -> {
            System.gc();
            return loader.refersTo(null);
        });
    }

    private static WeakReference<ClassLoader> runOnce() throws Throwable {
        Program program = Sample.of("@Knot static int f(int i) { return i; }"
                        + " static Object test() { return Knotwork.map(List.of(1), i -> f(i)); }")
                .load(new Recorder());
        assertThat(Sample.test(program.loader())).isEqualTo(List.of(1));
        return new WeakReference<>(program.loader());
    }
}

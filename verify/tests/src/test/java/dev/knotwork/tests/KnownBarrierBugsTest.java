package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.guard.jdk.ClassLocation;
import org.junit.jupiter.api.Test;

/** Open bugs about shared state that the write barrier does not see. */
class KnownBarrierBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("coarse-key-still-passes")
    void callsThatShareTooCoarseAKeyGetTheFirstValueOrAnError() throws Exception {
        showsADifference("1 1", program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static class Rate { final java.util.concurrent.atomic.AtomicInteger days = new java.util.concurrent.atomic.AtomicInteger(); }

                static final com.github.benmanes.caffeine.cache.Cache<Integer, Rate> RATES =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build();

                @Knot static int rate(int days) {
                    return RATES.get(days / 30, month -> { Rate rate = new Rate(); rate.days.set(days); return rate; }).days.get();
                }

                public static void main(String[] args) { System.out.print(rate(1) + " " + rate(2)); }
                """));
    }

    @Test
    @KnownBug("4.4")
    void mainSeesWhatAGeneratedClassPutInAStaticArray() throws Exception {
        showsADifference("7", program("""
                static final int[] RATES = new int[1];

                @Knot static int fill() throws ReflectiveOperationException {
                    byte[] bytes = java.lang.classfile.ClassFile.of().build(java.lang.constant.ClassDesc.of("Filler"), type ->
                            type.withMethodBody("fill", java.lang.constant.MethodTypeDesc.ofDescriptor("([I)V"), 9, code ->
                                    code.aload(0).iconst_0().bipush(7).iastore().return_()));
                    new ClassLoader(Main.class.getClassLoader()) {
                        Class<?> define() { return defineClass(null, bytes, 0, bytes.length); }
                    }.define().getMethod("fill", int[].class).invoke(null, (Object) RATES);
                    return 0;
                }

                public static void main(String[] args) throws Exception { System.out.print(fill() + RATES[0]); }
                """));
    }

    private static void showsADifference(String plain, UserProgram program) throws Exception {
        assertThat(program.plainOutput()).isEqualTo(plain);
        String printed = cluster.knotwork("run", program.jar()).await().out();
        shows(() -> assertThat(printed).isIn(plain, ""));
    }
}

package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.values.Key;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** The threads of a process share one model of each class file, which the JDK parses lazily. */
class SharedModelsTest {
    private static final int THREADS = 4;

    @Test
    void threadsThatReadAClassAtOnceAllSeeTheWholeOfIt() throws Exception {
        Classes original = Sample.of("static void f(List<Runnable> all) { "
                        + "try { all.add(() -> {}); } catch (IllegalStateException e) { all.clear(); }".repeat(200)
                        + "}")
                .bundle()
                .classes();
        Key expected = digestOfF(original);

        try (ExecutorService pool = Executors.newFixedThreadPool(THREADS)) {
            for (int round = 0; round < 100; round++) {
                Classes fresh = new Classes(original.mainClass(), original.libraries());
                CyclicBarrier start = new CyclicBarrier(THREADS);
                List<Callable<Key>> readers = Collections.nCopies(THREADS, () -> {
                    start.await();
                    return digestOfF(fresh);
                });
                for (Future<Key> digest : pool.invokeAll(readers)) {
                    assertThat(digest.get()).isEqualTo(expected);
                }
            }
        }
    }

    private static Key digestOfF(Classes classes) {
        return new Facts(classes, classes.declared("Model", "f", "(Ljava/util/List;)V")).digest;
    }
}

package dev.knotwork.driver;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.knotwork.code.ahead.PoolQueue;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives the threads of each of {@code main}'s executors one look ahead through its queue, for as long as any of them lives. */
final class PoolLookaheads {
    private final LoadingCache<Queue<?>, MainLookahead> byQueue;
    private final ThreadLocal<Optional<MainLookahead>> ofThread;

    PoolLookaheads(Function<Queue<?>, MainLookahead> maker) {
        byQueue = Caffeine.newBuilder()
                .weakKeys()
                .weakValues()
                .executor(Runnable::run)
                .build(maker::apply);
        ofThread = ThreadLocal.withInitial(
                () -> Optional.<Queue<?>>ofNullable(PoolQueue.ofThisThread()).map(byQueue::get));
    }

    @Nullable
    MainLookahead ofThisThread() {
        return MainDispatcher.unchecked(ofThread::get).orElse(null);
    }
}

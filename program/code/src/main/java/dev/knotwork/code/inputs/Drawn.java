package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.Scope;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records which attempts, class initializers and other threads of a program have made a {@link Draw}. */
public final class Drawn {
    /** @param keeper the authors' class in whose fields it may be */
    private record Kept(Draw draw, String keeper) {}

    private final Machine machine;
    private final AtomicReference<List<Kept>> kept = new AtomicReference<>(List.of());

    /** The last {@link #tick} with each kind on another thread. Nothing says for which call that works. */
    private final Map<Draw, Long> byHelpers = new ConcurrentHashMap<>();

    Drawn(Machine machine) {
        this.machine = machine;
    }

    void note(Draw draw) {
        Class<?> keeper = Scope.initializing();
        if (keeper != null) {
            keep(new Kept(draw, keeper.getName()));
            return;
        }
        CallInputs inputs = machine.call.inputs();
        if (inputs != null) {
            add(draw, inputs.draw);
        } else if (byHelpers.getOrDefault(draw, Long.MIN_VALUE) < tick()) {
            byHelpers.merge(draw, tick(), Math::max);
        }
    }

    /** About a millisecond, so that threads which draw all the time seldom write. */
    private static long tick() {
        return System.nanoTime() >> 20;
    }

    /** What a body that begins now must give to {@link #afterUsingThreads}. */
    public long mark() {
        return byHelpers.isEmpty() ? Long.MIN_VALUE : tick();
    }

    /** A class is putting a generator in an object, which may be a lazy singleton that later calls draw from. */
    void storingGenerator(Class<?> keeper) {
        CallInputs inputs = machine.call.inputs();
        if (inputs == null ? byHelpers.containsKey(Draw.RANDOM) : inputs.draw.get() == Draw.RANDOM) {
            keep(new Kept(Draw.RANDOM, keeper.getName()));
        }
    }

    private void keep(Kept made) {
        if (machine.isOwn(made.keeper)) {
            kept.updateAndGet(all -> all.contains(made)
                    ? all
                    : Stream.concat(all.stream(), Stream.of(made)).toList());
        }
    }

    /**
     * This thread's call has given work to other threads.
     *
     * @param mayDraw whether any code that it can reach does
     */
    public void afterUsingThreads(long mark, BooleanSupplier mayDraw) {
        byHelpers.forEach((draw, tick) -> {
            CallInputs inputs = tick >= mark && mayDraw.getAsBoolean() ? machine.call.inputs() : null;
            if (inputs != null) {
                add(draw, inputs.draw);
            }
        });
    }

    private static void add(Draw draw, AtomicReference<Draw> surest) {
        if (Objects.requireNonNull(surest.get()).compareTo(draw) < 0) {
            surest.accumulateAndGet(draw, Draw::or);
        }
    }

    /**
     * What an attempt has drawn itself.
     *
     * @param readsFieldsOf whether its function may read a field of the class with a binary name
     */
    public Draw by(@Nullable CallInputs inputs, Predicate<String> readsFieldsOf) {
        Draw draw = inputs == null ? Draw.NONE : Objects.requireNonNull(inputs.draw.get());
        for (Kept each : Objects.requireNonNull(kept.get())) {
            draw = readsFieldsOf.test(each.keeper) ? draw.or(each.draw) : draw;
        }
        return draw;
    }
}

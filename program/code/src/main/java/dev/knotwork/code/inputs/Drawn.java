package dev.knotwork.code.inputs;

import dev.knotwork.guard.runtime.Scope;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Records which attempts, class initializers and other threads of a program have made a {@link Draw}. */
public final class Drawn {
    /** @param keeper the authors' class whose initializer has made it */
    private record Kept(Draw draw, String keeper) {}

    private final Machine machine;
    private final AtomicReference<List<Kept>> kept = new AtomicReference<>(List.of());

    /** Nothing says for which call another thread works. */
    private final AtomicReference<Draw> byHelpers = new AtomicReference<>(Draw.NONE);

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
        add(draw, inputs == null ? byHelpers : inputs.draw);
    }

    private void keep(Kept made) {
        if (machine.isOwn(made.keeper)) {
            kept.updateAndGet(all -> all.contains(made)
                    ? all
                    : Stream.concat(all.stream(), Stream.of(made)).toList());
        }
    }

    /** This thread's call has given work to other threads. */
    public void afterUsingThreads() {
        Draw draw = Objects.requireNonNull(byHelpers.get());
        CallInputs inputs = draw == Draw.NONE ? null : machine.call.inputs();
        if (inputs != null) {
            add(draw, inputs.draw);
        }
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

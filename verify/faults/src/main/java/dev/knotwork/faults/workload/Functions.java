package dev.knotwork.faults.workload;

import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.STARTED;

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import dev.knotwork.faults.record.Recorder;
import dev.knotwork.faults.workload.Call.Kind;
import java.beans.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The workload. Most of it is impure on purpose: each execution returns a new random number, and records it first. So a
 * rerun that becomes visible shows as a second value, and a damaged or misdelivered value as one that nobody made.
 */
public final class Functions {
    static final String BAD_MOMENT = "a bad moment";

    private static final int HOLD_MILLIS = 300;
    private static final int FLOOD_MILLIS = 40;
    private static final int QUERY_MILLIS = 50;
    static final int LARGE_LONGS = 80_000;
    private static final int BALLAST_LONGS = 1 << 19;
    private static final int TREE_DEPTH = 6;

    /** The size of each {@link #ballast}. */
    public static final int BALLAST_BYTES = BALLAST_LONGS * Long.BYTES;

    /** What {@link Kind#THROW} throws. */
    public static final class Planned extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Planned(String message) {
            super(message);
        }
    }

    private Functions() {}

    public static Object call(World world, Call call) {
        return switch (call.kind()) {
            case TREE -> tree(world.salt(), TREE_DEPTH, call.id());
            case INPUT -> checksum(input(world, call));
            case SHARE -> SharedContent.share(world.salt() + call.id(), true);
            case HUGE -> describe(ballast(world.salt() + call.id()));
            case LOOP -> Loops.outer(world.salt() + call.id());
            case RANGE -> Loops.range(world.salt() + call.id());
            case TOKENS -> Tokens.block(world, call);
            case BELATED_TOKEN -> Tokens.belated(world, call);
            case LATE -> late(world.salt(), call.id());
            case BOOK -> Trades.book(world.salt(), true, call.id());
            case QUERY -> query(world, call);
            case HALT -> halt(world, call);
            case DEEP -> Multitudes.deep(world, true, call.id());
            default -> impure(world, call);
        };
    }

    /** What a call returns or throws, as a record has it. */
    public static String outcome(World world, Call call) {
        try {
            return describe(call(world, call));
        } catch (Planned thrown) {
            return describe(thrown);
        }
    }

    /** The right answer to a pure call. Outside a cluster, this is plain Java on one machine. */
    public static Optional<String> expected(World world, Call call) {
        return switch (call.kind()) {
            case TREE, INPUT, HUGE, LOOP, RANGE, LATE -> Optional.of(outcome(world, call));
            case SHARE -> Optional.of(describe(SharedContent.share(world.salt() + call.id(), false)));
            case BOOK -> Optional.of(Trades.book(world.salt(), false, call.id()));
            case DEEP -> Optional.of(describe(Multitudes.deep(world, false, call.id())));
            default -> Optional.empty();
        };
    }

    /** Short text that depends on all of a value. */
    public static String describe(Object value) {
        return switch (value) {
            case Ref<?> ref -> "ref " + describe(ref.get());
            case long[] array -> array.length + " longs " + Arrays.hashCode(array);
            case List<?> list -> list.size() + " items " + list.hashCode();
            case Throwable thrown -> "threw " + thrown.getClass().getName() + " " + thrown.getMessage();
            default -> value.toString();
        };
    }

    public static Ref<long[]> echo(long id) {
        return Ref.of(longs(id % Call.ECHOES, LARGE_LONGS));
    }

    @Knot
    static Ref<long[]> late(long salt, long id) {
        return echo(Math.floorMod(salt + id, Call.ECHOES));
    }

    public static Ref<long[]> input(World world, Call call) {
        return Ref.of(longs(world.salt() + call.id(), LARGE_LONGS));
    }

    @Knot
    public static int checksum(Ref<long[]> input) {
        return Arrays.hashCode(input.get());
    }

    /** Fills the coordinators' logs. */
    @Knot
    public static long[] ballast(long seed) {
        return longs(seed, BALLAST_LONGS);
    }

    @Knot
    static long tree(long salt, int depth, long id) {
        if (depth == 0) {
            return new SplittableRandom(salt ^ id).nextLong();
        }
        List<Long> below = Knotwork.map(List.of(id, id + 1), child -> tree(salt, depth - 1, child));
        return 31 * below.get(0) + Long.rotateLeft(below.get(1), depth);
    }

    /** A function of its own, since a worker distrusts the whole of one that has crashed it. A plain halt is refused. */
    @Knot
    static long halt(World world, Call call) {
        world.recorder().add(STARTED, 0, "", call.name(), "");
        try {
            // With Method.invoke, the functions could run all of the harness, whose static state no worker has.
            new Statement(Runtime.getRuntime(), "halt", new Object[] {3}).execute();
        } catch (Exception e) {
            throw new IllegalStateException(e);
        }
        return 0;
    }

    @Knot(acceptFirstAnswer = true, atOnce = 2)
    static long query(World world, Call call) {
        world.recorder().add(STARTED, 0, "", call.name(), "");
        sleep(QUERY_MILLIS);
        long random = ThreadLocalRandom.current().nextLong();
        world.recorder().add(MADE, 0, "", call.name(), describe(random));
        return random;
    }

    @Knot(acceptFirstAnswer = true)
    static Object impure(World world, Call call) {
        world.recorder().add(STARTED, 0, "", call.name(), "");
        long random = ThreadLocalRandom.current().nextLong();
        switch (call.kind()) {
            case HOLD -> sleep(HOLD_MILLIS);
            // One client must be able to overload a fleet of any size.
            case FLOOD -> sleep(Math.max(FLOOD_MILLIS, world.slots() * 2 / 3));
            case HOT, CROWD -> Multitudes.hold(world, call);
            case QUARRY, BELATED -> new Quarry(world, call).run();
            case FLAKY -> {
                if (Recorder.now() < call.id()) {
                    throw new UncheckedIOException(new IOException(BAD_MOMENT));
                }
            }
            case GUARD -> {
                try {
                    impure(world, call.children().getFirst());
                } catch (RuntimeException e) {
                    return "a fallback, which is not recorded as made, since nobody may receive it";
                }
            }
            default -> {}
        }
        Object value = switch (call.kind()) {
            case THROW -> new Planned(Long.toString(random));
            case BLOB -> longs(random, LARGE_LONGS);
            case REF -> Ref.of(longs(random, LARGE_LONGS));
            case ECHO -> echo(call.id());
            case PARENT, RELAY, FLOOD, GUARD, CYCLE -> gather(world, call, random);
            default -> random;
        };
        world.recorder().add(MADE, 0, "", call.name(), describe(value));
        if (value instanceof Planned thrown) {
            throw thrown;
        }
        return value;
    }

    /** A lambda that ends in a call and one that goes on after it are run differently, so parents use both. */
    private static List<String> gather(World world, Call parent, long random) {
        long since = Recorder.now();
        List<Call> children = parent.children();
        List<Call> first = children.subList(0, children.size() / 2);
        List<Object> values = Knotwork.map(first, child -> impure(world, child));
        List<String> seen = new ArrayList<>(List.of(Long.toString(random)));
        for (int i = 0; i < first.size(); i++) {
            seen.add(witness(world, since, first.get(i), describe(values.get(i))));
        }
        long later = Recorder.now();
        List<Call> rest = children.subList(first.size(), children.size());
        seen.addAll(Knotwork.map(rest, child -> witness(world, later, child, outcome(world, child))));
        return seen;
    }

    private static String witness(World world, long since, Call child, String outcome) {
        world.recorder().add(RECEIVED, since, "", child.name(), outcome);
        return outcome;
    }

    static long[] longs(long seed, int count) {
        return new SplittableRandom(seed).longs(count).toArray();
    }

    static void sleep(int millis) {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}

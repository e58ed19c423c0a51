package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The few calls with the greatest times of one kind. Only one thread may change it at a time, but any may ask for its floor. */
public final class Longest {
    private final int most;
    private final ToLongFunction<TimedCall> time;

    /** The greatest first. */
    private final List<TimedCall> calls = new ArrayList<>();

    private volatile long floor;

    /** @param least what a call must take while there is room */
    public Longest(int most, long least, ToLongFunction<TimedCall> time) {
        this.most = most;
        this.time = time;
        floor = least;
    }

    /** A call must take longer than this to be kept. */
    public long floor() {
        return floor;
    }

    /** Returns whether it is kept. Of a call that has run twice, the longer time counts. */
    public boolean offer(TimedCall call) {
        long nanos = time.applyAsLong(call);
        TimedCall before = find(call.key());
        if (nanos <= (before == null ? floor : time.applyAsLong(before))) {
            return false;
        }
        calls.remove(before);
        calls.add(call);
        calls.sort(Comparator.comparingLong(time).reversed());
        if (calls.size() > most) {
            calls.removeLast();
        }
        if (calls.size() == most) {
            floor = time.applyAsLong(calls.getLast());
        }
        return true;
    }

    public @Nullable TimedCall find(Key key) {
        return calls.stream().filter(call -> call.key().equals(key)).findAny().orElse(null);
    }

    public List<TimedCall> all() {
        return List.copyOf(calls);
    }
}

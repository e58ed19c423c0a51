package dev.knotwork.sim.net;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** Simulated time, the events that are due in it, and the one source of chance. */
public final class Clock {
    public static final long MICROS = 1_000;
    public static final long MILLIS = 1_000_000;
    public static final long SECONDS = 1_000_000_000;

    public final SplittableRandom random;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long now;
    private long serial;

    private record Event(long time, long serial, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(serial, other.serial);
        }
    }

    public Clock(long seed) {
        random = new SplittableRandom(seed);
    }

    public long now() {
        return now;
    }

    public void after(long nanos, Runnable action) {
        events.add(new Event(now + Math.max(0, nanos), serial++, action));
    }

    public void every(long nanos, Runnable action) {
        after(nanos, () -> {
            action.run();
            every(nanos, action);
        });
    }

    public void pass(long nanos) {
        long end = now + nanos;
        while (!events.isEmpty() && events.element().time() <= end) {
            Event event = events.remove();
            now = event.time();
            event.action().run();
        }
        now = end;
    }

    /** A number in which every order of magnitude between the bounds is as likely as any other. */
    public long spread(long least, long most) {
        return Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    public boolean oneIn(int cases) {
        return random.nextInt(cases) == 0;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}

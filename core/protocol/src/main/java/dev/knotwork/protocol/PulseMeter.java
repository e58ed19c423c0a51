package dev.knotwork.protocol;

import java.util.Arrays;

/** Makes a {@link Pulse} of a process's measurements, one window at a time. */
public final class PulseMeter {
    /** The least length of a window. */
    public static final long WINDOW_NANOS = 400_000_000;

    private static final int WINDOWS = 4;

    private final int[] awake = new int[WINDOWS];
    private final int[] served = new int[WINDOWS];
    private final int[] speeds = new int[WINDOWS];
    private final int[] usable = new int[WINDOWS];
    private long cores;
    private int next;
    private boolean full;

    /** @param cores see {@link Pulse} */
    public PulseMeter(long cores) {
        this.cores = cores;
        Arrays.fill(awake, 100);
        Arrays.fill(served, 100);
        Arrays.fill(usable, 100);
    }

    /** A running process can be confined to other cores, or be put in another control group. */
    public void moveTo(long newCores) {
        cores = newCores;
    }

    /** Adds a window. The shares are from 0 to 1. */
    public Pulse add(double awakeShare, double servedShare, int speed, double usableShare) {
        usable[next] = Math.clamp(Math.round(100 * usableShare), 0, 100);
        speeds[next] = speed;
        awake[next] = Math.clamp(Math.round(100 * awakeShare), 0, 100);
        served[next] = Math.clamp(Math.round(100 * servedShare), 0, 100);
        next = (next + 1) % WINDOWS;
        full |= next == 0;
        return pulse();
    }

    /** Before the first window it is sound, and already names its cores. */
    public Pulse pulse() {
        return new Pulse(
                rangeOf(awake),
                rangeOf(served),
                full ? rangeOf(speeds) : Pulse.Range.UNKNOWN,
                Arrays.stream(usable).sum() / WINDOWS,
                cores);
    }

    private static Pulse.Range rangeOf(int[] values) {
        var all = Arrays.stream(values).summaryStatistics();
        return new Pulse.Range(all.getMin(), all.getMax());
    }
}

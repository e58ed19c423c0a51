package dev.knotwork.protocol;

/**
 * How much of the last two seconds a process could use. Only the last share falls with the load that the process itself makes,
 * so nodes with different work can be compared.
 *
 * @param awake the percentage for which it was not stopped, as by a signal or a hypervisor. Its own collections do not count.
 * @param served the percentage that it got of the CPU that it wanted, up to the cores that it may use
 * @param speed how many times a second one of its cores does a piece of work that is the same everywhere
 * @param usable the percentage of a running thread's time that no stop, hypervisor or collection takes
 * @param cores equal for processes that compete on equal terms for the same cores
 */
public record Pulse(Range awake, Range served, Range speed, int usable, long cores) {
    public static final Pulse SOUND = new Pulse(Range.FULL, Range.FULL, Range.UNKNOWN, 100, 0);

    /** The lowest and the highest value of the last few windows. One pause, however long, lowers only the first. */
    public record Range(int worst, int best) {
        public static final Range FULL = new Range(100, 100);

        /** It counts neither against its node nor against others. */
        public static final Range UNKNOWN = new Range(0, Integer.MAX_VALUE);
    }

    /** Whether it may be worth telling at once. */
    public boolean isWeak() {
        return Math.min(awake.best(), served.best()) < 50;
    }
}

package dev.knotwork.sim.net;

import static dev.knotwork.sim.net.Clock.MICROS;

/**
 * The CPU that a machine spends on things other than users' work, in nanoseconds.
 *
 * @param turn waking a loop
 * @param frame sending or receiving one, whatever it holds
 * @param step giving a thread a slot
 * @param oneCore the loop's time is taken from the slot
 */
public record Costs(long turn, long frame, long message, long step, boolean oneCore) {
    /** Too small to matter, for scenarios about the protocol alone. */
    static final Costs SLIGHT = new Costs(5 * MICROS, 5 * MICROS, 200, 3 * MICROS, false);

    /** A request and its reply have been measured at 100 to 300 us on a one-core VM. This takes the worst. */
    public static final Costs WORKER_VM = new Costs(15 * MICROS, 150 * MICROS, MICROS, 10 * MICROS, true);

    /** An 8-core VM has been measured at 38,000 requests a second. This gives each loop half of that. */
    public static final Costs SERVER_VM = new Costs(10 * MICROS, 26 * MICROS, 700, 0, false);
}

package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Give;

/** One child's position in a {@link Market}: its last Demand, less what has been dealt to it or asked of it since. */
final class StealPeer {
    /** After this long, tasks that were asked for are sought elsewhere. */
    private static final long GIVE_NANOS = 100_000_000;

    private static final long MIN_REST_NANOS = 2_000_000;
    private static final long MAX_REST_NANOS = 250_000_000;

    final Link link;
    int slots = 1;
    int want;
    boolean idle;

    /** Orders the children by when they were last dealt to. */
    long served;

    /** Until when a call with a crash count is new to it. That is {@code Long.MAX_VALUE} from the deal to the next tick. */
    private long newcomersUntil = Long.MIN_VALUE;

    private int spare;
    private long sent;
    private State state = State.READY;
    private int asked;
    private long until;
    private long rest;

    private enum State {
        /** It may be asked for its spare calls. */
        READY,
        /** It owes an answer to a Give, and is expected to give {@code asked} until {@code until}. */
        ASKED,
        /** It has answered, and its next Demand tells what it has left. */
        ANSWERED,
        /** It gave nothing although it claimed to have spare, so it is left alone until {@code until}. */
        RESTING
    }

    StealPeer(Link link) {
        this.link = link;
    }

    void demand(Demand demand, long now) {
        // A Demand that crossed the start of this market counts tasks from an earlier one.
        long onItsWay = Math.max(0, sent - demand.received());
        want = (int) Math.max(0, demand.want() - onItsWay);
        idle = demand.idle() && onItsWay == 0 && want > 0;
        spare = Math.max(0, demand.spare());
        if (state == State.ANSWERED) {
            asked = 0;
            until = now + rest;
            state = rest == 0 ? State.READY : State.RESTING;
        }
    }

    void dealt(int count, long turn) {
        sent += count;
        want = Math.max(0, want - count);
        idle = false;
        served = turn;
    }

    /** It has been dealt a call with a crash count. */
    void dealtSuspect() {
        newcomersUntil = Long.MAX_VALUE;
    }

    /** What its loss says against its calls. */
    Loss weigh(Loss loss) {
        return newcomersUntil == Long.MIN_VALUE ? loss : loss.ofNewcomer();
    }

    void ask(long run, int count, long now) {
        state = State.ASKED;
        asked = count;
        until = now + GIVE_NANOS;
        link.send(new Give(run, count), 0);
    }

    /** Notes tasks that came up, and returns whether they answer a Give. */
    boolean gave(int count) {
        if (state == State.ASKED) {
            rest = count > 0 ? 0 : Math.clamp(2 * rest, MIN_REST_NANOS, MAX_REST_NANOS);
            state = State.ANSWERED;
        } else if (count > 0) {
            rest = 0;
        }
        asked = Math.max(0, asked - count);
        return state == State.ANSWERED;
    }

    /** Lets time pass. Returns when something here next changes by itself. */
    long tick(long now) {
        newcomersUntil = newcomersUntil <= now ? Long.MIN_VALUE : Math.min(newcomersUntil, now + Loss.QUICK_NANOS);
        return Math.min(tickSteal(now), newcomersUntil == Long.MIN_VALUE ? Long.MAX_VALUE : newcomersUntil);
    }

    private long tickSteal(long now) {
        if (asked == 0 && state != State.RESTING) {
            return Long.MAX_VALUE;
        }
        if (now < until) {
            return until;
        }
        asked = 0;
        state = state == State.RESTING ? State.READY : state;
        return Long.MAX_VALUE;
    }

    int asked() {
        return asked;
    }

    /** What can be asked of it now. */
    int spare() {
        return state == State.READY && !idle ? spare : 0;
    }

    /** What is worth stealing for it. One that is busy and has calls to spare can run those. */
    int need() {
        return idle || spare == 0 ? want : 0;
    }
}

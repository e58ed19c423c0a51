package dev.knotwork.client;

import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Paces a stream of calls: enough are unanswered to fill a large cluster, and few enough that their answers fit in
 * memory. Once full it stays shut until a whole job's worth has been answered, because each job costs a Raft entry.
 */
public final class Window {
    static final int MOST_CALLS = 65_536;

    /** The most that a stream keeps for calls in flight, and again for answers that wait for an earlier one. */
    private static final long MOST_BYTES =
            Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8);

    /** Until an answer shows how large they are. */
    private static final int FIRST_CALLS = 8192;

    private static final long MOMENT_NANOS = 20_000_000;

    private final Session session;
    private final boolean patient;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition reopened = lock.newCondition();
    private int unanswered;
    private long unansweredBytes;
    private long answers;
    private long answerBytes;
    private volatile boolean shut;
    private volatile long mostHeld = MOST_CALLS;
    private volatile boolean begun;

    /** @param patient whether calls wait and try again when the cluster is busy */
    public Window(Session session, boolean patient) {
        this.session = session;
        this.patient = patient;
    }

    /** Submits a call, first waiting for room if there is none. */
    public void send(Call call) {
        lock.lock();
        try {
            while (shut) {
                reopened.await();
            }
            unanswered++;
            unansweredBytes += call.bytes();
            shut = fullness() >= 1;
        } catch (InterruptedException e) {
            throw Blocking.interrupted(e);
        } finally {
            lock.unlock();
        }
        call.window = this;
        session.submit(call, patient);
    }

    /** Whether {@link #send} would not wait, after waiting a moment for that. */
    boolean awaitRoom() {
        if (!shut) {
            return true;
        }
        lock.lock();
        try {
            for (long nanos = MOMENT_NANOS; shut && nanos > 0; ) {
                nanos = reopened.awaitNanos(nanos);
            }
            return !shut;
        } catch (InterruptedException e) {
            throw Blocking.interrupted(e);
        } finally {
            lock.unlock();
        }
    }

    /** How many calls, answered or not, a stream may hold while it waits for the earliest. */
    long mostHeld() {
        return mostHeld;
    }

    boolean hasBegun() {
        return begun;
    }

    void accepted() {
        if (!begun) {
            begun = true;
        }
    }

    void finished(Call call) {
        lock.lock();
        try {
            unanswered--;
            unansweredBytes -= call.bytes();
            answers++;
            answerBytes += call.heldBytes();
            mostHeld = (long) (2.0 * MOST_BYTES * answers / answerBytes);
            if (shut && fullness() <= 15.0 / 16) {
                shut = false;
                reopened.signalAll();
            }
        } finally {
            lock.unlock();
        }
    }

    private double fullness() {
        double expectedBytes = answers == 0 ? 0 : (double) unanswered * answerBytes / answers;
        double ofCalls = (double) unanswered / (answers == 0 ? FIRST_CALLS : MOST_CALLS);
        return Math.max(ofCalls, Math.max((double) unansweredBytes, expectedBytes) / MOST_BYTES);
    }
}

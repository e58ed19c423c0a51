package dev.knotwork.worker.core;

import dev.knotwork.values.Prefetch;

/**
 * Values that the scheduler has settled, and leaves to a slot to hand over. The slot runs the threads that this wakes,
 * so only one core has to fetch them.
 */
public final class Answers {
    private static final int CAPACITY = 32;

    /** An array of any other type would read each one's class as it is stored. */
    private final Object[] requests = new Object[CAPACITY];

    private final Object[] outcomes = new Object[CAPACITY];
    private int size;

    /** Returns whether it is now full. */
    public boolean add(Request request, Outcome outcome) {
        requests[size] = request;
        outcomes[size] = outcome;
        return ++size == CAPACITY;
    }

    /** Any thread may call this, once. */
    public void handOver() {
        long sum = 0;
        for (int i = 0; i < size; i++) {
            sum += ((Request) requests[i]).prefetchWhole() + ((Outcome) outcomes[i]).bytes.length;
        }
        for (int i = 0; i < size; i++) {
            sum += ((Request) requests[i]).prefetch();
        }
        Prefetch.keep(sum);
        for (int i = 0; i < size; i++) {
            ((Request) requests[i]).answer((Outcome) outcomes[i]);
        }
    }
}

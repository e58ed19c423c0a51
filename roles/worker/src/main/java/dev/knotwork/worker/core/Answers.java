package dev.knotwork.worker.core;

import dev.knotwork.values.Prefetch;

/**
 * Values that the scheduler has settled, and leaves to a slot to hand over. The slot runs the threads that this wakes,
 * so only one core has to fetch them.
 */
public final class Answers {
    private static final int CAPACITY = 32;

    private final Request[] requests = new Request[CAPACITY];
    private final Outcome[] outcomes = new Outcome[CAPACITY];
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
            sum += requests[i].prefetchWhole() + outcomes[i].bytes.length;
        }
        for (int i = 0; i < size; i++) {
            sum += requests[i].prefetch();
        }
        Prefetch.keep(sum);
        for (int i = 0; i < size; i++) {
            requests[i].answer(outcomes[i]);
        }
    }
}

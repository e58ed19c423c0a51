package dev.knotwork.worker.core;

import dev.knotwork.protocol.section.Sections;
import dev.knotwork.values.LoneCounter;

/**
 * Guesses whether a function's next key is wanted by nobody else, so that its claim may go in a section. A wrong guess costs
 * one more trip between a hub and a shard. Stolen calls look like duplicates, so a few must not end it.
 *
 * <p>Any thread may use it. A lost update only blurs the guess.
 */
public final class Loneness {
    private static final int USUAL_RESULTS = 256;
    private static final int USUAL_RESULTS_PER_DUPLICATE = 32;

    private final int results;
    private final int resultsPerDuplicate;
    private final LoneCounter score = new LoneCounter();

    public Loneness() {
        this(USUAL_RESULTS, USUAL_RESULTS_PER_DUPLICATE);
    }

    /**
     * @param results so many must come before the function counts as lone
     * @param resultsPerDuplicate so many make up for one duplicate
     */
    public Loneness(int results, int resultsPerDuplicate) {
        this.results = results;
        this.resultsPerDuplicate = resultsPerDuplicate;
    }

    public boolean isLone() {
        return score.get() >= results;
    }

    public void sawDuplicate() {
        long now = score.get();
        if (now > 0) {
            score.add(-Math.min(now, resultsPerDuplicate));
        }
    }

    /** A result has been saved. One that no section can carry counts against the function. */
    public void sawResult(byte[] value) {
        if (Sections.suits(value)) {
            sawSuitedResult();
        } else {
            sawDuplicate();
        }
    }

    public void sawSuitedResult() {
        if (score.get() < 2L * results) {
            score.add(1);
        }
    }
}

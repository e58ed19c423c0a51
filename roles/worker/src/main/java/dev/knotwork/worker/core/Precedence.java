package dev.knotwork.worker.core;

/**
 * The place of an attempt among lost work.
 *
 * @param order among those of one lineage, and between lineages of one rank
 * @param inherited nothing says that the call itself was lost, but a lost call needs it
 * @param since when it was first ready for a slot on this worker
 */
record Precedence(Lineage lineage, long order, boolean inherited, long since) {
    /** The same place, at the head of a lineage of its own. */
    Precedence alone(int rank) {
        return new Precedence(lineage.branch(rank), order, inherited, since);
    }
}

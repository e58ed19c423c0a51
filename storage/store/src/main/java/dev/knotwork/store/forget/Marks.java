package dev.knotwork.store.forget;

/**
 * How far {@link Forgetting} has come in one shard. Only entries change it, so it is the same on every replica.
 *
 * @param ticket names the latest forgetting. The entries of any other are ignored.
 * @param retiredBefore what was saved before this time counts as absent, though content among it can still be read, and
 *     first answers still stand if the ticket keeps them
 * @param epoch the ticket of the latest forgetting that shut out every process which knew the cluster before it
 * @param sweptBefore content saved before this time, in any shard, has a later copy or is named by nothing, unless it is among the
 *     {@link ShardOrder.Leaves}
 * @param mendedAt when its latest {@link Mending} ended, or 0. Between two of those, the log only grows and is forgotten.
 */
public record Marks(long ticket, long retiredBefore, long epoch, long sweptBefore, long mendedAt) {
    public static final Marks NONE = new Marks(0, 0, 0, 0, 0);

    /** Whether some result may count as absent now that did not under earlier marks. */
    public boolean retiresMoreThan(Marks earlier) {
        return retiredBefore > earlier.retiredBefore
                || (Tickets.keepsFirstAnswers(earlier.ticket) && !Tickets.keepsFirstAnswers(ticket));
    }

    /** Whether the shard must not serve until a {@link Mending} has ended. */
    public boolean inDoubt() {
        return Tickets.isInDoubt(ticket);
    }
}

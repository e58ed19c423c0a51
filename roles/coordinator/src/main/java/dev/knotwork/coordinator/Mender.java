package dev.knotwork.coordinator;

import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.growth.Repeater;
import dev.knotwork.coordinator.growth.Repeater.Next;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.store.forget.ShardOrder;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the control leader carry out a {@link Mending} when a shard needs one.
 *
 * <p>It also gives every shard of a new cluster a first ticket, and then has the control group record that. A shard that
 * later comes back empty is thus behind, and cannot pass for a new one.
 */
final class Mender implements Repeater.Step {
    private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

    private final BooleanSupplier due;
    private final Leaders leaders;

    /** @param due whether this coordinator leads the control group, and has reason to look at the shards */
    Mender(BooleanSupplier due, Leaders leaders) {
        this.due = due;
        this.leaders = leaders;
    }

    @Override
    public Next take() throws IOException {
        if (due.getAsBoolean()) {
            Mending.Survey survey = Mending.Survey.of(leaders);
            if (survey.needsMending()) {
                requireNoEmptyStripe(survey);
                LOG.warn(
                        "A shard has gone on from a backup or from nothing, so calls wait while the shards are mended");
                long ended = Mending.run(leaders, survey);
                LOG.warn("The shards are mended. {} results and values named lost content, and are gone too", ended);
            } else if (survey.latestCensus() == 0) {
                giveFirstTickets(survey);
            }
        }
        return Next.SOON;
    }

    /** The first stripe's disks are vouched for by the control group, which lives on them. */
    private void requireNoEmptyStripe(Mending.Survey survey) throws IOException {
        Stripes stripes = leaders.stripes();
        for (int stripe = 1; stripe < stripes.count(); stripe++) {
            if (stripes.shardsOf(stripe).stream()
                    .allMatch(shard -> survey.shards().get(shard).marks().ticket() == 0)) {
                throw new IOException("stripe " + (stripe + 1) + " is in use, and yet its folders are all new."
                        + " Start its machines on the folders that they had");
            }
        }
    }

    private void giveFirstTickets(Mending.Survey survey) throws IOException {
        for (int shard = 0; shard < leaders.shards(); shard++) {
            if (survey.shards().get(shard).marks().ticket() == 0) {
                leaders.give(shard, new ShardOrder.Retire(1, 0));
            }
        }
        leaders.askControl(Leaders.TICKETS_GIVEN, Boolean.class);
    }
}

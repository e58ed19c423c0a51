package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.control.Hold.State.ACCEPTED;
import static dev.knotwork.coordinator.control.Hold.State.HELD;
import static dev.knotwork.coordinator.control.Hold.State.NONE;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.Hold;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.growth.Repeater;
import dev.knotwork.coordinator.growth.Repeater.Next;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.forget.Forgetting.FirstAnswers;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.store.forget.ShardOrder;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the control leader carry out a {@link Mending} when a shard needs one, and an operator has ended the {@link Hold}.
 * Any forgetting that is {@linkplain Hold.Owed owed} follows.
 *
 * <p>It also gives every shard of a new cluster a first ticket, and then has the control group record that. A shard that
 * later comes back empty is thus behind, and cannot pass for a new one.
 */
final class Mender implements Repeater.Step {
    private static final Logger LOG = LoggerFactory.getLogger(Mender.class);

    private final ControlMember member;
    private final Leaders leaders;

    /** The hold's state when the step began. */
    private Hold.State before = HELD;

    Mender(ControlMember member, Address own, Leaders leaders) {
        this.member = member;
        this.leaders = leaders.forWorkOf(own, () -> member.read(Control::hold).orElse(HELD) == before, LOG::debug);
    }

    @Override
    public Next take() throws IOException {
        before = member.read(Control::hold).orElse(HELD);
        if (before != HELD && member.read(Control::shardsNeedCare).orElse(false)) {
            Mending.Survey survey = Mending.Survey.of(leaders);
            if (survey.needsMending()) {
                requireNoEmptyStripe(survey);
                if (before == NONE) {
                    LOG.error(Status.HELD);
                    var _ = member.await(control -> control.moveHold(NONE, HELD));
                    return Next.SOON;
                }
                LOG.warn(
                        "A shard has gone on from a backup or from nothing, so calls wait while the shards are mended");
                Mending.Cuts cuts =
                        member.read(Control::cuts).orElseThrow(() -> new IOException("the control leader has changed"));
                long ended = Mending.run(leaders, survey, cuts, new SecureRandom());
                LOG.warn("The shards are mended. {} results and values named lost content, and are gone too", ended);
            } else if (survey.latestCensus() == 0) {
                giveFirstTickets(survey);
            }
            if (before == ACCEPTED && forgetWhatIsOwed()) {
                var _ = member.await(control -> control.moveHold(ACCEPTED, NONE));
            }
        }
        return Next.SOON;
    }

    /**
     * Returns whether nothing is owed any more. First answers are freed before any order keeps them, which would date them
     * anew. And the earliest cut goes first, since first answers stay behind a later one.
     */
    private boolean forgetWhatIsOwed() throws IOException {
        List<Hold.Owed> owed = member.read(Control::owed).orElse(List.of());
        for (Hold.Owed order : owed.stream()
                .sorted(Comparator.comparing((Hold.Owed each) -> each.firstAnswers() == FirstAnswers.KEEP)
                        .thenComparingLong(Hold.Owed::before))
                .toList()) {
            LOG.warn(
                    "Forgetting what was saved before {}, as an operator has ordered",
                    Instant.ofEpochMilli(order.before()));
            leaders.carryOutUncounted(order);
        }
        return member.await(control -> control.settle(owed)).isPresent();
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

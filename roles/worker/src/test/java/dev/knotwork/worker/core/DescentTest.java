package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.MILLI;
import static dev.knotwork.worker.core.TestWorker.SLOTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Deep chains and lattices, in which very many calls begin before one ends. */
class DescentTest {
    private final TestWorker worker = new TestWorker();
    private final List<Message> sent = new ArrayList<>();
    private int keys;

    @AfterEach
    void countersAreTrue() {
        worker.audit();
    }

    @Test
    void chainsThatFitALargeHeapAreNotTakenForAnEndlessRecursion() {
        worker.budget.limit = 8L << 30;
        Attempt tip = descend(chains(3), 9000).getFirst();
        assertThat(worker.run.budget.seemsEndless()).isFalse();

        descend(List.of(tip), 22_000);
        assertThat(worker.run.budget.seemsEndless()).isTrue();
    }

    @Test
    void aDescentWaitsForNoCompanyAlthoughCallsAreBeingDealt() {
        worker.run.dealing = true;
        worker.idleSlots = SLOTS;
        descend(chains(2), 1000);

        assertThat(worker.run.window.patience).isZero();
    }

    @Test
    void manyChainsMoveOnToOtherWorkers() {
        assertThat(descend(chains(10 * SLOTS), 40)).hasSizeLessThan(2 * SLOTS);
        assertThat(sent).filteredOn(WorkMessage.Scatter.class::isInstance).hasSizeGreaterThan(8 * SLOTS);
    }

    @Test
    void aChainByItselfStays() {
        assertThat(descend(chains(1), 1000)).hasSize(1);
    }

    @Test
    void aLatticeKeepsNoCellBackHoweverNarrowItsWindowWas() {
        Attempt cell = descend(chains(1), Budget.SHALLOW + 4).getFirst();
        for (int i = 0; i < 20; i++) {
            worker.ask(cell, 1_000_000);
        }
        worker.takeSent();
        worker.map(cell, 2_000_000, 500);
        turn();

        assertThat(worker.run.agenda.queued()).isZero();
        assertThat(cell.descends()).isTrue();

        worker.outbox.now += 1000 * MILLI;
        assertThat(cell.descends()).isFalse();
    }

    @Test
    void aThreadWhoseCallHadToWaitForMemoryStillLooksAhead() {
        Attempt tip = descend(chains(1), 2 * Budget.SHALLOW).getFirst();
        worker.looksAhead = true;
        worker.ask(worker.parent(), ++keys);
        long limit = worker.budget.limit;
        worker.budget.limit = 0;
        TestWorker.Ask heldBack = worker.ask(tip, ++keys);
        assertThat(worker.run.agenda.queued(Agenda.Tier.CHAIN)).isOne();

        worker.budget.limit = limit;
        turn();
        assertThat(heldBack.hasLookedAhead).isTrue();
    }

    @Test
    void aShallowTreeWithDuplicatesIsNoLattice() {
        Attempt parent = descend(chains(1), Budget.SHALLOW).getFirst();
        for (int i = 0; i < 100; i++) {
            worker.ask(parent, 1_000_000);
        }

        assertThat(worker.run.lattice.isUnfolding()).isFalse();
    }

    private List<Attempt> chains(int count) {
        return Stream.generate(worker::parent).limit(count).toList();
    }

    /** Each chain makes one new call after another, which is granted. Returns the tips of those that are still here. */
    private List<Attempt> descend(List<Attempt> chains, int levels) {
        List<Attempt> tips = chains;
        for (int level = 0; level < levels; level++) {
            tips.forEach(tip -> worker.ask(tip, ++keys));
            turn();
            tips = new ArrayList<>();
            for (Message message : worker.takeSent()) {
                sent.add(message);
                if (message instanceof KeyMessage.Claim claim) {
                    tips.add(worker.grant((int) claim.key().low()));
                }
            }
        }
        return tips;
    }

    private void turn() {
        worker.run.beginTurn();
        worker.run.fill();
    }
}

package dev.knotwork.worker.core;

import static dev.knotwork.worker.core.TestWorker.VALUE;
import static dev.knotwork.worker.core.TestWorker.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireReader;
import dev.knotwork.protocol.WireWriter;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RowCallsTest {
    private static final byte[] OTHER_VALUE = {0x20, 8};
    private static final int CHECKSUM = KeyMessage.Won.checksumOf(VALUE, 0, VALUE.length);

    private final TestWorker worker = new TestWorker();
    private final Attempt parent = worker.parent();
    private final Map<Integer, Outcome> answers = new HashMap<>();
    private long usedByParent;

    /** Its items are the numbers of their keys. */
    private final class Items extends ItemRows {
        Items(int... keys) {
            super(parent, 1);
            for (int number : keys) {
                add(number, worker, TestWorker.key(number), new byte[0]);
            }
        }

        @Override
        protected Request request(int row, int item, Callee callee, Key key, byte[] arguments) {
            return new Request(parent, callee, key, arguments) {
                @Override
                protected Waiter waiter() {
                    return Waiter.NOBODY;
                }

                @Override
                protected boolean isDue() {
                    return Items.this.isDue(item);
                }

                @Override
                protected void answer(Outcome outcome) {
                    put(row, item, outcome);
                }
            };
        }

        @Override
        protected void put(int row, int item, Outcome value) {
            assertThat(answers.put(item, value)).isNull();
        }

        @Override
        protected void ended(int count) {}

        @Override
        protected boolean isNeeded(int item) {
            return true;
        }

        @Override
        protected boolean isDue(int item) {
            return item == 1 || answers.containsKey(item - 1);
        }
    }

    /** Leaves row 1 claimed, row 2 granted and row 3 committed. */
    @BeforeEach
    void openThreeRows() {
        usedByParent = worker.budget.used;
        Items items = new Items(1, 2, 3);
        items.charge();
        assertThat(worker.calls.rows.open(items, 3))
                .as("the first claim times the round trip")
                .isZero();
        assertThat(worker.calls.rows.open(items, 3)).isEqualTo(3);
        assertThat(worker.takeSent()).containsExactly(new Claim(key(1)), new Claim(key(2)), new Claim(key(3)));
        receive(new Granted(key(2), CrashCount.NONE), new Granted(key(3), CrashCount.NONE));
        assertThat(finishes(worker.ready.removeLast())).isTrue();
        assertThat(worker.takeSent()).singleElement().isInstanceOf(KeyMessage.Commit.class);
        assertThat(worker.calls.all()).isEmpty();
    }

    @AfterEach
    void audit() {
        worker.audit();
    }

    private boolean finishes(Attempt frame) {
        Outcome outcome = Objects.requireNonNull(RowResult.outcomeOf(frame, VALUE, VALUE));
        return worker.calls.rows.finish(new RowResult(frame, VALUE, outcome, false));
    }

    private void receive(KeyMessage... messages) {
        WireWriter frame = new WireWriter(0);
        for (KeyMessage message : messages) {
            Wire.write(message, frame);
        }
        MessageBatch batch = new MessageBatch();
        batch.read(new WireReader(frame.array(), 0, frame.size()));
        worker.calls.received(batch, message -> worker.calls.received((KeyMessage) message));
    }

    @Test
    void aRowIsAnsweredOnlyOnceItIsSaved_andNeverBecomesACall() {
        assertThat(answers).isEmpty();
        assertThat(finishes(worker.ready.remove())).isTrue();
        receive(
                new KeyMessage.Saved(key(1), OTHER_VALUE),
                new KeyMessage.Won(key(2), CHECKSUM),
                new KeyMessage.Won(key(3), CHECKSUM));

        assertThat(answers.keySet()).containsExactly(1, 2, 3);
        assertThat(Objects.requireNonNull(answers.get(1)).bytes).isEqualTo(OTHER_VALUE);
        assertThat(worker.calls.size()).isZero();
        assertThat(worker.unanswered).isZero();
        assertThat(worker.budget.used).isEqualTo(usedByParent);
    }

    @Test
    void aRowThatLosesGetsTheWinnersValue() {
        receive(new KeyMessage.Won(key(3), CHECKSUM + 1));
        assertThat(answers).isEmpty();
        receive(new KeyMessage.Saved(key(3), OTHER_VALUE));
        assertThat(Objects.requireNonNull(answers.get(3)).bytes).isEqualTo(OTHER_VALUE);
    }

    @Test
    void aSecondCallerSharesARowInAnyState() {
        List<TestWorker.Ask> others = List.of(1, 2, 3).stream()
                .map(number -> worker.ask(worker.parent(), number))
                .toList();
        assertThat(worker.takeSent()).isEmpty();
        assertThat(worker.ready).hasSize(1);

        receive(new Granted(key(1), CrashCount.NONE));
        for (Attempt frame : List.copyOf(worker.ready)) {
            worker.calls.finish(frame, VALUE);
        }
        others.forEach(each -> receive(new KeyMessage.Won(each.key, CHECKSUM)));
        assertThat(others).allMatch(each -> each.answers.size() == 1);
        assertThat(answers).hasSize(3);
    }

    @Test
    void aRowIsNotOpenedForAKeyThatIsInFlight() {
        worker.ask(worker.parent(), 5);
        assertThat(worker.calls.rows.open(new Items(1), 1)).isZero();
        assertThat(worker.calls.rows.open(new Items(5), 1)).isZero();
    }

    @Test
    void aRowThatWasExpandedOnItsSlotEndsAsACall() {
        Attempt frame = worker.ready.remove();
        assertThat(Objects.requireNonNull(worker.calls.find(key(2))).frame).isSameAs(frame);
        assertThat(finishes(frame)).isFalse();
    }

    @Test
    void closingTheParentReleasesItsRows_butWhatIsCommittedStands() {
        worker.calls.close(parent);
        assertThat(answers.values()).hasSize(3).containsOnly(Outcome.ABANDONED);
        assertThat(worker.ready.element().isUnwanted()).isTrue();
        assertThat(worker.takeSent()).containsExactly(new KeyMessage.Release(key(1), CrashCount.NONE));
    }

    @Test
    void rowsAreRepeatedToANewHub() {
        worker.calls.repeat();
        assertThat(worker.takeSent())
                .hasSize(3)
                .contains(new Claim(key(1)), new KeyMessage.Hold(key(2)))
                .hasAtLeastOneElementOfType(KeyMessage.Commit.class);
    }

    @Test
    void followingWhatIsDueExpandsOnlyThatRow() {
        assertThat(Objects.requireNonNull(parent.dueRequest()).key).isEqualTo(key(1));
        assertThat(worker.calls.all()).hasSize(1);
    }

    /** Has a new parent make a plain call on a busy worker. */
    private Request askAsRow(int number, List<Outcome> answered) {
        worker.run.window.patience = TestWorker.MILLI;
        Request request = new Request(worker.parent(), worker, key(number), new byte[0]) {
            @Override
            protected Waiter waiter() {
                return Waiter.BODY;
            }

            @Override
            protected boolean mayBeRow() {
                return true;
            }

            @Override
            protected void answer(Outcome outcome) {
                answered.add(outcome);
            }
        };
        request.charge();
        assertThat(worker.calls.rows.open(request)).isTrue();
        return request;
    }

    @Test
    void plainCallsOfOneKeyShareARow_alsoWhileAnotherWorkerHasIt() {
        long before = worker.budget.used;
        List<Outcome> answered = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            askAsRow(9, answered);
        }
        assertThat(worker.takeSent()).containsExactly(new Claim(key(9)));
        receive(new KeyMessage.Wait(key(9)));
        assertThat(worker.calls.all()).isEmpty();

        receive(new KeyMessage.Saved(key(9), VALUE));
        assertThat(answered).hasSize(10).allMatch(outcome -> Arrays.equals(outcome.bytes, VALUE));
        assertThat(worker.unanswered).isEqualTo(3);
        assertThat(worker.budget.used).isEqualTo(before + 10L * Attempt.BYTES);
    }

    @Test
    void aSharedRowGoesOnWhenItsFirstCallerIsClosed() {
        List<Outcome> first = new ArrayList<>();
        List<Outcome> second = new ArrayList<>();
        Request leader = askAsRow(9, first);
        askAsRow(9, second);
        worker.takeSent();

        worker.calls.close(leader.frame);
        assertThat(first).containsExactly(Outcome.ABANDONED);
        assertThat(worker.takeSent()).isEmpty();
        receive(new KeyMessage.Saved(key(9), VALUE));
        assertThat(second).singleElement().matches(outcome -> Arrays.equals(outcome.bytes, VALUE));
    }

    @Test
    void aRowThatWaitedIsRunHereIfItsHolderIsLost() {
        askAsRow(9, new ArrayList<>());
        receive(new KeyMessage.Wait(key(9)));
        receive(new Granted(key(9), CrashCount.NONE));
        assertThat(worker.ready.getLast().key()).isEqualTo(key(9));
        assertThat(worker.ready.getLast().isLost()).isTrue();
    }

    @Test
    void theTableFindsEveryOpenRowAndNoOther() {
        SplittableRandom random = new SplittableRandom(1);
        RowTable table = new RowTable();
        List<Items> open = new ArrayList<>();
        for (int step = 0; step < 20_000; step++) {
            if (open.isEmpty() || random.nextInt(10) < (step < 10_000 ? 7 : 2)) {
                open.add(new Items(step));
                assertThat(table.find(step, step)).isEqualTo(RowTable.NONE);
                table.add(open.getLast(), 0);
                continue;
            }
            Items rows = open.remove(random.nextInt(open.size()));
            assertThat(table.rowsOf(table.find(rows.high(0), rows.low(0)))).isSameAs(rows);
            table.remove(rows, 0);
            assertThat(table.find(rows.high(0), rows.low(0))).isEqualTo(RowTable.NONE);
        }
        assertThat(table.all()).containsExactlyInAnyOrderElementsOf(open);
    }
}

package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Sum;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Stamped;
import dev.knotwork.worker.core.Outcome;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Knows what is saved and what has run, and holds everything that anybody sees against it. */
public final class Oracle implements Network.Tap {
    private final Program program;
    private final Map<Key, byte[]> saved = new HashMap<>();
    private final Map<Long, Integer> executions = new HashMap<>();
    private long totalExecutions;

    /** Work may have been lost or given up, so a call may run twice. */
    private boolean mayRerun;

    public Oracle(Program program) {
        this.program = program;
    }

    public void allowReruns() {
        mayRerun = true;
    }

    public boolean isSaved(long id) {
        return saved.containsKey(Program.keyOf(id));
    }

    public int savedCount() {
        return saved.size();
    }

    public int distinct() {
        return executions.size();
    }

    public LongStream executed() {
        return executions.keySet().stream().mapToLong(id -> id);
    }

    public long executions() {
        return totalExecutions;
    }

    public int executions(long id) {
        return executions.getOrDefault(id, 0);
    }

    public void began(long id) {
        totalExecutions++;
        int count = executions.merge(id, 1, Integer::sum);
        Violation.unless(count == 1 || mayRerun, () -> "P3: call " + id + " ran twice, though nothing went wrong");
    }

    /** A key's first value is committed. It must be what its body makes of its callees' saved values. */
    public void saved(Key key, byte[] stored) {
        byte[] value = Recomputable.unmarked(stored);
        Violation.unless(!Outcomes.isFailure(value), () -> "P1: a failure was saved: " + Outcomes.describe(value));
        long id = Sum.idOf(value);
        Script script = program.script(id);
        Sum sum = new Sum(id, script);
        for (List<Long> callees : script.callees()) {
            if (!sum.hasThrown()) {
                sum.take(callees.size(), index -> valueOf(callees.get(index)));
            }
        }
        Violation.unless(
                key.equals(Program.keyOf(id)) && Arrays.equals(value, program.dress(sum.outcome(Sum.nonceOf(value)))),
                () -> "P1: the value saved for call " + id + " does not follow from those of its callees");
        saved.putIfAbsent(key, stored);
        // What is forgotten must come out the same again, and a first answer must not be forgotten.
        seen(key, value);
    }

    private byte[] valueOf(long id) {
        byte[] value = saved.get(Program.keyOf(id));
        if (value == null) {
            throw new Violation("P2: a parent has used call " + id + ", which is not saved");
        }
        return Recomputable.unmarked(value);
    }

    /** Somebody has been given a value. */
    public void seen(Key key, byte[] value) {
        byte[] first = saved.get(key);
        Violation.unless(
                first != null, () -> "P2: a value of call " + Sum.idOf(value) + " was seen before it was saved");
        Violation.unless(
                first != null && Arrays.equals(Recomputable.unmarked(first), Recomputable.unmarked(value)),
                () -> "P3: call " + Sum.idOf(value) + " has had two values");
    }

    /** A client has been given a top-level call's outcome. */
    public void answered(long id, byte[] outcome) {
        if (!Outcomes.isFailure(outcome)) {
            seen(Program.keyOf(id), outcome);
            return;
        }
        boolean cycle = Outcomes.describe(outcome).contains("cycle");
        Violation.unless(
                cycle ? reaches(id, this::turnsBack) : Arrays.equals(outcome, Sum.FLAKE) && reaches(id, this::isFlaky),
                () -> "P1: call " + id + " had no cause to fail with " + Outcomes.describe(outcome));
    }

    boolean mayFail(long id) {
        return reaches(id, below -> isFlaky(below) || turnsBack(below));
    }

    private boolean isFlaky(long id) {
        return program.script(id).ending() == Script.Ending.FLAKY;
    }

    private boolean turnsBack(long id) {
        return callees(id).anyMatch(callee -> callee <= id);
    }

    private boolean reaches(long root, LongPredicate test) {
        Set<Long> seen = new HashSet<>();
        ArrayDeque<Long> open = new ArrayDeque<>(List.of(root));
        for (Long id; (id = open.poll()) != null; ) {
            if (test.test(id)) {
                return true;
            }
            callees(id).filter(seen::add).forEach(open::add);
        }
        return false;
    }

    private Stream<Long> callees(long id) {
        return program.script(id).callees().stream().flatMap(List::stream);
    }

    @Override
    public void sent(SimLink link, Message message) {
        switch (message) {
            case KeyMessage.Saved value -> seen(value.key(), value.value());
            case KeyMessage.Won won -> {
                byte[] first = saved.get(won.key());
                Violation.unless(
                        first != null, () -> "P2: a value of " + won.key() + " was confirmed before it was saved");
                Violation.unless(
                        first != null && won.confirms(first),
                        () -> "P3: a value of " + won.key() + " was confirmed, but it lost");
            }
            case KeyMessage.Fail fail -> notAbandoned(link, fail.failure());
            case WorkMessage.Answers block -> block.answers().forEach(answer -> notAbandoned(link, answer.outcome()));
            case WorkMessage.Answer answer -> notAbandoned(link, answer.outcome());
            default -> {}
        }
    }

    private static void notAbandoned(SimLink link, byte[] outcome) {
        Violation.unless(
                !Arrays.equals(Stamped.is(outcome) ? Stamped.outcomeOf(outcome) : outcome, Outcome.ABANDONED.bytes),
                () -> "P4: " + link.node + " gave up a call, and told its other callers that it had failed");
    }
}

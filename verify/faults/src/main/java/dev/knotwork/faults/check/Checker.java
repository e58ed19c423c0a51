package dev.knotwork.faults.check;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import java.util.ArrayList;
import java.util.List;

public final class Checker {
    private Checker() {}

    /** The verdicts on P1 to P5 in order, on S1 to S4 if the load had them, on R1 if it met only pauses, and on B1 after a restore. */
    public static List<Verdict> check(History history) {
        List<Event> restores = history.of(Event.Type.RESTORED);
        if (restores.isEmpty()) {
            return promises(history);
        }
        // A restore may lose what is newer than its backup, so nothing after it counts for or against the other
        // promises.
        List<Verdict> verdicts = promises(history.before(restores.getFirst().at()));
        verdicts.add(Restored.verdict(history, restores.getFirst()));
        return verdicts;
    }

    private static List<Verdict> promises(History history) {
        Safety safety = new Safety(history);
        Liveness liveness = new Liveness(history);
        List<Verdict> verdicts = new ArrayList<>(List.of(
                safety.rightValues(),
                safety.savedForGood(),
                safety.oneResult(),
                liveness.finish(),
                liveness.overload()));
        verdicts.addAll(new Scale(history).verdicts());
        verdicts.addAll(new Scale(history).quarries());
        Reruns.verdict(history).ifPresent(verdicts::add);
        return verdicts;
    }
}

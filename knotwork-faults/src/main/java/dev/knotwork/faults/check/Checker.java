package dev.knotwork.faults.check;

import dev.knotwork.faults.record.History;
import java.util.List;

public final class Checker {
    private Checker() {}

    /** The verdicts on P1 to P5, in order. */
    public static List<Verdict> check(History history) {
        Safety safety = new Safety(history);
        Liveness liveness = new Liveness(history);
        return List.of(
                safety.rightValues(),
                safety.savedForGood(),
                safety.oneResult(),
                liveness.finish(),
                liveness.overload());
    }
}

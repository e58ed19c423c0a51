package dev.knotwork.code.heap;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A stream's {@code collect} or {@code reduce} with a start of its own. Its accumulator is given the total and an element
 * in that order, so adding to the one is no change to the other.
 */
final class Fold {
    private final Pass pass;
    private final Calls calls;
    private final Invocation call;

    Fold(Pass pass, Calls calls, Invocation call) {
        this.pass = pass;
        this.calls = calls;
        this.call = call;
    }

    /** A function that is no lambda of the authors could do anything with what it is given. */
    boolean applies() {
        int count = call.arguments().size();
        return call.method().owner().matches("java/util/stream/\\w*Stream")
                && call.method().name().matches("collect|reduce")
                && count > 2
                && call.arguments().subList(collects() ? 1 : 2, count).stream()
                        .flatMap(Set::stream)
                        .allMatch(function -> function.site().lambda != null);
    }

    private boolean collects() {
        return call.method().name().equals("collect");
    }

    Set<Thing> run() {
        pass.note(call.receivers(), Site.ELEMENTS, Visit.Use.READ);
        Cell known = pass.visit.site(pass.at, call.method(), false, null).cell("totals");
        pass.heap.add(known, collects() ? calls.apply(call.argument(1), List.of()) : call.argument(1));
        Set<Thing> totals = new LinkedHashSet<>(pass.watch(known));
        Set<Thing> answers = calls.apply(call.argument(2), List.of(totals, pass.elements(call.receivers())));
        answers.addAll(calls.apply(call.argument(3), List.of(totals, totals)));
        pass.heap.add(known, collects() ? Set.of() : answers);
        return totals;
    }
}

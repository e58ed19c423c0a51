package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.inputs.AnswerDates;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.values.call.Outcomes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps from a program what may mix a first answer that {@code forget} has freed with the one that took its place. Calls that
 * are under way know nothing of that order. Such a result may be saved, but no call that is sent later gets it.
 */
final class FreedAnswers {
    private static final String CAUSE = "An operator's `forget --first-answers` has freed first answers that ";

    /** Whether all its answers go to one {@code main}, which would mix them itself. Any thread may set it. */
    volatile boolean feedsOneProgram;

    private final LongSupplier retirements;
    private final Consumer<CompletableFuture<String>> askForSalts;
    private final Consumer<List<Answer>> receiver;
    private final Consumer<String> notices;
    private final List<Answer> heldBack = new ArrayList<>();
    private AnswerDates soFar = AnswerDates.NONE;
    private volatile long freedBefore;
    private long noticedCut;

    /** The count of retirements when {@link #freedBefore} was asked for. The cut is announced before anything is retired. */
    private long askedAt = -1;

    /** @param receiver takes the answers that may be given to {@link #checked} */
    FreedAnswers(
            LongSupplier retirements,
            Consumer<CompletableFuture<String>> askForSalts,
            Consumer<List<Answer>> receiver,
            Consumer<String> notices) {
        this.retirements = retirements;
        this.askForSalts = askForSalts;
        this.receiver = receiver;
        this.notices = notices;
    }

    /** Passes these on, once it knows the latest cut if that could matter. */
    void received(List<Answer> answers) {
        long count = retirements.getAsLong();
        if (count == askedAt || !mayBeCut(answers)) {
            receiver.accept(answers);
            return;
        }
        boolean isAsking = !heldBack.isEmpty();
        heldBack.addAll(answers);
        if (!isAsking) {
            CompletableFuture<String> salts = new CompletableFuture<>();
            var _ = salts.thenAccept(text -> learn(Salts.parse(text), count));
            askForSalts.accept(salts);
        }
    }

    private boolean mayBeCut(List<Answer> answers) {
        AnswerDates dates = AnswerDates.NONE;
        for (Answer answer : answers) {
            AnswerDates own = AnswerDates.in(answer.outcome());
            dates = own.equals(AnswerDates.NONE) ? dates : dates.and(own);
        }
        return !dates.equals(AnswerDates.NONE) && dates.and(soFar).differ();
    }

    private void learn(Salts salts, long count) {
        freedBefore = salts.cuts().firstAnswers();
        askedAt = count;
        List<Answer> answers = List.copyOf(heldBack);
        heldBack.clear();
        received(answers);
    }

    /** Fails a map whose answers so far have these dates, if they could disagree. Any thread. */
    void requireAgreement(AnswerDates ofMap) {
        if (ofMap.span(freedBefore)) {
            throw new KnotworkException(
                    CAUSE + "this map has used, so it could mix old and new ones. Run the map again.");
        }
    }

    /** The answer, or a failure in its place. */
    byte[] checked(byte[] answer, AnswerDates dates) {
        if (dates.equals(AnswerDates.NONE)) {
            return answer;
        }
        soFar = soFar.and(dates);
        if (dates.span(freedBefore)) {
            return Outcomes.failure(
                    CAUSE + "this call had used, so its result could mix old and new ones. Make the call again.");
        } else if (soFar.span(freedBefore) && feedsOneProgram) {
            return Outcomes.failure(
                    CAUSE + "this run has used, so it could mix old and new ones. Run the program again.");
        } else if (soFar.span(freedBefore) && noticedCut != freedBefore) {
            noticedCut = freedBefore;
            notices.accept(CAUSE + "earlier calls of this run have used. Later results need not agree with those.");
        }
        return answer;
    }
}

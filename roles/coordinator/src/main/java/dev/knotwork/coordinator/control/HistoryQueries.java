package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.RunRecord;
import java.util.List;
import java.util.function.Consumer;

/** Answers the queries that {@link RunRecord} lists. A record leads to a run's code and arguments, so it is its owner's. */
record HistoryQueries(RunHistory history, LedgerWriter writer, Rights rights, SubmitQueries submits) {
    private static final int PAGE = 1000;

    /** Returns false if the query is about something else. */
    boolean answer(Caller caller, Query query, long now, Consumer<Object> reply) {
        List<String> words = query.arguments();
        switch (query.verb()) {
            case RunRecord.READ -> reply.accept(read(caller, Queries.runId(words)));
            case RunRecord.WRITE -> writer.write(List.of(rowFor(caller, words, now)), () -> reply.accept(true));
            case RunRecord.HISTORY -> reply.accept(history.after(String.join("", words), PAGE));
            default -> {
                return false;
            }
        }
        return true;
    }

    private RunRecord read(Caller caller, long id) {
        String shown = submits.views().shownId(id);
        RunRecord record = history.recordOf(shown)
                .orElseThrow(() -> new KnotworkException("The cluster has no calls of run " + shown + ". "
                        + (submits.runs().find(id) == null
                                ? "`knotwork runs --all` lists the runs that it has not forgotten."
                                : "Its program took no answer, has only just begun, or its results are forgotten.")));
        if (!rights.mayActFor(caller, record.user())) {
            throw new KnotworkException(Rights.notTheirs(caller, id, record.user()));
        }
        return record;
    }

    private Change.Row rowFor(Caller caller, List<String> words, long now) {
        Run run = words.size() == 5 ? submits.runs().find(Queries.runId(words.subList(0, 1))) : null;
        if (run == null) {
            throw new KnotworkException("That query takes a run that the cluster knows, and its record.");
        }
        rights.require(caller, run);
        try {
            RunRecord record = new RunRecord(
                    submits.views().status(run, now).name(),
                    run.user(),
                    Long.parseLong(words.get(1)),
                    Long.parseLong(words.get(2)),
                    Long.parseLong(words.get(3)),
                    Boolean.parseBoolean(words.get(4)));
            return RunHistory.row(
                    submits.views().shownId(run.id), submits.clock().millis(), record);
        } catch (NumberFormatException _) {
            throw new KnotworkException("That query takes whole numbers.");
        }
    }
}

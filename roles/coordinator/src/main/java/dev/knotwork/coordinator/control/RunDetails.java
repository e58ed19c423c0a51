package dev.knotwork.coordinator.control;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.protocol.RunSummary;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * What a leader has seen of a run, kept in the control log so that the next leader shows the same. No answer depends on
 * it. It is stored as JSON, so the names of its components are part of the log's format.
 *
 * @param startedMillis the time of day at which it opened, or 0 if that is not known
 * @param departed its client said that it was leaving
 * @param failed its program ended with an error
 */
record RunDetails(
        long startedMillis,
        long finished,
        long expected,
        boolean departed,
        boolean failed,
        List<RunSummary.Totals> functions) {
    private static final ObjectMapper JSON = new ObjectMapper();

    static RunDetails of(Change.Details change) {
        try {
            return JSON.readValue(change.json(), RunDetails.class);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    Change.Details toChange(long run) {
        try {
            return new Change.Details(run, JSON.writeValueAsBytes(this));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

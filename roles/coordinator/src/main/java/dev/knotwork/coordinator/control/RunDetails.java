package dev.knotwork.coordinator.control;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Since;
import dev.knotwork.values.Jdk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a leader has seen of a run, kept in the control log as {@link Json} so that the next leader shows the same, and
 * deals to the same workers.
 *
 * @param startedMillis the time of day at which it opened, or 0 if that is not known
 * @param ending null until its client has said goodbye, or it is cancelled
 * @param awaited its client was connected, or was expected back
 * @param turn its place in the order in which runs have opened or ended
 * @param functions the totals of a run that has ended, which outlast its {@link RunParts}
 * @param jdk its client's
 * @param contained see {@code Goodbye}
 */
record RunDetails(
        long startedMillis,
        long finished,
        long expected,
        @Nullable Ending ending,
        boolean awaited,
        long turn,
        double callsPerSecond,
        List<RunSummary.Totals> functions,
        String jdk,
        @Since(2) long contained) {

    static RunDetails of(Change.Details change, boolean cancelled) {
        ObjectNode tree = Json.read(change.json(), ObjectNode.class);
        // Earlier releases wrote these two in place of the ending.
        if (tree.path("failed").asBoolean()) {
            tree.put("ending", Ending.FAILED.name());
        } else if (tree.path("departed").asBoolean() && !cancelled) {
            tree.put("ending", Ending.FINISHED.name());
        }
        tree.put("jdk", tree.path("jdk").asText(Jdk.UNKNOWN));
        return Json.read(Json.write(tree.remove(List.of("failed", "departed"))), RunDetails.class);
    }

    Change.Details toChange(long run) {
        return new Change.Details(run, Json.write(this));
    }
}

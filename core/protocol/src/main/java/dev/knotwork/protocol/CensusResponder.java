package dev.knotwork.protocol;

import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.values.content.HeldNames;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A worker's or a client's part in a {@link Census}: it notes the names of content that arrive, and tells its hub which
 * ones the process holds. It must see every message from the hub first.
 *
 * <p>A name is held until the garbage collector finds that nothing carries it, which for an old object may be never. So a
 * census asks for a collection.
 */
public final class CensusResponder {
    /** A client is the user's own process. One that lives for less than this is never stopped while it awaits a call. */
    private static final long CLIENT_GRACE_NANOS = 600_000_000_000L;

    private final Loop loop;
    private final long startedAt;
    private HeldNames.@Nullable Recording recording;

    public CensusResponder(Loop loop) {
        this.loop = loop;
        startedAt = loop.now();
    }

    /** Notes the names in a message, and ends the recording of a census that is over. */
    public void received(Message message) {
        switch (message) {
            case KeyMessage.Saved saved -> HeldNames.holdNamesIn(saved.value());
            case KeyMessage.Failed failed -> HeldNames.holdNamesIn(failed.failure());
            case WorkMessage.Answer answer -> HeldNames.holdNamesIn(answer.outcome());
            case WorkMessage.Answers block ->
                block.answers().forEach(answer -> HeldNames.holdNamesIn(answer.outcome()));
            case WorkMessage.Tasks tasks -> hold(tasks.tasks());
            case WorkMessage.Scatter scatter -> hold(scatter.tasks());
            case NodeMessage.Epoch _ -> stop();
            default -> {}
        }
    }

    /** @param idle a pause of the process would delay no call */
    public void answer(Link hub, Census census, boolean idle) {
        if (census.round() == Census.FIRST) {
            stop();
            HeldNames.releaseCaches();
            collectGarbage(hub.hello().role() == Hello.Role.CLIENT, idle);
            recording = HeldNames.record();
        }
        HeldNames.Recording names = recording;
        if (names != null) {
            NodeMessage.Holding.of(census.epoch(), names.takeNew()).forEach(holding -> hub.send(holding, 0));
        }
        hub.send(new NodeMessage.Counted(census.epoch(), census.round(), names != null), 0);
        if (census.round() == Census.LAST) {
            stop();
        }
    }

    private void collectGarbage(boolean isClient, boolean idle) {
        if (idle) {
            FullCollections.request(isClient ? FullCollections.Reason.IDLE_CLIENT : FullCollections.Reason.IDLE);
        } else if (!isClient || loop.now() - startedAt >= CLIENT_GRACE_NANOS) {
            FullCollections.request(FullCollections.Reason.CENSUS);
        }
    }

    /** Ends any recording. Call it when the link closes. */
    public void stop() {
        if (recording != null) {
            recording.close();
            recording = null;
        }
    }

    private static void hold(List<Task> tasks) {
        for (Task task : tasks) {
            HeldNames.holdNamesIn(task.arguments());
        }
    }
}

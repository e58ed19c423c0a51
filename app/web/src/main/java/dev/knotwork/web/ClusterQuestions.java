package dev.knotwork.web;

import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.UserMessage;
import java.util.List;

/** The questions put to a cluster. Each may block, and throws {@code KnotworkException} if it has no answer. */
public interface ClusterQuestions {
    Status status();

    /** The open runs, and the latest that have ended. */
    List<Status.Run> runs();

    RunSummary run(String id);

    UserMessage.Revoked revoked();
}

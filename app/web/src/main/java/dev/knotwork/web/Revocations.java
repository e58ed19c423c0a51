package dev.knotwork.web;

import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.UserMessage;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Who is shut out of the cluster, and so of its page. While the cluster does not answer, its last word stands. */
final class Revocations {
    private final QueryCache<UserMessage.Revoked> answers;
    private volatile UserMessage.@Nullable Revoked last;

    Revocations(ClusterQuestions source, Executor executor) {
        answers = new QueryCache<>(_ -> source.revoked(), executor);
    }

    Optional<String> refusal(Caller user) {
        UserMessage.Revoked known =
                Optional.ofNullable(answers.look("").value()).orElse(last);
        last = known;
        return known == null ? Optional.of("The cluster has not said yet which users may look.") : known.refusal(user);
    }
}

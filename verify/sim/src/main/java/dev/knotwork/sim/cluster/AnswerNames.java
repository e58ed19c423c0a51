package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Answers;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Has each worker tell a census as few of the names in answers as a real one might. It holds one from when it reads the
 * result until it has answered.
 */
final class AnswerNames implements Network.Tap {
    /** The names in answers that workers have sent. */
    final Set<Key> answered = new HashSet<>();

    /** The names in results that were computed again. A real worker would have stored that content again. */
    final Set<Key> madeAgain = new HashSet<>();

    private final World world;

    AnswerNames(World world) {
        this.world = world;
    }

    @Override
    public void sent(SimLink link, Message message) {
        ScriptedWorker worker = world.workers.get(link.node);
        if (worker != null && message instanceof KeyMessage.Commit commit) {
            madeAgain.addAll(Envelope.names(commit.value()));
        } else if (worker != null) {
            answered.addAll(namesIn(message));
            worker.census.names.removeAll(namesIn(message));
        }
    }

    @Override
    public void received(SimLink link, Message message) {
        ScriptedWorker worker = world.workers.get(link.node);
        if (worker != null && message instanceof KeyMessage.Saved saved) {
            worker.census.names.addAll(Envelope.names(saved.value()));
        }
    }

    static List<Key> namesIn(Message message) {
        return switch (message) {
            case Answer answer -> Envelope.names(answer.outcome());
            case Answers block ->
                block.answers().stream()
                        .flatMap(answer -> namesIn(answer).stream())
                        .toList();
            default -> List.of();
        };
    }
}

package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.Holding;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Cuts what a client tells a census down to the names that have reached that client. The product reports all that its JVM
 * holds. Here those include the workers', and whatever the garbage collector has left of earlier trials.
 */
final class ClientCensus {
    private final Set<Key> arrived = new LinkedHashSet<>();
    private final Set<Key> reported = new HashSet<>();
    private final Set<Key> passedOn = new HashSet<>();

    void received(Message message) {
        arrived.addAll(AnswerNames.namesIn(message));
        if (message instanceof Census census && census.round() == Census.FIRST) {
            reported.clear();
            passedOn.clear();
        }
    }

    /** What to send in place of a message. */
    List<Message> censor(Message message) {
        if (message instanceof Holding holding) {
            reported.addAll(holding.names());
            return List.of();
        }
        List<Message> messages = new ArrayList<>();
        if (message instanceof Counted counted) {
            List<Key> names = arrived.stream()
                    .filter(name -> reported.contains(name) && passedOn.add(name))
                    .toList();
            messages.addAll(Holding.of(counted.epoch(), names));
        }
        messages.add(message);
        return messages;
    }
}

package dev.knotwork.coordinator;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.Holding;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.NodeMessage.Polled;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Answers;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A worker or a client that says what its test tells it to, and keeps what it hears. */
final class Probe implements Endpoint {
    private final List<Message> heard = new ArrayList<>();
    private final Map<Key, byte[]> committed = new HashMap<>();
    final Link link;
    boolean closed;

    /** What it tells a census, or null to leave that unanswered. */
    List<Key> holds = List.of();

    Probe(Loop loop, Address hub, Hello hello) {
        link = loop.connect(hub, hello);
    }

    void send(Message... messages) {
        for (Message message : messages) {
            send(message, 0);
        }
    }

    void send(Message message, long patience) {
        if (message instanceof Commit commit) {
            noteCommit(commit.key(), commit.value());
        }
        link.send(message, patience);
    }

    void noteCommit(Key key, byte[] value) {
        committed.put(key, value);
    }

    /** Removes and returns the messages of one kind. */
    <M> List<M> take(Class<M> kind) {
        List<M> taken = heard.stream().filter(kind::isInstance).map(kind::cast).toList();
        heard.removeIf(kind::isInstance);
        return taken;
    }

    List<Task> takeTasks() {
        return take(Tasks.class).stream()
                .flatMap(tasks -> Task.singles(tasks.tasks()).stream())
                .toList();
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void received(Link link, Message message) {
        if (message instanceof Answers block) {
            heard.addAll(block.answers());
            return;
        }
        // As a worker does, it takes the news that its own value won for that value.
        heard.add(
                message instanceof Won won && won.confirms(committed.get(won.key()))
                        ? new Saved(won.key(), committed.remove(won.key()))
                        : message);
        if (message instanceof Poll poll) {
            send(new Polled(poll.id()));
        } else if (message instanceof Census census && holds != null) {
            send(new Holding(census.epoch(), holds), new Counted(census.epoch(), census.round(), true));
        }
    }

    @Override
    public void closed(Link link, String reason) {
        closed = true;
    }

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}

package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.AnswerBlock;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage.Checkpoint;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Sends one run's answers no faster than its client reads them, since a hub closes a link on which too much waits. The
 * client echoes a {@link Checkpoint} to say how far it has read.
 */
final class Outbox {
    private static final long MOST_UNREAD_BYTES = 16 << 20;
    private static final long CHECKPOINT_BYTES = 1 << 20;

    /** What an answer takes beside its outcome, in memory and at most on a link. */
    private static final long ANSWER_BYTES = 80;

    private static final long SENT_ANSWER_BYTES = 24;

    /** The memory that is left for the waiting answers of all runs. */
    static final class Room {
        private long bytes;

        Room(long bytes) {
            this.bytes = bytes;
        }
    }

    private final long run;
    private final Room room;
    private final Consumer<Message> client;
    private final Queue<Answer> waiting = new ArrayDeque<>();
    private final AnswerBlock block;
    private long sent;
    private long checked;
    private long read;

    Outbox(long run, Room room, Consumer<Message> client) {
        this.run = run;
        this.room = room;
        this.client = client;
        this.block = new AnswerBlock(run, client);
    }

    /** Whether another answer would have to wait. */
    boolean isBehind() {
        return sent - read >= MOST_UNREAD_BYTES;
    }

    /** Whether another answer could neither be sent nor kept. */
    boolean isFull() {
        return isBehind() && room.bytes <= 0;
    }

    void add(Answer answer) {
        if (isBehind()) {
            waiting.add(answer);
            room.bytes -= bytesOf(answer);
        } else {
            send(answer);
        }
    }

    /** Comes in each turn of the loop. */
    void flush() {
        block.flush();
    }

    /** Sends all the answers that may go now, and adds the content that the others name. */
    void flushOrAddNames(Set<Key> names) {
        block.flush();
        waiting.forEach(answer -> names.addAll(Content.keptFor(answer.outcome())));
    }

    void read(long bytes) {
        read = Math.clamp(bytes, read, sent);
        while (!waiting.isEmpty() && !isBehind()) {
            Answer answer = waiting.remove();
            room.bytes += bytesOf(answer);
            send(answer);
        }
    }

    /** The client has a new link, so no checkpoint that was on the old one will come back. */
    void relinked() {
        read(sent);
    }

    /** Nobody is there to read. A client that comes back asks for what it lacks. */
    void discard() {
        block.flush();
        waiting.forEach(answer -> room.bytes += bytesOf(answer));
        waiting.clear();
        read = sent;
    }

    private void send(Answer answer) {
        block.add(answer);
        sent += SENT_ANSWER_BYTES + answer.outcome().length;
        if (sent - checked >= CHECKPOINT_BYTES) {
            checked = sent;
            block.flush();
            client.accept(new Checkpoint(run, sent));
        }
    }

    private static long bytesOf(Answer answer) {
        return ANSWER_BYTES + answer.outcome().length;
    }
}

package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.Poll;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Has some links report, and then acts. One poll is under way at a time, and all who ask meanwhile share the next. */
public final class Polls {
    private final Supplier<Collection<Link>> links;
    private final long timeoutNanos;
    private final Set<Link> silent = new HashSet<>();
    private List<Runnable> current = List.of();
    private List<Runnable> next = new ArrayList<>();
    private long id;
    private long deadline;

    public Polls(Supplier<Collection<Link>> links, long timeoutNanos) {
        this.links = links;
        this.timeoutNanos = timeoutNanos;
    }

    /** Runs an action once every link has reported since this call, has closed, or has run out of time. */
    public void then(Runnable action) {
        next.add(action);
    }

    public int waiting() {
        return next.size();
    }

    public void polled(Link link, long id) {
        if (id == this.id) {
            silent.remove(link);
        }
    }

    public void closed(Link link) {
        silent.remove(link);
    }

    /** Returns when to call it again. */
    public long tick(long now) {
        while (silent.isEmpty() || now >= deadline) {
            silent.clear();
            current.forEach(Runnable::run);
            if (next.isEmpty()) {
                current = List.of();
                return Long.MAX_VALUE;
            }
            current = next;
            next = new ArrayList<>();
            deadline = now + timeoutNanos;
            Poll poll = new Poll(++id);
            for (Link link : links.get()) {
                silent.add(link);
                link.send(poll, 0);
            }
        }
        return deadline;
    }
}

package dev.knotwork.replication.raft;

import dev.knotwork.replication.raft.Message.Envelope;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** A member's own state in every role, and how much of it is on the disk yet. */
final class Local {
    final int seat;
    final int members;
    final int majority;
    final List<Integer> others;
    final RaftHost host;
    final RaftLog log;
    final Placement placement;

    /** Whether this member has no state. That changes only between one start and the next. */
    final boolean witness;

    long commit;
    long applied;
    long everyoneHas;

    /** Up to here the log is known to be committed, and to have been synced by every holder. */
    long settled;

    /** Until then a witness wants the state, however short its log is. */
    long standsInUntil = Long.MIN_VALUE;

    /** The latest term whose leader has shown that it lacks an entry which is committed here, or 0. */
    long contradictedIn;

    private final ArrayDeque<Write> writes = new ArrayDeque<>();
    private HardState state;
    private long syncedIndex;
    private long syncedTerm;

    /** What the disk will hold once this write is done, and what waits for that. */
    private static final class Write {
        final long term;
        final List<Runnable> waiting = new ArrayList<>(0);
        long lastIndex;

        Write(long term, long lastIndex) {
            this.term = term;
            this.lastIndex = lastIndex;
        }
    }

    /** See {@link Raft#shun}. */
    Set<Integer> shunned = Set.of();

    Local(int seat, Placement placement, RaftHost host, Raft.Stored stored) {
        long checkpoint = stored.checkpoint().index();
        this.placement = placement;
        this.seat = seat;
        this.host = host;
        state = stored.state();
        log = RaftLog.of(stored.checkpoint(), stored.entries());
        witness = stored.witness();
        if (!witness && log.wholeAfter() > checkpoint) {
            throw new IllegalStateException("A member with a state lacks the data of entry " + log.wholeAfter());
        }
        settled = witness ? Math.max(checkpoint, log.wholeAfter()) : 0;
        members = state.incarnations().size();
        majority = members / 2 + 1;
        others =
                IntStream.range(0, members).filter(each -> each != seat).boxed().toList();
        commit = checkpoint;
        applied = checkpoint;
        syncedIndex = log.lastIndex();
        syncedTerm = state.term();
    }

    HardState state() {
        return state;
    }

    long term() {
        return state.term();
    }

    long now() {
        return host.nowMillis();
    }

    long syncedIndex() {
        return syncedIndex;
    }

    /** Whatever is applied may be dropped from the log, so a witness applies only what is settled. */
    long lastToApply() {
        return Math.min(Math.min(commit, syncedIndex), witness ? settled : Long.MAX_VALUE);
    }

    boolean isContradicted() {
        return contradictedIn == term();
    }

    boolean isTermSynced() {
        return syncedTerm == state.term();
    }

    boolean isAllSynced() {
        return writes.isEmpty();
    }

    void save(HardState next) {
        if (!next.equals(state)) {
            state = next;
            writes.add(new Write(term(), log.lastIndex()));
            host.save(next);
        }
    }

    void append(List<Entry> entries) {
        long kept = entries.getFirst().index - 1;
        if (kept < commit) {
            throw new IllegalStateException("Entry " + (kept + 1) + " is committed, and a leader has another there");
        }
        if (kept < log.lastIndex()) {
            syncedIndex = Math.min(syncedIndex, kept);
            writes.forEach(write -> write.lastIndex = Math.min(write.lastIndex, kept));
        }
        log.replaceFrom(entries);
        writes.add(new Write(term(), log.lastIndex()));
        host.append(entries);
    }

    void synced(int count) {
        for (int i = 0; i < count; i++) {
            Write write = writes.remove();
            syncedIndex = write.lastIndex;
            syncedTerm = write.term;
            write.waiting.forEach(Runnable::run);
        }
    }

    /** Runs an action once all that was written so far is on the disk. */
    void afterSync(Runnable action) {
        if (writes.isEmpty()) {
            action.run();
        } else {
            writes.getLast().waiting.add(action);
        }
    }

    void send(int to, Message message) {
        host.send(to, envelope(message));
    }

    /** Sends a message that the member must still stand by after a power loss. */
    void promise(int to, Message message) {
        Envelope envelope = envelope(message);
        afterSync(() -> host.send(to, envelope));
    }

    private Envelope envelope(Message message) {
        return new Envelope(state.cluster(), state.term(), state.incarnations(), message);
    }
}

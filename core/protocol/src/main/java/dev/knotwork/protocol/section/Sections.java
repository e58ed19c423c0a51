package dev.knotwork.protocol.section;

import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.SectionDraft;
import dev.knotwork.protocol.SectionMessage.Enrol;
import dev.knotwork.protocol.SectionMessage.Terms;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.WireException;
import dev.knotwork.protocol.relay.Claims;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;

/**
 * Gathers a worker's claims and commits into sections, and turns the verdicts on those back into answers by key. It serves
 * one link to a hub. Whatever it declines must go to the hub by key.
 */
public final class Sections {
    /** A section of this size leaves at once. Nothing can overtake it half way, so it must be quick to handle. */
    private static final int FULL_BYTES = 12 * 1024;

    /** Sections that average this much gain nothing by waiting beyond the present turn. */
    private static final int AMPLE_BYTES = 1024;

    /** One claim in so many is declined, since a hub times the shards by the keys that it reads. */
    private static final int SAMPLE_MASK = 255;

    private static final long NONE = Long.MAX_VALUE;

    private record HeldCommit(long high, long low, byte[] value, int checksum) {}

    private static final class Stream {
        final int shard;
        final SectionDraft draft = new SectionDraft();
        final SentKeys claims = new SentKeys();
        final SentKeys commits = new SentKeys();

        /** These wait until the shard has saved others. */
        final ArrayDeque<HeldCommit> held = new ArrayDeque<>();

        boolean listed;

        Stream(int shard) {
            this.shard = shard;
        }
    }

    private final ObjLongConsumer<Message> hub;
    private final MessageBatch answers = new MessageBatch();
    private final List<Stream> unsent = new ArrayList<>();
    private Stream[] streams = {};
    private boolean enrolled;
    private long mostUnsavedBytes;
    private int offers;

    /** The least patience of what is unsent. */
    private long patience = NONE;

    private long due = NONE;

    /** @param hub sends a message with some patience */
    public Sections(ObjLongConsumer<Message> hub) {
        this.hub = hub;
    }

    /** Returns whether it takes the claim. */
    public boolean claim(long high, long low, long itsPatience) {
        if (streams.length == 0) {
            enrol();
            return false;
        }
        if (FrameDraft.isHurried(itsPatience) || (++offers & SAMPLE_MASK) == 0) {
            return false;
        }
        Stream stream = streamOf(high);
        stream.claims.add(high, low, 0, 0);
        stream.draft.claim(high, low);
        added(stream, itsPatience);
        return true;
    }

    private void enrol() {
        if (!enrolled) {
            enrolled = true;
            hub.accept(new Enrol(), 0);
        }
    }

    /** Large values have gates of their own at the hub, which also answers to a census for the content that unsaved ones name. */
    public static boolean suits(byte[] value) {
        return value.length < CommitGate.LARGE_BYTES && Content.keptFor(value).isEmpty();
    }

    /**
     * Returns whether it takes the commit.
     *
     * @param checksum what the answer is to carry if the value wins
     */
    public boolean commit(long high, long low, byte[] value, int checksum, long itsPatience) {
        if (streams.length == 0 || FrameDraft.isHurried(itsPatience) || !suits(value)) {
            return false;
        }
        Stream stream = streamOf(high);
        if (stream.commits.bytes() < mostUnsavedBytes) {
            add(stream, high, low, value, checksum, itsPatience);
        } else {
            stream.held.add(new HeldCommit(high, low, value, checksum));
        }
        return true;
    }

    private void add(Stream stream, long high, long low, byte[] value, int checksum, long itsPatience) {
        stream.commits.add(high, low, checksum, Claims.COMMIT_HEAD_BYTES + value.length);
        stream.draft.commit(high, low, value);
        added(stream, itsPatience);
    }

    private void added(Stream stream, long itsPatience) {
        patience = Math.min(patience, itsPatience);
        if (stream.draft.bytes() >= FULL_BYTES) {
            send(stream);
        }
        if (!stream.listed) {
            stream.listed = true;
            unsent.add(stream);
        }
    }

    /** Sends what is gathered for a key's shard, ahead of some other word on that key. */
    public void flush(Key key) {
        if (!unsent.isEmpty()) {
            send(streamOf(key.high()));
        }
    }

    private void send(Stream stream) {
        if (stream.draft.bytes() > 0) {
            hub.accept(stream.draft.finish(stream.shard), Patience.inBulk(patience));
        }
    }

    /** The worker can afford only this much patience now. */
    public void urge(long least) {
        if (!unsent.isEmpty() && !FrameDraft.isHurried(least)) {
            patience = Math.min(patience, least);
        }
    }

    /** Ends a turn. Thin sections wait for half of their patience. Returns when to call it again. */
    public long tick(long now) {
        if (unsent.isEmpty()) {
            return NONE;
        }
        due = Math.min(due, now + patience / 2);
        if (now >= due || unsent.getFirst().draft.bytes() >= AMPLE_BYTES || streams.length == 1) {
            for (Stream stream : unsent) {
                send(stream);
                stream.listed = false;
            }
            unsent.clear();
            patience = NONE;
            due = NONE;
        }
        return due;
    }

    /** A hub closes the link before it changes the number of shards. */
    public void heard(Terms terms) {
        mostUnsavedBytes = terms.unsavedBytes();
        if (streams.length == 0) {
            streams = new Stream[terms.shards()];
            Arrays.setAll(streams, Stream::new);
        }
        for (Stream stream : streams) {
            sendHeld(stream);
        }
    }

    /** Stops waiting for a shard's old leader. Returns which keys the worker must repeat. */
    public Predicate<Key> leadersChanged(List<Integer> shards) {
        BitSet changed = new BitSet();
        for (int shard : shards) {
            Stream stream = stream(shard);
            send(stream);
            stream.held.clear();
            stream.commits.writeOff();
            changed.set(shard);
        }
        return key -> changed.get(key.shard(streams.length));
    }

    /** Hands on a batch from the hub, with each verdict replaced by the answers that it stands for. */
    public void unpack(MessageBatch batch, Consumer<MessageBatch> taker) {
        if (batch.all(MessageBatch.VERDICT) == 0) {
            taker.accept(batch);
            return;
        }
        answers.clear();
        for (int i = 0; i < batch.size(); i++) {
            if (batch.kind(i) == MessageBatch.VERDICT) {
                unpack((Verdict) batch.message(i), taker);
                continue;
            }
            answers.add(batch, i);
            // A message without a key may close the link, which must end the batch there.
            if (answers.isFull() || batch.kind(i) == MessageBatch.NO_KEY) {
                handOn(taker);
            }
        }
        handOn(taker);
    }

    private void unpack(Verdict verdict, Consumer<MessageBatch> taker) {
        Stream stream = stream(verdict.shard());
        SentKeys sent = verdict.wins() ? stream.commits : stream.claims;
        sent.check(verdict);
        int end = verdict.first() + verdict.count();
        byte kind = verdict.wins() ? MessageBatch.WON : MessageBatch.GRANTED;
        for (int number = verdict.first(); number != end; number++) {
            answers.add(kind, sent.high(number), sent.low(number), sent.checksum(number));
            if (answers.isFull()) {
                handOn(taker);
            }
        }
        sent.dropBefore(end);
        sendHeld(stream);
    }

    private void handOn(Consumer<MessageBatch> taker) {
        if (answers.size() > 0) {
            taker.accept(answers);
            answers.clear();
        }
    }

    private void sendHeld(Stream stream) {
        while (!stream.held.isEmpty() && stream.commits.bytes() < mostUnsavedBytes) {
            HeldCommit next = stream.held.remove();
            add(stream, next.high(), next.low(), next.value(), next.checksum(), Patience.BULK);
        }
    }

    private Stream streamOf(long high) {
        return streams[new Key(high, 0).shard(streams.length)];
    }

    private Stream stream(int shard) {
        if (shard < 0 || shard >= streams.length) {
            throw new WireException("no section has gone to shard " + shard);
        }
        return streams[shard];
    }
}

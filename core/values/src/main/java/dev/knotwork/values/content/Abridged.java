package dev.knotwork.values.content;

import dev.knotwork.values.Key;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A top-level call's arguments on their way to a worker, with stored {@link Passage}s left out: {@code header count
 * key... bytes bytes...}, where a passage belongs between each two runs of bytes.
 *
 * <p>Every top-level call passes through the control leader and its log, so a portfolio that is valued under a thousand
 * scenarios should not. The worker puts the passages back before it works out the call's key. So it does not matter to
 * anyone else which were left out, and a client need not wait for one to be stored.
 */
public final class Abridged {
    private static final int MOST_CUTS = 16;

    /** A passage, and where it begins in an encoding. */
    public record Cut(int at, Passage passage) {}

    private Abridged() {}

    /**
     * Chooses the passages that may be left out, and starts to store the long ones. It may block a little for those.
     *
     * @param cuts in order, and not overlapping
     */
    public static List<Cut> prepare(byte[] encoded, List<Cut> cuts) {
        List<Cut> usable = usable(encoded, cuts);
        for (Cut cut : usable) {
            if (cut.passage.isLong()) {
                cut.passage.store();
            }
        }
        return usable;
    }

    /**
     * For a call that can wait a moment: runs an action on any thread, once the short passages that many calls have repeated
     * are stored. It does not block.
     */
    public static void afterStoring(List<Cut> prepared, Runnable action) {
        afterStoring(prepared, 0, action);
    }

    private static void afterStoring(List<Cut> cuts, int from, Runnable action) {
        for (int i = from; i < cuts.size(); i++) {
            int next = i + 1;
            Passage passage = cuts.get(i).passage;
            if (passage.storedAs() == null && passage.defer(() -> afterStoring(cuts, next, action))) {
                return;
            }
        }
        action.run();
    }

    /** If there are too many, the short ones stay in. */
    private static List<Cut> usable(byte[] encoded, List<Cut> cuts) {
        if (cuts.isEmpty() || Envelope.isSpilled(encoded)) {
            return List.of();
        }
        int most =
                Math.min(MOST_CUTS, Envelope.MAX_NAMES - Envelope.names(encoded).size());
        return cuts.size() <= most
                ? cuts
                : cuts.stream().filter(cut -> cut.passage.isLong()).limit(most).toList();
    }

    /** Returns the same array if nothing can be left out yet. */
    public static byte[] of(byte[] encoded, List<Cut> prepared) {
        if (prepared.isEmpty()) {
            return encoded;
        }
        List<Key> keys = new ArrayList<>();
        List<byte[]> runs = new ArrayList<>();
        int from = 0;
        for (Cut cut : prepared) {
            Key key = cut.passage.storedAs();
            if (key != null) {
                keys.add(key);
                runs.add(Arrays.copyOfRange(encoded, from, cut.at));
                from = cut.at + cut.passage.length();
            }
        }
        if (keys.isEmpty()) {
            return encoded;
        }
        runs.add(Arrays.copyOfRange(encoded, from, encoded.length));
        ByteSink out = new ByteSink(null, Envelope.ABRIDGED, ChunkStore.MAX_BYTES);
        out.writeNumber(keys.size());
        keys.forEach(out::writeName);
        runs.forEach(out::writeBytes);
        Envelope.names(encoded).forEach(out::keepAlive);
        return out.finish();
    }

    /** The arguments as they were encoded, whether or not they were abridged. It blocks while passages are fetched. */
    public static byte[] restore(byte[] sent, ChunkStore store) {
        if (sent.length == 0 || sent[0] != Envelope.header(Envelope.ABRIDGED | Envelope.NAMES)) {
            return sent;
        }
        ByteSource in = new ByteSource(sent);
        List<CompletableFuture<byte[]>> passages = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            Key key = in.readName();
            passages.add(store.read(key).thenApply(chunk -> Content.verified(key, chunk)));
        }
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        whole.writeBytes(in.readBytes());
        for (CompletableFuture<byte[]> passage : passages) {
            whole.writeBytes(Content.await(passage));
            whole.writeBytes(in.readBytes());
            if (whole.size() > ChunkStore.MAX_BYTES) {
                throw Refusal.explain("Cannot read a call's arguments", new Refusal("they are longer than a chunk"));
            }
        }
        byte[] encoded = whole.toByteArray();
        HeldNames.holdNamesIn(encoded);
        return encoded;
    }
}

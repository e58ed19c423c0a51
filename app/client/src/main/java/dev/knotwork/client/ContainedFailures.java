package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.inputs.Footnote;
import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import dev.knotwork.values.call.ContainedCall;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The contained failures that a run's answers rest on. Any thread may use it. */
public final class ContainedFailures {
    /** A failure's key and this make a name that {@code replay} takes. */
    public static final String SUFFIX = ".contained";

    public static final int MOST_LISTED = 100;

    private static final int MOST_COUNTED = 100_000;

    private static final int DOUBT_SECONDS = 2;

    private final Set<Key> keys = ConcurrentHashMap.newKeySet();
    private volatile boolean hasOthers;

    public void add(List<Key> ofAnswer) {
        if (ofAnswer.size() > Footnote.MOST_CONTAINED || (!ofAnswer.isEmpty() && keys.size() >= MOST_COUNTED)) {
            hasOthers = true;
        }
        if (keys.size() < MOST_COUNTED) {
            ofAnswer.stream().filter(keys::add).forEach(HeldNames::hold);
        }
    }

    long count() {
        return keys.size() - (keys.contains(Footnote.THROUGH_CACHE) ? 1L : 0L);
    }

    /** For a client that does not know what its program's jar is called. */
    public void list(ChunkStore chunks, Consumer<String> out) {
        list(chunks, (key, _) -> "knotwork replay JAR " + key + SUFFIX, out);
    }

    /** @param replay gives the command that runs one again */
    public void list(ChunkStore chunks, BiFunction<Key, ContainedCall, String> replay, Consumer<String> out) {
        List<Key> all = keys.stream()
                .filter(key -> !key.equals(Footnote.THROUGH_CACHE))
                .sorted(Comparator.comparing(Key::toString))
                .toList();
        if (all.isEmpty()) {
            return;
        }
        out.accept("The answers rest on " + (hasOthers ? "at least " : "") + all.size() + " contained failure"
                + (all.size() == 1 ? "" : "s") + (all.size() > MOST_LISTED ? ", such as these:" : ":"));
        if (keys.contains(Footnote.THROUGH_CACHE)) {
            out.accept(
                    "  (A call has used a cache that may have held the effect of these, or of others. So this list may not be exact.)");
        }
        List<Key> shown = all.subList(0, Math.min(all.size(), MOST_LISTED));
        Map<Key, ContainedCall> calls = new HashMap<>();
        List<CompletableFuture<Boolean>> held =
                shown.stream().map(key -> isHeld(key, chunks)).toList();
        for (int i = 0; i < shown.size(); i++) {
            try {
                if (Parking.join(held.get(i))) {
                    calls.put(shown.get(i), ContainedCall.read(shown.get(i), chunks.forReports()));
                }
            } catch (KnotworkException _) {
                break; // The cluster is out of reach, so each of the rest would be waited for as long.
            }
        }
        if (calls.size() < shown.size()) {
            out.accept("  " + (shown.size() - calls.size())
                    + " that can no longer be shown, since the cluster has not sent the record.");
        }
        calls.entrySet().stream()
                .sorted(Comparator.comparing(each -> each.getValue().describe()))
                .forEach(each -> {
                    out.accept("  " + each.getValue().describe());
                    out.accept("    " + replay.apply(each.getKey(), each.getValue()));
                });
    }

    /** A read waits long for content that is gone. The quick question also says no to what a running forget has yet to keep. */
    private static CompletableFuture<Boolean> isHeld(Key key, ChunkStore chunks) {
        return chunks.has(key)
                .thenCompose(isSure -> isSure
                        ? CompletableFuture.completedFuture(true)
                        : chunks.read(key)
                                .thenApply(_ -> true)
                                .completeOnTimeout(false, DOUBT_SECONDS, TimeUnit.SECONDS))
                .orTimeout(RunEndpoint.GIVE_UP_NANOS, TimeUnit.NANOSECONDS)
                .exceptionally(_ -> false);
    }
}

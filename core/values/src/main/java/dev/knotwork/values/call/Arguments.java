package dev.knotwork.values.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Unsynced;
import dev.knotwork.values.form.PassedRefs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call's arguments on the caller's side: their bytes, and the objects in them that its result may hold too. */
public final class Arguments {
    private final byte[] bytes;
    private final List<Abridged.Cut> repeated;

    /** The objects that the encoding gave numbers to, if any. */
    final @Nullable Map<Object, Integer> numbered;

    /** What those of them stand for that are serial proxies. */
    final @Nullable IdentityHashMap<Object, Object> proxies;

    /** The new content that they name, if it was not durable when they were encoded. */
    private final @Nullable Unsynced unsynced;

    @Nullable
    PassedRefs refs;

    /** The objects of their {@code BulkTable}, which are numbered after the others. */
    List<@Nullable Object> bulk = List.of();

    boolean isFlat;
    long ownBytes;

    /** Arguments that hold nothing mutable. */
    public Arguments(byte[] bytes) {
        this(bytes, null, null, List.of(), null);
    }

    Arguments(
            byte[] bytes,
            @Nullable Map<Object, Integer> numbered,
            @Nullable IdentityHashMap<Object, Object> proxies,
            List<Abridged.Cut> repeated,
            @Nullable Unsynced unsynced) {
        this.unsynced = unsynced;
        this.repeated = repeated;
        this.bytes = bytes;
        this.numbered = numbered;
        this.proxies = proxies;
    }

    /** The objects by their numbers. */
    List<@Nullable Object> inOrder() {
        return followedBy(inOrder(numbered, proxies), bulk);
    }

    static List<@Nullable Object> followedBy(List<@Nullable Object> first, List<@Nullable Object> rest) {
        if (first.isEmpty() || rest.isEmpty()) {
            return rest.isEmpty() ? first : rest;
        }
        List<@Nullable Object> all = new ArrayList<>(first);
        all.addAll(rest);
        return all;
    }

    /** All that an outcome may refer to. */
    List<@Nullable Object> referable() {
        return PassedRefs.after(inOrder(), refs);
    }

    static List<@Nullable Object> inOrder(
            @Nullable Map<Object, Integer> numbered, @Nullable IdentityHashMap<Object, Object> proxies) {
        @Nullable Object[] objects = new Object[numbered == null ? 0 : numbered.size()];
        if (numbered != null) {
            numbered.forEach((object, number) ->
                    objects[number] = proxies == null ? object : proxies.getOrDefault(object, object));
        }
        return Arrays.asList(objects);
    }

    /** Whether they are known to hold only numbers, short strings and records of those. */
    public boolean isFlat() {
        return isFlat;
    }

    /** A guess at the size of the caller's objects that they keep alive. Large parts count only for the first call that passes them. */
    public long keptBytes() {
        return mayBeNeeded() ? ownBytes : 0;
    }

    public byte[] bytes() {
        return bytes;
    }

    /** What {@code hash} gives for a function and their bytes. It is not asked again for a call that has long, repeated parts. */
    public Key keyFor(Key function, BiFunction<Key, byte[], Key> hash) {
        return repeated.isEmpty() || Envelope.isSpilled(bytes)
                ? hash.apply(function, bytes)
                : KnownKeys.of(function, bytes, repeated, hash);
    }

    /** Whether they may leave the process at once. If not, see {@link #whenDurable}. */
    public boolean isDurable() {
        return unsynced == null || unsynced.durable().state() == Future.State.SUCCESS;
    }

    /** Blocks until they may, and throws a {@code KnotworkException} if the content cannot be stored. */
    public void awaitDurable() {
        if (unsynced != null) {
            unsynced.await();
        }
    }

    /** Runs one of two actions once the content that they name is durable or cannot be stored. Neither may block. */
    public void whenDurable(Runnable send, Consumer<KnotworkException> fail) {
        if (unsynced == null) {
            send.run();
            return;
        }
        var _ = unsynced.durable().whenComplete((_, failure) -> {
            if (failure == null) {
                send.run();
            } else {
                fail.accept(Content.explain(failure));
            }
        });
    }

    /** What a top-level call may leave out. It can block. See {@link Abridged#prepare}. */
    public List<Abridged.Cut> passages() {
        return Abridged.prepare(bytes, repeated);
    }

    /** Whether they lead to a mutable object, without which no result can {@link Outcomes#needsArguments need} them. */
    public boolean mayBeNeeded() {
        return numbered != null || refs != null || !bulk.isEmpty();
    }
}

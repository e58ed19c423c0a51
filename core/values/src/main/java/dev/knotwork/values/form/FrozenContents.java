package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.HeldNames;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The contents of {@code Ref}s that a client has passed or opened, and could change, since it has no write barrier. Other
 * {@code Ref}s may name such a content by its digest, and would not show the change. Any thread may use it.
 */
final class FrozenContents {
    private static final int READS_AT_ONCE = 64;

    private static final class Entry extends WeakReference<RefSeal> {
        final Key name;
        final boolean isCopy;

        Entry(Key name, RefSeal seal, boolean isCopy, ReferenceQueue<RefSeal> gone) {
            super(seal, gone);
            this.name = new Key(name.high(), name.low()); // The original would keep it from being forgotten.
            this.isCopy = isCopy;
        }
    }

    private final ChunkStore store;

    @GuardedBy("this")
    private final Map<Key, Set<Entry>> byName = new HashMap<>();

    @GuardedBy("this")
    private final ReferenceQueue<RefSeal> gone = new ReferenceQueue<>();

    /** The program may keep a content, or a part of it, and drop the {@code Ref}. */
    private final Cache<Entry, RefSeal> kept =
            Caffeine.newBuilder().softValues().executor(Runnable::run).build();

    /** For a digest, all those that it leads to. */
    private final Cache<Key, Set<Key>> named =
            Caffeine.newBuilder().softValues().executor(Runnable::run).build();

    @SuppressWarnings("UnnecessaryLambda") // It is registered weakly, so this field must hold it.
    private final Runnable release = kept::invalidateAll;

    FrozenContents(ChunkStore store) {
        this.store = store;
        HeldNames.onRelease(release);
    }

    /** @param isCopy whether it was fetched, and not made by the program */
    synchronized void add(Key name, RefSeal seal, boolean isCopy) {
        for (Entry old; (old = (Entry) gone.poll()) != null; ) {
            Set<Entry> like = byName.get(old.name);
            if (like != null && like.remove(old) && like.isEmpty()) {
                byName.remove(old.name);
            }
        }
        Entry entry = new Entry(name, seal, isCopy, gone);
        byName.computeIfAbsent(entry.name, _ -> new HashSet<>(2)).add(entry);
        kept.put(entry, seal);
    }

    /** Throws if a content has changed that this stored one is, or names at any depth. */
    void checkUnder(Key name) {
        if (!isEmpty()) {
            sealsOf(namesUnder(name)).forEach(RefSeal::checkInPassing);
        }
    }

    /** Throws if a content has changed of which the program has had a copy, unless it has been told already. */
    void checkCopied() {
        for (RefSeal seal : sealsOf(copied())) {
            if (!seal.isBroken() && seal.hasChanged()) {
                throw new KnotworkException(
                        "The content of a Ref was changed after the Ref was passed or received. It is a "
                                + seal.contentType()
                                + ". Other Refs may share it or have a copy of it, so what your program has"
                                + " read from them since may be wrong. Change only a copy of a Ref's content.");
            }
        }
    }

    private synchronized boolean isEmpty() {
        return byName.isEmpty();
    }

    private synchronized Set<Key> copied() {
        Set<Key> names = new HashSet<>();
        byName.forEach((name, entries) -> {
            if (entries.stream().anyMatch(entry -> entry.isCopy)) {
                names.add(name);
            }
        });
        return names;
    }

    private synchronized List<RefSeal> sealsOf(Set<Key> names) {
        List<RefSeal> seals = new ArrayList<>();
        for (Key name : names) {
            byName.getOrDefault(name, Set.of()).stream()
                    .flatMap(entry -> Stream.ofNullable(entry.get()))
                    .forEach(seals::add);
        }
        return seals;
    }

    /** It reads only manifests. */
    private Set<Key> namesUnder(Key name) {
        Set<Key> all = named.getIfPresent(name);
        if (all == null) {
            Key top = new Key(name.high(), name.low());
            all = new HashSet<>(Set.of(top));
            for (List<Key> level = List.of(top); !level.isEmpty(); ) {
                List<Key> next = new ArrayList<>();
                level.stream()
                        .gather(Gatherers.windowFixed(READS_AT_ONCE))
                        .flatMap(some -> Content.manifests(store, some).stream())
                        .flatMap(manifest -> manifest.named().stream())
                        .filter(all::add)
                        .forEach(next::add);
                level = next;
            }
            named.put(top, all);
        }
        return all;
    }
}

package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Storing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A large part of a call's arguments that is {@link PlainData} and can change, as one process has it. It is stored as content,
 * and each body gets a copy of its own.
 */
final class Bulk {
    /**
     * How some data was stored.
     *
     * @param storing null if it cannot travel by itself, because it holds a constant or is refused
     * @param scopes the static fields that were still empty then, any of which may have got one of its objects since
     * @param levels how many levels below it were searched before it was chosen
     * @param uncounted its length, until a call has counted that among the bytes on their way to disk
     * @param declaredAs the places whose type arguments it is known to fit
     */
    record Stored(
            @Nullable Storing storing,
            Map<StaticScope, Object> scopes,
            int levels,
            AtomicLong uncounted,
            Set<Slot> declaredAs) {
        Stored(@Nullable Storing storing, long bytes, Map<StaticScope, Object> scopes, int levels) {
            this(storing, scopes, levels, new AtomicLong(bytes), ConcurrentHashMap.newKeySet(1));
        }

        boolean stillHolds() {
            return (storing == null || storing.durable().state() != Future.State.FAILED)
                    && StaticScope.areStillAt(scopes);
        }
    }

    /** What all the copies that a process makes of one content have in common. */
    static final class Model {
        final Snapshot snapshot;

        /** The node of each of a copy's {@link Bulk#objects}. */
        final int[] identities;

        /** Set once a copy has been passed on, and has encoded as the content did. */
        volatile @Nullable Stored stored;

        /** See {@link PlainData#classesOfNodes}. */
        final @Nullable Set<String> classes;

        /** The copy for the bodies that only read it. A race only makes another. */
        volatile @Nullable Bulk shared;

        Model(Snapshot snapshot, int[] identities, @Nullable Set<String> classes) {
            this.classes = classes;
            this.snapshot = snapshot;
            this.identities = identities;
        }
    }

    final Object root;

    /** Those of its parts that have an identity, in the order of the encoding, and then itself. */
    final Originals objects;

    /** Null if there was no memory for one. */
    final @Nullable Snapshot snapshot;

    private final Object[] nodes;

    /** Null unless it was received. */
    final @Nullable Key name;

    final @Nullable Model model;

    /** Nobody can change it. This is set before any other thread has it. */
    boolean isShared;

    Bulk(
            Object root,
            List<@Nullable Object> objects,
            @Nullable Snapshot snapshot,
            Object[] nodes,
            @Nullable Key name,
            @Nullable Model model) {
        this.root = root;
        this.objects = new Originals(objects);
        this.snapshot = snapshot;
        this.nodes = nodes;
        this.name = name;
        this.model = model;
    }

    /** Whether every part of it is known to be as it was. */
    boolean matchesSnapshot() {
        return isShared || (snapshot != null && snapshot.matches(nodes));
    }
}

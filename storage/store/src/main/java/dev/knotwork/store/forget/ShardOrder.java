package dev.knotwork.store.forget;

import dev.knotwork.values.Key;
import java.util.List;

/** What a {@link Forgetting} or a {@link Mending} asks of a shard's leader, and the type of the answer. Each is safe to repeat. */
public sealed interface ShardOrder<A> {
    Class<A> answerType();

    /** An order that is answered with the shard's state. */
    sealed interface Plain extends ShardOrder<State> {
        @Override
        default Class<State> answerType() {
            return State.class;
        }
    }

    /** An order that a shard takes even while it does not serve. */
    interface ForMending {}

    /** Changes nothing. */
    record Look() implements Plain, ForMending {}

    /** Takes the shard over from the forgettings that were counted before this one, and retires what was saved before a time. */
    record Retire(long ticket, long before) implements Plain {}

    /** Makes the ticket the shard's epoch, and takes nothing more from hubs of an earlier one. */
    record Fence(long ticket) implements Plain {}

    /** Lists the names in some of what stays, going on from a place. */
    record Trace(long ticket, Place from) implements ShardOrder<Page> {
        @Override
        public Class<Page> answerType() {
            return Page.class;
        }
    }

    /** An order that is answered with some of the shard's retired {@link Leaves}. */
    sealed interface ForLeaves extends ShardOrder<Leaves> {
        @Override
        default Class<Leaves> answerType() {
            return Leaves.class;
        }
    }

    /**
     * Copies those of these keys that are retired to the log's end, where a later {@link Trace} meets them.
     *
     * @param sparesLeaves whether it lists the {@link Leaves} among them, in place of copying those
     */
    record Keep(long ticket, List<Key> keys, boolean sparesLeaves) implements ForLeaves {}

    /** Lists the leaves that the next {@link Cut} will meet. */
    record ListLeaves(long ticket) implements ForLeaves {}

    /**
     * Drops the oldest of what is retired. It keeps first answers, all leaves but the unnamed, and other content that is not
     * from before {@link Marks#sweptBefore}.
     */
    record Cut(long ticket, long sweptBefore, List<Key> unnamed) implements ShardOrder<Step> {
        @Override
        public Class<Step> answerType() {
            return Step.class;
        }
    }

    /**
     * Takes the shard over for a mending, makes the ticket its epoch, and stops it serving.
     *
     * @param surveyed the highest ticket that the mending saw. A shard that is past it refuses, since the mending of an
     *     earlier control leader may have ended meanwhile.
     * @param before what was saved before this time is retired, if it is not already
     */
    record Doubt(long ticket, long surveyed, long before) implements Plain, ForMending {}

    /** A {@link Cut} in a mending. It drops first answers too, and keeps all content. */
    record Free(long ticket) implements ShardOrder<Step>, ForMending {
        @Override
        public Class<Step> answerType() {
            return Step.class;
        }
    }

    /** Lists some of the values that can be read and that name content, going on from a place. */
    record ListNamings(long ticket, Place from) implements ShardOrder<Namings>, ForMending {
        @Override
        public Class<Namings> answerType() {
            return Namings.class;
        }
    }

    /** Asks which of these chunks the shard lacks. */
    record Seek(long ticket, List<Key> chunks) implements ShardOrder<Missing>, ForMending {
        @Override
        public Class<Missing> answerType() {
            return Missing.class;
        }
    }

    /** Ends the values of these keys. */
    record End(long ticket, List<Key> keys) implements Plain, ForMending {}

    /** Ends a mending, so that the shard serves again, with what was saved before a time retired. */
    record Resume(long ticket, long before) implements Plain, ForMending {}

    record Naming(Key key, List<Key> names) {}

    record Namings(List<Naming> namings, Place next, boolean last) {}

    record Missing(List<Key> keys) {}

    /** Chunks that name nothing. The trace need not meet them, so each is copied only just before its part of the log is cut. */
    record Leaves(List<Key> keys) {}

    /** @param now a time that a majority of the leader's peers have reached */
    record State(Marks marks, long now, long retiredBytes) {}

    /** A record in the log: the position of its batch, and its offset there. */
    record Place(long batch, int offset) {
        static final Place START = new Place(0, 0);
    }

    /** @param last nothing more needs tracing, until the shard keeps something */
    record Page(List<Key> names, Place next, boolean last) {}

    /**
     * What a {@link Cut} did. The sizes are those of keys and values, or of whole files where those were not read.
     *
     * @param last nothing retired is left
     */
    record Step(
            long results,
            long resultBytes,
            long freedContentBytes,
            long keptContentBytes,
            long keptFirstAnswers,
            boolean last) {
        public static final Step NONE = new Step(0, 0, 0, 0, 0, false);

        public Step plus(Step next) {
            return new Step(
                    results + next.results,
                    resultBytes + next.resultBytes,
                    freedContentBytes + next.freedContentBytes,
                    keptContentBytes + next.keptContentBytes,
                    keptFirstAnswers + next.keptFirstAnswers,
                    next.last);
        }
    }
}

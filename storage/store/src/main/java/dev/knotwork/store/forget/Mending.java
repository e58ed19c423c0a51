package dev.knotwork.store.forget;

import static java.util.stream.Collectors.groupingBy;

import dev.knotwork.store.forget.ShardOrder.Naming;
import dev.knotwork.store.forget.ShardOrder.Place;
import dev.knotwork.store.forget.ShardOrder.State;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Makes the shards fit together again, after one has gone on from a backup or from nothing. Results and manifests in the
 * others may then name content that is gone, and the shards' forgettings may be out of step with the control group's.
 *
 * <ol>
 *   <li>Every shard is put in doubt, durably, and stops serving. So nobody can store or read anything meanwhile.
 *   <li>What may have been computed from a first answer is dropped, since that may be among what was lost.
 *   <li>A shard that is from before the control group's last freeing of first answers frees those too.
 *   <li>An epoch begins with no census, which shuts out every process that may hold a name. No other mending has its
 *       number, not even one that began from the same backup.
 *   <li>Whatever names missing content gets a {@link Tombstone}, until nothing does. Only a shard's own leader says that
 *       a chunk is missing, so what is merely out of reach is waited for.
 *   <li>The control group is told which of its own content is missing.
 *   <li>The shards serve again, all at the latest cut of ordinary results that any of them or the control group has.
 * </ol>
 *
 * <p>It may stop at any point, since a shard that is left in doubt causes another.
 */
public final class Mending {
    /** The cluster, as its control leader reaches it. */
    public interface Cluster extends Forgetting.Shards {
        /** Makes this the epoch, durably, with no census. */
        void beginEpoch(long ticket) throws IOException;

        /** Told that any result may be gone, so that what was made from one that would now differ can go too. */
        default void mending(long past) throws IOException {}

        /** The content that the control group itself names, such as a submitted run's output. */
        default List<Key> cited() throws IOException {
            return List.of();
        }

        /** Told which of that is gone. Nothing names it any more once this returns. */
        default void lost(Set<Key> content) throws IOException {}
    }

    /** The times before which the control group has been {@linkplain Forgetting.Cluster#cutting told} that results go. */
    public record Cuts(long results, long firstAnswers) {
        public static final Cuts NONE = new Cuts(0, 0);
    }

    private final Cluster cluster;
    private final long ticket;

    private Mending(Cluster cluster, long ticket) {
        this.cluster = cluster;
        this.ticket = ticket;
    }

    /** What the shards and the control group say, asked in an order that no forgetting can make look unsound. */
    public record Survey(long latestCensus, List<State> shards, long epoch) {
        public static Survey of(Forgetting.Shards cluster) throws IOException {
            long latest = cluster.epochs().latestCensus();
            List<State> states = cluster.giveAll(new ShardOrder.Look());
            return new Survey(latest, states, cluster.epochs().epoch());
        }

        /** Every shard retires before a census begins, and is fenced only after one has succeeded. */
        public boolean needsMending() {
            return shards.stream()
                    .map(State::marks)
                    .anyMatch(marks -> marks.inDoubt() || marks.ticket() < latestCensus || marks.epoch() > epoch);
        }
    }

    /** Returns how many results and manifests it ended. */
    public static long run(Cluster cluster, Survey survey, Cuts cuts, RandomGenerator random) throws IOException {
        long now = Forgetting.now(survey.shards());
        if (now == 0) {
            throw new IOException(Forgetting.NO_TIME);
        }
        long highest = Math.max(survey.latestCensus(), Forgetting.highest(survey.shards(), Marks::ticket));
        long ticket = Tickets.ofMending(highest, now);
        return new Mending(cluster, ticket).mend(highest, cuts, Tickets.pastAfter(ticket, random));
    }

    /** See {@link Tickets#millisOf}. */
    public static long beganMillis(long past) {
        return Tickets.millisOf(past);
    }

    /** The entry that a shard applies where its log goes on after a loss. */
    public static byte[] doubt(Marks marks) {
        return Directive.retire(Tickets.inDoubt(marks.ticket()), marks.retiredBefore())
                .toEntry();
    }

    private long mend(long surveyed, Cuts cuts, long past) throws IOException {
        List<State> states = cluster.giveAll(new ShardOrder.Doubt(ticket, surveyed, cuts.firstAnswers()));
        cluster.dropWhatCameOfFirstAnswers();
        cluster.mending(past);
        free(states, cuts.firstAnswers());
        cluster.beginEpoch(past);
        long total = 0;
        for (long ended; (ended = endDangling()) > 0; ) {
            total += ended;
        }
        cluster.lost(missing(cluster.cited().stream()));
        long latestCut = Math.max(cuts.results(), Forgetting.highest(states, Marks::retiredBefore));
        cluster.giveAll(new ShardOrder.Resume(ticket, latestCut));
        return total;
    }

    /** A shard that has retired more is past that freeing, and the first answers that it has retired since must stay. */
    private void free(List<State> states, long before) throws IOException {
        for (int shard = 0; shard < states.size(); shard++) {
            State state = states.get(shard);
            boolean isBehind = state.marks().retiredBefore() == before && state.retiredBytes() > 0;
            while (isBehind) {
                isBehind = !cluster.give(shard, new ShardOrder.Free(ticket)).last();
            }
        }
    }

    private long endDangling() throws IOException {
        long ended = 0;
        for (int shard = 0; shard < cluster.shards(); shard++) {
            for (Place place = Place.START; place != null; ) {
                ShardOrder.Namings page = cluster.give(shard, new ShardOrder.ListNamings(ticket, place));
                Set<Key> missing = missing(page.namings().stream().flatMap(naming -> naming.names().stream()));
                List<Key> dangling = page.namings().stream()
                        .filter(naming -> naming.names().stream().anyMatch(missing::contains))
                        .map(Naming::key)
                        .toList();
                if (!dangling.isEmpty()) {
                    cluster.give(shard, new ShardOrder.End(ticket, dangling));
                }
                ended += dangling.size();
                place = page.last() ? null : page.next();
            }
        }
        return ended;
    }

    private Set<Key> missing(Stream<Key> names) throws IOException {
        Map<Integer, List<Key>> homes = names.distinct().collect(groupingBy(name -> name.shard(cluster.shards())));
        Set<Key> missing = new HashSet<>();
        for (var home : homes.entrySet()) {
            missing.addAll(cluster.give(home.getKey(), new ShardOrder.Seek(ticket, home.getValue()))
                    .keys());
        }
        return missing;
    }
}

package dev.knotwork.replication.member;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.knotwork.replication.driver.MemberContext;
import dev.knotwork.replication.folder.Disk;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Timing;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides what becomes of the folder of a member that has failed. It is given up only if its bytes are proven wrong or
 * missing, and the peers can replace it. Any other fault may pass, or be put right by an operator: a full disk, too many
 * open files, a wrong owner, or data in another release's format.
 *
 * <p>A member on a full disk cannot log the entries that would free it. So it too gives up its folder, once the group's state
 * is smaller than that, and a majority have all that was committed without it. Where the holders are a bare majority, it
 * first has witnesses copy the state.
 *
 * <p>Proven damage is remembered until the folder is given up, since opening it again reads only its newest part.
 */
final class Recovery {
    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final MemberContext context;
    private volatile @Nullable IOException damage;
    private Position lastSeen = Position.FOUNDING;

    /** The best log among the peers at some time after this member last ran, which so has all that it helped to commit. */
    private @Nullable Position committedBy;

    /** When each witness last agreed to copy the state. */
    private final Map<Integer, Long> agreedAt = new HashMap<>();

    private enum Verdict {
        WAIT,
        /** The peers have all that the folder has acknowledged. */
        REPLACE,
        /** Nobody can tell what the folder has, and the group may be waiting for this member's word. */
        SET_ASIDE
    }

    Recovery(MemberContext context) {
        this.context = context;
    }

    boolean isDamaged() {
        return damage != null;
    }

    void folderReplaced() {
        damage = null;
    }

    /** Fails a member that runs on a damaged folder, once that can be replaced. */
    void review(Position last) throws IOException {
        IOException known = damage;
        if (known != null && judge(last) != Verdict.WAIT) {
            throw known;
        }
    }

    /**
     * Returns why the member must try the same folder again, or nothing if that has been put aside.
     *
     * @param last the end of its log, or null if the folder could not even be opened
     */
    Optional<String> after(Exception failure, @Nullable Position last) {
        Path dir = context.folder().path();
        if (last != null && !last.equals(lastSeen)) {
            lastSeen = last;
            committedBy = null;
        }
        if (Disk.isFull(dir.resolve("..").normalize(), failure)) {
            damage = null;
            return replaceIfOutgrown()
                    ? Optional.empty()
                    : Optional.of("stopped, and will try again: the disk is full");
        }
        IOException proof = proofOfDamage(failure);
        if (proof == null) {
            return Optional.of("stopped, keeps its data, and will try again: " + failure);
        }
        damage = proof;
        Verdict verdict = judge(last);
        if (verdict == Verdict.WAIT) {
            return Optional.of("is damaged, and too few peers with intact data are up to rebuild it. If all are up,"
                    + " starting it on an empty folder goes on from the best copy left: " + failure);
        }
        LOG.error("{} is damaged, and will be rebuilt from its peers", dir, failure);
        try {
            if (verdict == Verdict.REPLACE) {
                context.folder().putAside();
            } else {
                LOG.error(
                        "Its peers may lack some of what it held, so it is kept as {}. Remove that when you wish.",
                        context.folder().putAsideForGood());
            }
            damage = null;
            return Optional.empty();
        } catch (IOException e) {
            return Optional.of("is damaged, and cannot be put aside: " + e);
        }
    }

    private boolean replaceIfOutgrown() {
        Map<Integer, Condition> whole = new HashMap<>();
        for (int seat : context.seats().others()) {
            conditionOf(seat)
                    .filter(peer -> peer.whole() && !peer.state().equals(Position.FOUNDING))
                    .ifPresent(peer -> whole.put(seat, peer));
        }
        Collection<Condition> holders = whole.values();
        Path dir = context.folder().path();
        long fitting = Disk.bytesIn(dir) - context.settings().segmentBytes();
        long bytes = holders.stream().mapToLong(Condition::bytes).max().orElse(fitting);
        int lacking = context.seats().majority() - holders.size();
        if (lacking > 0) {
            if (bytes < fitting) {
                askWitnesses(lacking, bytes, whole.keySet());
            }
            return false;
        }
        Position needed = committedBy != null
                ? committedBy
                : Collections.max(holders.stream().map(Condition::state).toList());
        committedBy = needed;
        if (bytes >= fitting || !holders.stream().allMatch(peer -> peer.state().reaches(needed))) {
            return false;
        }
        LOG.warn("{} fills its disk with what its peers have forgotten, so it will be rebuilt from them", dir);
        try {
            context.folder().putAside();
            context.folder().discardDamaged();
            return true;
        } catch (IOException e) {
            LOG.warn("Cannot remove {}: {}", dir, e.toString());
            return false;
        }
    }

    /** One that has agreed still counts while it refuses, as it does from when it installs its copy until it has caught up. */
    private void askWitnesses(int wanted, long bytes, Set<Integer> whole) {
        long now = System.nanoTime();
        agreedAt.values().removeIf(at -> now - at > MILLISECONDS.toNanos(Timing.ASKED_MILLIS));
        List<Integer> witnesses = context.seats().others().stream()
                .filter(seat -> !context.placement().isHolder(seat) && !whole.contains(seat))
                .sorted(Comparator.comparing(seat -> !agreedAt.containsKey(seat)))
                .toList();
        int agreed = 0;
        for (int seat : witnesses) {
            if (agreed < wanted && standsIn(seat, bytes)) {
                agreedAt.put(seat, now);
            }
            agreed += agreedAt.containsKey(seat) ? 1 : 0;
        }
    }

    private boolean standsIn(int seat, long bytes) {
        try {
            return context.transport().call(seat, link -> {
                context.request(link, Op.STAND_IN);
                link.out.writeLong(bytes);
                link.awaitReply();
                return true;
            });
        } catch (IOException e) {
            return false;
        }
    }

    private List<Condition> peers() {
        return context.seats().others().stream()
                .flatMap(seat -> conditionOf(seat).stream())
                .toList();
    }

    private Verdict judge(@Nullable Position last) {
        List<Condition> peers = peers();
        Position best =
                peers.stream().map(Condition::state).max(Position::compareTo).orElse(Position.FOUNDING);
        if (best.equals(Position.FOUNDING)) {
            return Verdict.WAIT;
        } else if (peers.stream().filter(Condition::whole).count()
                >= context.seats().majority()) {
            return Verdict.REPLACE;
        } else if (peers.size() < context.seats().others().size()) {
            return Verdict.WAIT;
        } else if (last == null) {
            return Verdict.SET_ASIDE;
        }
        return best.reaches(last) ? Verdict.REPLACE : Verdict.WAIT;
    }

    private static @Nullable IOException proofOfDamage(@Nullable Throwable failure) {
        return switch (failure) {
            case null -> null;
            case DamagedDataException proof -> proof;
            default -> proofOfDamage(failure.getCause());
        };
    }

    private Optional<Condition> conditionOf(int seat) {
        try {
            return Optional.of(context.transport().call(seat, link -> {
                context.request(link, Op.CONDITION);
                return Condition.read(link);
            }));
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}

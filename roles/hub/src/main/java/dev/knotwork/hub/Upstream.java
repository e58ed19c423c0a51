package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.MemberMissed;
import dev.knotwork.protocol.NodeMessage.StandBack;
import dev.knotwork.protocol.relay.CoordinatorDialer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A hub's links to the members of one Raft group, and which of them it takes for the leader. */
final class Upstream {
    final CoordinatorDialer dialer;

    private final Loop loop;
    private final Runnable onCandidate;
    private final Map<Link, Leading> terms = new LinkedHashMap<>();

    /** Each with the time at which it opened. */
    private final Map<Link, Long> open = new LinkedHashMap<>();

    private final Set<Link> everChosen = new HashSet<>();
    private final MissedMembers missed = new MissedMembers();
    private final MissingLinks missing = new MissingLinks();
    private @Nullable Link leader;
    private @Nullable Leading lastGreeting;
    private boolean hasAllResults;
    private long lostAt;
    private long heardAt;
    private boolean unreachable;

    /** @param onCandidate sees that {@link #choose} is called, at once or soon */
    Upstream(Loop loop, Hello hello, List<Address> coordinators, Runnable onCandidate) {
        this.loop = loop;
        this.dialer = new CoordinatorDialer(loop, hello, coordinators);
        this.onCandidate = onCandidate;
        this.lostAt = loop.now();
        this.heardAt = lostAt;
    }

    @Nullable
    Link leader() {
        return leader;
    }

    /**
     * Whether the leader is sure to have every result that the one before it gave. Its greeting cannot show that the coordinators
     * have not started over on empty disks, but its process has run since before the last leader's last word.
     */
    boolean hasAllResults() {
        return hasAllResults;
    }

    /** A member that is not yet taken for the leader has retired results, which its greeting does not show. */
    void doubtNextLeader() {
        lastGreeting = null;
    }

    /** Whether this link has been a leader's, and so may still carry what was sent in an earlier term. */
    boolean hasLedBefore(Link link) {
        return everChosen.contains(link);
    }

    /** How long there has been no leader, or 0 if there is one. */
    long outage(long now) {
        return leader == null ? now - lostAt : 0;
    }

    /** How long it is since a leader was heard. */
    long silence(long now) {
        return leader == null ? now - heardAt : leader.quietNanos();
    }

    /** Whether there is no leader because the last one's machine went out of reach. */
    boolean isCutOff() {
        return leader == null && unreachable;
    }

    /** Whether the leader is far behind with what it has been sent. A silent one is about to be replaced, and holds nobody up. */
    boolean isBehind() {
        return leader != null && leader.isBackedUp() && leader.quietNanos() < FailureTimes.LATE_NANOS;
    }

    /** Sends to the leader, or drops the message if there is none. */
    void send(Message message, long patience) {
        if (leader != null) {
            leader.send(message, patience);
        }
    }

    /** Sends to every member that it reaches. */
    void sendToAll(Message message, long patience) {
        open.keySet().forEach(link -> link.send(message, patience));
    }

    /** Sends every member one of two forms of a word: the brief one if its link is backed up. */
    void sendToAll(Message whole, Message brief, long patience) {
        open.keySet().forEach(link -> link.send(link.isBackedUp() ? brief : whole, patience));
    }

    /** Says so if it has long lacked a link to some member. Only among a majority is one sure to be able to lead instead. */
    void tellOfMissedMember(boolean inUse, long now) {
        List<Address> absent = new ArrayList<>(open.size() > dialer.count() / 2 ? dialer.addresses() : List.of());
        open.keySet().forEach(link -> absent.remove(dialer.addressOf(link)));
        List<Address> longAbsent = missing.look(absent, now);
        if (!longAbsent.isEmpty()) {
            sendToAll(new MemberMissed(longAbsent, inUse), 0);
        }
    }

    /** Passes a separate hub's word on to the members that it should keep from leading. */
    void heard(MemberMissed word) {
        Set<Address> chosen = missed.heard(word, dialer.count(), loop.now());
        open.keySet().stream()
                .filter(link -> chosen.contains(dialer.addressOf(link)))
                .forEach(link -> link.send(new StandBack(), 0));
    }

    /** What the leader said of itself. There must be one. */
    Leading greeting() {
        return Objects.requireNonNull(terms.get(leader));
    }

    void leading(Link link, Leading greeting) {
        following(link);
        terms.put(link, greeting);
        onCandidate.run();
    }

    void following(Link link) {
        terms.remove(link);
        if (link == leader) {
            leader = null;
            lostAt = loop.now();
            heardAt = lostAt - link.quietNanos();
            unreachable = FailureTimes.isUnreachable(link);
            onCandidate.run();
        }
    }

    /** Has any other member that claims to lead say so afresh, before it can be chosen. */
    void closeOtherCandidates() {
        for (Link link : List.copyOf(terms.keySet())) {
            if (link != leader) {
                terms.remove(link);
                link.close();
            }
        }
    }

    void opened(Link link) {
        open.put(link, loop.now());
    }

    boolean hears(Address coordinator) {
        return open.keySet().stream()
                .anyMatch(link ->
                        coordinator.equals(dialer.addressOf(link)) && link.quietNanos() < FailureTimes.LATE_NANOS);
    }

    /** Returns whether the link had opened. */
    boolean closed(Link link) {
        dialer.closed(link);
        following(link);
        everChosen.remove(link);
        return open.remove(link) != null;
    }

    /** Takes the member with the latest term for the leader. Returns whether that is a new one. */
    boolean choose() {
        if (terms.isEmpty()) {
            return false;
        }
        Link best = Collections.max(
                        terms.entrySet(), Map.Entry.comparingByValue(Comparator.comparingLong(Leading::term)))
                .getKey();
        if (best == leader) {
            return false;
        }
        if (leader != null) {
            // It may not know that it is deposed. Closing makes it forget what this hub told it.
            terms.remove(leader);
            heardAt = loop.now() - leader.quietNanos();
            leader.close();
        }
        leader = best;
        hasAllResults = Level.inForce() >= 2
                && lastGreeting != null
                && greeting().follows(lastGreeting)
                && open.getOrDefault(best, Long.MAX_VALUE) < heardAt;
        lastGreeting = greeting();
        everChosen.add(best);
        return true;
    }
}

package dev.knotwork.protocol;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A worker's or a client's one link to a hub. It finds another hub whenever that link closes. */
public final class Uplink {
    private static final long RETRY_NANOS = 200_000_000;

    /** How long an address that could not be reached, or whose link broke, is avoided. Each try can take seconds. */
    private static final long AVOID_NANOS = 15_000_000_000L;

    /** A worker tries so many of the workers' hubs before any address, since a fault may have taken all of those. */
    private static final int HUBS_FIRST = 3;

    private final Loop loop;
    private final Hello hello;
    private final long number;
    private final Random random;
    private final List<Address> seeds;
    private final List<Address> untried = new ArrayList<>();
    private volatile List<Address> known;
    private List<Address> workersHubs = List.of();
    private final Map<Address, Long> failedAt = new HashMap<>();
    private @Nullable Link link;

    /** Where the link leads, until that hub sends this node on. */
    private @Nullable Address address;

    private boolean open;
    private long nextRound;
    private final RecentLoss loss = new RecentLoss();
    private long epoch;
    private boolean bound;
    private int level = Level.oldest();
    private long answerBytes;
    private long mostAnswerBytes;

    /** @param number a random one, which no other node has */
    public Uplink(Loop loop, Hello hello, List<Address> seeds, long number) {
        this.loop = loop;
        this.hello = hello;
        this.seeds = seeds;
        this.number = number;
        this.random = new Random(number);
        known = seeds.stream().distinct().toList();
    }

    /** Those that it was given, and those that the cluster has now. Any thread may ask. */
    public List<Address> addresses() {
        return known;
    }

    public String name() {
        return hello.name();
    }

    public long number() {
        return number;
    }

    /** The {@link Level} in force, as its hub last said. */
    public int level() {
        return level;
    }

    public boolean isOpen() {
        return open;
    }

    /** Whether the link {@linkplain Link#isBackedUp is backed up}, or the hub has no room for more large answers. */
    public boolean isBackedUp() {
        return open && link != null && (link.isBackedUp() || (level >= 2 && answerBytes >= mostAnswerBytes));
    }

    /** Sends a message, or drops it if there is no hub just now. */
    public void send(Message message, long patienceNanos) {
        if (open && link != null) {
            link.send(message, patienceNanos);
            if (message instanceof WorkMessage.Answer answer) {
                answerBytes += NodeMessage.AnswerRoom.takenBy(answer.outcome());
            }
        }
    }

    public void opened() {
        open = true;
        answerBytes = 0;
        mostAnswerBytes = NodeMessage.AnswerRoom.LEAST_BYTES;
        failedAt.remove(address);
        untried.clear();
        if (bound) {
            send(new NodeMessage.Epoch(epoch), 0);
        }
    }

    /** This process may come to know names of content from now on, so no hub may take it once it has missed a census. */
    public void bindToEpoch() {
        bound = true;
    }

    public void closed() {
        if (open && link != null && FailureTimes.isQuiet(link)) {
            loss.note(loop.now());
        }
        open = false;
        link = null;
        if (address != null) {
            failedAt.put(address, loop.now());
        }
    }

    /** Acts on a message about the link itself, and ignores any other. */
    public void received(Link from, NodeMessage message) {
        switch (message) {
            // The next greeting is refused, with the reason.
            case NodeMessage.Directory directory when directory.level() > Level.newest() -> from.close();
            case NodeMessage.Directory directory -> {
                known = Stream.of(seeds, directory.coordinators(), directory.hubs())
                        .flatMap(List::stream)
                        .distinct()
                        .toList();
                workersHubs = hello.role() == Hello.Role.WORKER ? directory.hubs() : List.of();
                level = Math.max(Level.oldest(), directory.level());
                from.speak(level);
            }
            case NodeMessage.Move move -> move(from, move.hub());
            case NodeMessage.Elsewhere others -> {
                List<Address> hubs =
                        others.hubs().stream().filter(hub -> !isAvoided(hub)).toList();
                if (!hubs.isEmpty()) {
                    move(from, hubs.get(random.nextInt(hubs.size())));
                }
            }
            case NodeMessage.Epoch hubs when !bound -> epoch = hubs.number();
            case NodeMessage.Census census when census.round() == NodeMessage.Census.LAST -> epoch = census.epoch();
            case NodeMessage.Alarm _ -> loss.note(loop.now());
            case NodeMessage.AnswerRoom room -> mostAnswerBytes = room.bytes();
            case NodeMessage.Pace pace -> from.pace(pace.nanos());
            default -> {}
        }
    }

    private void move(Link from, Address hub) {
        // A hub keeps a worker that comes straight back, whereas another would send it on again.
        if (address != null) {
            untried.add(address);
        }
        if (!isAvoided(hub)) {
            untried.add(hub);
        }
        address = null;
        from.close();
    }

    /** Leaves this hub, if some other has not failed lately. Returns whether it has left. */
    public boolean tryAnother() {
        if (link == null || known.stream().allMatch(hub -> hub.equals(address) || isAvoided(hub))) {
            return false;
        }
        link.close();
        return true;
    }

    /** Connects if there is no link, or gives up a quiet one. Returns when to call it again. */
    public long tick(long now) {
        if (link != null) {
            if (open && FailureTimes.isQuiet(link) && known.size() > 1) {
                leaveQuiet(link, now);
            }
            return open ? Long.MAX_VALUE : skipIfSilent(link, now);
        }
        if (untried.isEmpty()) {
            if (now < nextRound) {
                return nextRound;
            }
            nextRound = now + RETRY_NANOS;
            untried.addAll(known);
            Collections.shuffle(untried, random);
            // Any other hub would have the worker repeat all its calls, and then send it on to one of those.
            List<Address> first = untried.reversed().stream()
                    .filter(hub -> workersHubs.contains(hub) && !isAvoided(hub))
                    .limit(HUBS_FIRST)
                    .toList();
            untried.sort(Comparator.comparing((Address it) -> !isAvoided(it)).thenComparing(first::contains));
        }
        address = untried.removeLast();
        link = loop.connect(address, hello);
        return skipIfSilent(link, now);
    }

    /**
     * The fault that took one hub has often taken others, and to wait for each in turn would add up to many seconds. An
     * address that is skipped counts as failed, so it gets its full time in the next round, in case it is merely far or busy.
     * Returns when to call it again.
     */
    private long skipIfSilent(Link dial, long now) {
        if (address == null || untried.isEmpty() || isAvoided(address) || !loss.isRecent(now)) {
            return Long.MAX_VALUE;
        }
        if (dial.unreachableNanos() >= FailureTimes.QUICK_CONNECT_NANOS
                || dial.quietNanos() >= FailureTimes.LATE_NANOS) {
            dial.close();
        }
        return now + FailureTimes.CHECK_NANOS / 2;
    }

    /** A client loses nothing by leaving a hub that has only paused, but a worker that is slow to move loses its claims. */
    private void leaveQuiet(Link quiet, long now) {
        if (hello.role() == Hello.Role.CLIENT) {
            quiet.close();
        } else if (loss.isRecent(now)) {
            quiet.send(new NodeMessage.Leaving(), 0);
            quiet.close();
        }
    }

    private boolean isAvoided(Address hub) {
        failedAt.values().removeIf(time -> loop.now() - time > AVOID_NANOS);
        return failedAt.containsKey(hub);
    }
}

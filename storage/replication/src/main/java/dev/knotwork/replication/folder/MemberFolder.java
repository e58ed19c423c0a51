package dev.knotwork.replication.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's files: the replica's {@code state}, Ratis's {@code log}, and a {@code member} file that says what they
 * are. A new folder is always built as {@code NAME.incoming} and renamed into place.
 */
public final class MemberFolder {
    /** The checkpoint that every group starts from. It holds nothing. */
    public static final TermIndex FOUNDING = TermIndex.valueOf(1, 0);

    /** Stands for the cluster of a blank member that has not met its peers yet. */
    public static final long NO_CLUSTER = 0;

    private static final Logger LOG = LoggerFactory.getLogger(MemberFolder.class);
    private static final String MEMBER = "member";
    private static final String STATE = "state";

    /**
     * An empty file whose change time is recorded. The kernel sets that time and no copying tool can, so a folder that
     * was restored from a copy gives itself away.
     */
    private static final String ANCHOR = "anchor";

    private final Path dir;
    private final RaftGroupId group;
    private final Path incoming;
    private final Path outgoing;
    private final Path damaged;
    private volatile Facts facts = Facts.BLANK;

    private record Facts(long cluster, Standing standing, TermIndex checkpoint) {
        static final Facts BLANK = new Facts(NO_CLUSTER, Standing.BLANK, FOUNDING);
    }

    public MemberFolder(Path dir) {
        this.dir = dir;
        group = RaftGroupId.valueOf(
                UUID.nameUUIDFromBytes(dir.getFileName().toString().getBytes(UTF_8)));
        incoming = dir.resolveSibling(dir.getFileName() + ".incoming");
        outgoing = dir.resolveSibling(dir.getFileName() + ".outgoing");
        damaged = dir.resolveSibling(dir.getFileName() + ".damaged");
    }

    /** Reads the folder, making a blank one if there is none, and readies its log for Ratis. */
    public void load() throws IOException {
        if (!Files.exists(dir) && Files.exists(outgoing) && Files.exists(incoming)) {
            Disk.rename(incoming, dir);
        }
        if (!Files.exists(dir)) {
            discardIncoming();
            finishIncoming(Facts.BLANK, RaftStorageMetadata.valueOf(FOUNDING.getTerm(), null));
            Disk.rename(incoming, dir);
        }
        Properties fields = Disk.readFields(dir.resolve(MEMBER));
        facts = new Facts(
                number(fields, "cluster"),
                Standing.valueOf(fields.getProperty("standing")),
                TermIndex.valueOf(number(fields, "term"), number(fields, "index")));
        if (!anchorTime(dir).equals(fields.getProperty(ANCHOR))) {
            doubt("is a copy");
        }
        LogFiles.Tail tail = log().findTail();
        if (tail.corrupt()) {
            doubt("has a corrupt record in " + tail.file());
            Files.copy(tail.file(), Files.createDirectories(damaged).resolve("log-" + System.currentTimeMillis()));
        }
        tail.cut();
        if (log().hasLostVote()) {
            doubt("lost its term and vote to a full disk");
            log().resetVote(FOUNDING.getTerm());
        }
    }

    /** Whether this is the folder of a member that has met its cluster, and so may hold data. In doubt, it is. */
    static boolean hasJoined(Path dir) {
        Path file = dir.resolve(MEMBER);
        try {
            return Files.isRegularFile(file) && number(Disk.readFields(file), "cluster") != NO_CLUSTER;
        } catch (IOException e) {
            return true;
        }
    }

    public Path path() {
        return dir;
    }

    public RaftGroupId group() {
        return group;
    }

    public Path state() {
        return dir.resolve(STATE);
    }

    public LogFiles log() {
        return new LogFiles(dir, group);
    }

    public long cluster() {
        return facts.cluster;
    }

    public Standing standing() {
        return facts.standing;
    }

    public TermIndex checkpoint() {
        return facts.checkpoint;
    }

    public synchronized void join(long cluster) throws IOException {
        save(new Facts(cluster, facts.standing, facts.checkpoint));
    }

    public synchronized void checkpointed(TermIndex at) throws IOException {
        save(new Facts(facts.cluster, facts.standing, at));
    }

    /** The member has caught up, so its folder can be believed again and what was put aside can go. */
    public void caughtUp() throws IOException {
        synchronized (this) {
            save(new Facts(facts.cluster, Standing.INTACT, facts.checkpoint));
        }
        Disk.deleteTree(damaged);
    }

    /** Writes and syncs as much as a vote does. */
    public void probe() throws IOException {
        Path file = dir.resolve("probe");
        Disk.writeFields(file, Map.of());
        Files.delete(file);
    }

    /** Moves the folder out of the way, so that the next {@link #load} makes a blank one. */
    public void putAside() throws IOException {
        if (Files.exists(dir)) {
            Disk.deleteTree(damaged);
            Disk.rename(dir, damaged);
        }
    }

    /** Where a peer's checkpoint is gathered. */
    public Path incomingState() {
        return incoming.resolve(STATE);
    }

    public void discardIncoming() throws IOException {
        Disk.deleteTree(incoming);
    }

    /** Removes what {@link #install} replaced. That can take a while, so it waits until the member runs again. */
    public void discardOutgoing() throws IOException {
        Disk.deleteTree(outgoing);
    }

    /** Replaces the state with the gathered checkpoint and drops the log. The term and the vote stay. */
    public void install(TermIndex checkpoint) throws IOException {
        finishIncoming(new Facts(facts.cluster, facts.standing, checkpoint), log().readVote());
        Disk.rename(dir, outgoing);
        Disk.rename(incoming, dir);
    }

    private void finishIncoming(Facts next, RaftStorageMetadata vote) throws IOException {
        Files.createDirectories(incomingState());
        new LogFiles(incoming, group).create(vote);
        write(incoming, next);
        Disk.syncTree(incoming);
    }

    private void doubt(String why) throws IOException {
        if (facts.standing == Standing.INTACT) {
            LOG.warn("{} {}, so it may lack acknowledged entries. It will catch up from its peers.", dir, why);
            save(new Facts(facts.cluster, Standing.DOUBTFUL, facts.checkpoint));
        }
    }

    private void save(Facts next) throws IOException {
        if (!next.equals(facts)) {
            write(dir, next);
            facts = next;
        }
    }

    private static void write(Path dir, Facts facts) throws IOException {
        if (!Files.exists(dir.resolve(ANCHOR))) {
            Files.createFile(dir.resolve(ANCHOR));
        }
        Disk.sync(dir.resolve(ANCHOR));
        Disk.writeFields(
                dir.resolve(MEMBER),
                Map.ofEntries(
                        Map.entry("cluster", facts.cluster),
                        Map.entry("standing", facts.standing),
                        Map.entry("term", facts.checkpoint.getTerm()),
                        Map.entry("index", facts.checkpoint.getIndex()),
                        Map.entry(ANCHOR, anchorTime(dir))));
    }

    private static String anchorTime(Path dir) throws IOException {
        Path anchor = dir.resolve(ANCHOR);
        return Files.exists(anchor) ? Files.getAttribute(anchor, "unix:ctime").toString() : "";
    }

    private static long number(Properties fields, String name) {
        return Long.parseLong(fields.getProperty(name));
    }
}

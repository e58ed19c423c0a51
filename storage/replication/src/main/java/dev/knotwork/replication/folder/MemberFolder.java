package dev.knotwork.replication.folder;

import static dev.knotwork.replication.raft.HardState.NO_CLUSTER;

import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Standing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's files: the replica's {@code state}, the log's {@code entries}, and a {@code member} file with Raft's
 * hard state and the last checkpoint. A new folder is always built as {@code NAME.incoming} and renamed into place.
 * A witness's {@code state} is empty.
 */
public final class MemberFolder {
    private static final Logger LOG = LoggerFactory.getLogger(MemberFolder.class);
    private static final String MEMBER = "member";
    private static final String STATE = "state";
    private static final String ENTRIES = "entries";
    private static final String FORMAT = "format";

    /**
     * An empty file whose change time is recorded. The kernel sets that time and no copying tool can, so a folder that
     * was restored from a copy gives itself away.
     */
    private static final String ANCHOR = "anchor";

    private final Path dir;
    private final int members;
    private final boolean holder;
    private final Path incoming;
    private final Path outgoing;
    private final Path damaged;
    private volatile Facts facts;
    private @Nullable LogFiles lastLog;

    private record Facts(HardState state, Position checkpoint, boolean witness) {}

    /** A folder that is ready for Raft. The caller closes the log. */
    public record Loaded(Raft.Stored stored, LogFiles log) {}

    /** @param holder whether a blank folder is to keep the state, and not to be that of a witness */
    public MemberFolder(Path dir, int members, boolean holder) {
        this.holder = holder;
        this.dir = dir;
        this.members = members;
        facts = blank();
        incoming = dir.resolveSibling(dir.getFileName() + ".incoming");
        outgoing = dir.resolveSibling(dir.getFileName() + ".outgoing");
        damaged = dir.resolveSibling(dir.getFileName() + ".damaged");
    }

    /** Reads the folder, making a blank one if there is none. */
    public Loaded load(long segmentBytes, LogFiles.Sync sync) throws IOException {
        if (!Disk.exists(dir) && Disk.exists(outgoing) && Disk.exists(incoming)) {
            Disk.rename(incoming, dir);
        }
        if (!Disk.exists(dir)) {
            discardIncoming();
            LogFiles.create(incoming.resolve(ENTRIES), Position.FOUNDING.index() + 1);
            finishIncoming(blank());
            Disk.rename(incoming, dir);
        }
        Properties fields = Disk.readFields(dir.resolve(MEMBER));
        if (!fields.containsKey(FORMAT)) {
            fields = migrate(fields);
        }
        DataFolder.requireFormat(fields.getProperty(FORMAT), dir);
        facts = parse(fields);
        Disk.deleteTree(RatisLog.root(dir));
        if (!anchorTime(dir).equals(fields.getProperty(ANCHOR))) {
            doubt("is a copy");
        }
        if (lastLog != null && lastLog.hasFailedSync()) {
            doubt("failed to sync its log");
        }
        LogScan scan = LogScan.of(dir.resolve(ENTRIES), checkpoint());
        Path cut = scan.cut();
        if (cut != null) {
            doubt("has a corrupt record in " + cut);
            Files.copy(cut, Files.createDirectories(damaged).resolve("log-" + System.currentTimeMillis()));
        }
        LogFiles log = new LogFiles(dir.resolve(ENTRIES), scan, checkpoint(), segmentBytes, sync);
        lastLog = log;
        return new Loaded(new Raft.Stored(facts.state, checkpoint(), scan.entries(), isWitness()), log);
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

    public Path state() {
        return dir.resolve(STATE);
    }

    public long cluster() {
        return facts.state.cluster();
    }

    public Position checkpoint() {
        return facts.checkpoint;
    }

    public boolean isWitness() {
        return facts.witness;
    }

    public synchronized void save(HardState state) throws IOException {
        save(new Facts(state, facts.checkpoint, facts.witness));
    }

    public synchronized void checkpointed(Position at) throws IOException {
        save(new Facts(facts.state, at, facts.witness));
    }

    /** Writes and syncs as much as a vote does. */
    public void probe() throws IOException {
        Path file = dir.resolve("probe");
        Disk.writeFields(file, Map.of());
        Files.delete(file);
    }

    /** Moves the folder out of the way, so that the next {@link #load} makes a blank one. */
    public void putAside() throws IOException {
        if (Disk.exists(dir)) {
            discardDamaged();
            Disk.rename(dir, damaged);
        }
    }

    public void discardDamaged() throws IOException {
        Disk.deleteTree(damaged);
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

    /**
     * Replaces the state with the gathered checkpoint, or with none for a witness. The hard state stays. Nothing changes
     * if the log is to be kept, and no longer reaches back to the checkpoint.
     */
    public void install(Position checkpoint, boolean witness, boolean keepLog) throws IOException {
        if (!keepLog) {
            LogFiles.create(incoming.resolve(ENTRIES), checkpoint.index() + 1);
        } else if (!LogFiles.link(dir.resolve(ENTRIES), checkpoint.index(), incoming.resolve(ENTRIES))) {
            return;
        }
        finishIncoming(new Facts(facts.state, checkpoint, witness));
        Disk.rename(dir, outgoing);
        Disk.rename(incoming, dir);
    }

    private Facts blank() {
        return new Facts(HardState.blank(members), Position.FOUNDING, !holder);
    }

    /** Brings a folder of format 1 up to date. Until the last step it is still whole in that format. */
    private Properties migrate(Properties old) throws IOException {
        RatisLog ratis = new RatisLog(dir);
        Position checkpoint = position(old, "term", "index");
        Path entries = dir.resolve(ENTRIES);
        Disk.deleteTree(entries);
        long term = ratis.term();
        boolean sound = ratis.convertTo(Files.createDirectories(entries), checkpoint);
        // A log that cannot be read keeps its original.
        LogScan.of(entries, checkpoint);
        Disk.syncTree(entries);
        Disk.sync(dir);
        HardState state = new HardState(
                number(old, "cluster"),
                Standing.valueOf(old.getProperty("standing")),
                Math.max(term, checkpoint.term()),
                Raft.NOBODY,
                Position.FOUNDING,
                HardState.blank(members).incarnations());
        boolean believed = sound && term > 0 && anchorTime(dir).equals(old.getProperty(ANCHOR));
        write(dir, new Facts(believed ? state : state.inDoubt(), checkpoint, false));
        LOG.info("{} is now in format {}", dir, DataFolder.FORMAT);
        return Disk.readFields(dir.resolve(MEMBER));
    }

    private void finishIncoming(Facts next) throws IOException {
        Files.createDirectories(incomingState());
        write(incoming, next);
        Disk.syncTree(incoming);
    }

    private void doubt(String why) throws IOException {
        if (facts.state.standing() == Standing.INTACT) {
            LOG.warn("{} {}, so it may lack acknowledged entries. It will catch up from its peers.", dir, why);
            save(facts.state.inDoubt());
        }
    }

    private void save(Facts next) throws IOException {
        if (!next.equals(facts)) {
            write(dir, next);
            facts = next;
        }
    }

    private static void write(Path dir, Facts facts) throws IOException {
        Path anchor = dir.resolve(ANCHOR);
        if (!Disk.exists(anchor)) {
            Disk.sync(Files.createFile(anchor));
        }
        HardState state = facts.state;
        Disk.writeFields(
                dir.resolve(MEMBER),
                Map.ofEntries(
                        Map.entry(FORMAT, DataFolder.FORMAT),
                        Map.entry("cluster", state.cluster()),
                        Map.entry("standing", state.standing()),
                        Map.entry("term", state.term()),
                        Map.entry("vote", state.vote()),
                        Map.entry("floorTerm", state.floor().term()),
                        Map.entry("floorIndex", state.floor().index()),
                        Map.entry(
                                "incarnations",
                                state.incarnations().stream()
                                        .map(String::valueOf)
                                        .collect(Collectors.joining(","))),
                        Map.entry("checkpointTerm", facts.checkpoint.term()),
                        Map.entry("checkpointIndex", facts.checkpoint.index()),
                        Map.entry("witness", facts.witness),
                        Map.entry(ANCHOR, anchorTime(dir))));
    }

    private static Facts parse(Properties fields) {
        HardState state = new HardState(
                number(fields, "cluster"),
                Standing.valueOf(fields.getProperty("standing")),
                number(fields, "term"),
                (int) number(fields, "vote"),
                position(fields, "floorTerm", "floorIndex"),
                Arrays.stream(fields.getProperty("incarnations").split(","))
                        .map(Long::valueOf)
                        .toList());
        return new Facts(
                state,
                position(fields, "checkpointTerm", "checkpointIndex"),
                Boolean.parseBoolean(fields.getProperty("witness")));
    }

    private static String anchorTime(Path dir) throws IOException {
        Path anchor = dir.resolve(ANCHOR);
        return Disk.exists(anchor) ? Files.getAttribute(anchor, "unix:ctime").toString() : "";
    }

    private static Position position(Properties fields, String term, String index) {
        return new Position(number(fields, term), number(fields, index));
    }

    private static long number(Properties fields, String name) {
        return Long.parseLong(fields.getProperty(name));
    }
}

package dev.knotwork.replication.folder;

import static dev.knotwork.replication.raft.HardState.NO_CLUSTER;

import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Standing;
import dev.knotwork.values.DamagedDataException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member's files: the replica's {@code state}, the log's {@code entries}, and a {@code member} file with Raft's
 * hard state and the last checkpoint. The file {@code synced} is a {@link Mark} of the log's end. A new folder is always built as {@code NAME.incoming} and renamed into place.
 * A witness's {@code state} is empty.
 */
public final class MemberFolder {
    private static final Logger LOG = LoggerFactory.getLogger(MemberFolder.class);
    private static final String MEMBER = "member";
    private static final String STATE = "state";
    private static final String ENTRIES = "entries";
    private static final String SYNCED = "synced";
    private static final String FORMAT = "format";
    private static final String WRITES = "writes";

    private final Path dir;
    private final HardState blankState;
    private final boolean holder;
    private final Path incoming;
    private final Path outgoing;
    private final Path damaged;
    private final @Nullable OutsideMark outside;
    private final AtomicLong writes = new AtomicLong();
    private volatile Mark synced = new Mark(0, 0);
    private volatile Facts facts;
    private @Nullable LogFiles lastLog;

    private record Facts(HardState state, Position checkpoint, boolean witness) {}

    /** A folder that is ready for Raft. The caller closes the log. */
    public record Loaded(Raft.Stored stored, LogFiles log) {}

    /**
     * @param holder whether a blank folder is to keep the state, and not to be that of a witness
     * @param outside null for a lone member, which has nobody to catch up from
     */
    public MemberFolder(Path dir, int members, boolean holder, @Nullable OutsideMark outside) {
        this(dir, HardState.blank(members), holder, outside);
    }

    /** @param blankState that of a new folder */
    public MemberFolder(Path dir, HardState blankState, boolean holder, @Nullable OutsideMark outside) {
        this.outside = outside;
        this.holder = holder;
        this.dir = dir;
        this.blankState = blankState;
        facts = blank();
        incoming = dir.resolveSibling(dir.getFileName() + ".incoming");
        outgoing = dir.resolveSibling(dir.getFileName() + ".outgoing");
        damaged = dir.resolveSibling(dir.getFileName() + ".damaged");
    }

    /** Reads the folder, making a blank one if there is none. */
    public Loaded load(long segmentBytes, LogFiles.Sync sync) throws IOException {
        if (!Disk.exists(dir) && Disk.exists(outgoing)) {
            // An install stopped between its renames, and its new folder may have been discarded since.
            Disk.rename(outgoing, dir);
        }
        if (!Disk.exists(dir)) {
            create(Position.FOUNDING);
        }
        Properties fields = Disk.readFields(dir.resolve(MEMBER));
        if (!fields.containsKey(FORMAT)) {
            fields = migrate(fields);
        }
        boolean marked = !DataFolder.UNMARKED_FORMAT.equals(fields.getProperty(FORMAT));
        if (marked) {
            DataFolder.requireFormat(fields.getProperty(FORMAT), dir);
        }
        facts = parse(fields);
        Disk.createPrivate(dir);
        Disk.deleteTree(RatisLog.root(dir));
        if (lastLog == null) {
            Disk.deleteTree(offers(state()));
            discardIncoming();
        }
        Optional<Mark> mark = Mark.read(dir.resolve(SYNCED));
        Optional<Mark> latest = Optional.ofNullable(outside).flatMap(OutsideMark::read);
        checkAge(fields, mark, latest, marked);
        if (lastLog != null && lastLog.hasFailedSync()) {
            doubt("failed to sync its log");
        }
        LogScan scan = LogScan.of(dir.resolve(ENTRIES), checkpoint());
        checkEnd(scan, mark.map(own -> latest.map(own::raisedTo).orElse(own)), marked);
        LogFiles log = new LogFiles(
                dir.resolve(ENTRIES),
                scan,
                checkpoint(),
                segmentBytes,
                sync,
                (index, cut) -> markSynced(index, cut, sync));
        try {
            renewMarks(scan.lastIndex(checkpoint()));
        } catch (IOException e) {
            log.close();
            throw e;
        }
        lastLog = log;
        return new Loaded(new Raft.Stored(facts.state, checkpoint(), scan.entries(), isWitness()), log);
    }

    /** Makes the folder, with an empty state and a log that begins after this place. */
    void create(Position start) throws IOException {
        discardIncoming();
        LogFiles.create(incoming.resolve(ENTRIES), start.index() + 1);
        finishIncoming(new Facts(blankState, start, !holder), start.index());
        Disk.rename(incoming, dir);
    }

    /** Doubts a folder that is not the latest that this member wrote, or cannot be shown to be. */
    private void checkAge(Properties fields, Optional<Mark> mark, Optional<Mark> latest, boolean marked)
            throws IOException {
        long own = Math.max(
                Long.parseLong(fields.getProperty(WRITES, "0")),
                mark.map(Mark::writes).orElse(0L));
        writes.set(Math.max(own, latest.map(Mark::writes).orElse(0L)));
        if (!Anchor.holds(dir, fields)) {
            doubt("is a copy");
        } else if (own < writes.get()) {
            doubt("is older than it has been");
        } else if (outside != null && marked && latest.isEmpty()) {
            doubt("has no mark in " + outside.folder() + " to show that it is not an old image");
        }
    }

    /** Whatever lies past the mark was never acknowledged, so it may be in any state. */
    private void checkEnd(LogScan scan, Optional<Mark> mark, boolean marked) throws IOException {
        Path cut = scan.cut();
        long last = scan.lastIndex(checkpoint());
        if (mark.isPresent() && last < mark.get().index()) {
            doubt("had synced its log to entry " + mark.get().index() + ", and has it only to " + last);
        } else if (mark.isEmpty() && marked) {
            doubt("has lost its record of how far its log goes");
        } else if (mark.isEmpty() && cut != null) {
            doubt("has a corrupt record in " + cut);
        }
        if (cut != null) {
            Files.copy(cut, Disk.createPrivate(damaged).resolve("log-" + System.currentTimeMillis()));
        }
    }

    /** Any doubt is on the disk by now. The member file comes last, since its format says that there are marks. */
    private void renewMarks(long index) throws IOException {
        Mark mark = new Mark(writes.incrementAndGet(), index);
        synced = mark;
        mark.create(dir.resolve(SYNCED));
        if (outside != null) {
            outside.begin(mark);
        }
        if (lastLog == null) {
            write(dir, facts, DataFolder.FORMAT, Anchor.ANY);
            Anchor.replace(dir);
        }
        write(dir, facts, DataFolder.FORMAT);
    }

    /**
     * One synced mark is enough for a log that has grown, since a start holds the log to both, and is in doubt without
     * either. A cut is counted, in the folder first. See {@code journal/two-syncs.md}.
     */
    private void markSynced(long index, boolean cut, LogFiles.Sync sync) throws IOException {
        Mark mark = new Mark(cut ? writes.incrementAndGet() : synced.writes(), index);
        if (cut) {
            mark.overwrite(dir.resolve(SYNCED), sync);
        }
        boolean keptOutside = outside != null && outside.record(mark, sync);
        if (!cut) {
            mark.overwrite(dir.resolve(SYNCED), keptOutside ? _ -> {} : sync);
        }
        synced = mark;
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

    /** The same, under a name that nothing removes. */
    public Path putAsideForGood() throws IOException {
        return keep(dir);
    }

    /** Gives such a name to what {@link #install} replaced. */
    public Path keepOutgoing() throws IOException {
        return keep(outgoing);
    }

    private Path keep(Path folder) throws IOException {
        Path kept = dir.resolveSibling(dir.getFileName() + ".kept-" + System.currentTimeMillis());
        Disk.rename(folder, kept);
        return kept;
    }

    /** Writes the member file again if it has been damaged since it was read. */
    public synchronized void repairMemberFile() throws IOException {
        try {
            Disk.readFields(dir.resolve(MEMBER));
        } catch (DamagedDataException e) {
            LOG.warn("{}, so it is written again", e.getMessage());
            write(dir, facts, DataFolder.FORMAT);
        }
    }

    /** Where the files of checkpoints that are on their way to peers have second names, beside a replica's folder. */
    public static Path offers(Path state) {
        return state.resolveSibling("offers");
    }

    public void discardDamaged() throws IOException {
        Disk.deleteTree(damaged);
    }

    /** Where a peer's checkpoint is gathered. */
    public Path createIncomingState() throws IOException {
        return Files.createDirectories(Disk.createPrivate(incoming).resolve(STATE));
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
        finishIncoming(new Facts(facts.state, checkpoint, witness), keepLog ? synced.index() : checkpoint.index());
        Disk.rename(dir, outgoing);
        Disk.rename(incoming, dir);
    }

    private Facts blank() {
        return new Facts(blankState, Position.FOUNDING, !holder);
    }

    /** Brings a folder of format 1 to format 2. Until the last step it is still whole in that format. */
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
                blankState.incarnations());
        boolean believed = sound && term > 0 && Anchor.holds(dir, old);
        write(dir, new Facts(believed ? state : state.inDoubt(), checkpoint, false), DataFolder.UNMARKED_FORMAT);
        LOG.info("The log of {} is converted", dir);
        return Disk.readFields(dir.resolve(MEMBER));
    }

    private void finishIncoming(Facts next, long lastIndex) throws IOException {
        createIncomingState();
        new Mark(write(incoming, next, DataFolder.FORMAT), lastIndex).create(incoming.resolve(SYNCED));
        Disk.syncTree(incoming);
    }

    private void doubt(String why) throws IOException {
        if (facts.state.standing().isTrusted()) {
            LOG.warn("{} {}, so it may lack acknowledged entries. It will catch up from its peers.", dir, why);
            save(facts.state.inDoubt());
        }
    }

    private void save(Facts next) throws IOException {
        if (!next.equals(facts)) {
            long number = write(dir, next, DataFolder.FORMAT);
            if (outside != null) {
                outside.count(number);
            }
            facts = next;
        }
    }

    private long write(Path dir, Facts facts, String format) throws IOException {
        return write(dir, facts, format, Anchor.in(dir));
    }

    /** Returns the number of this write. */
    private long write(Path dir, Facts facts, String format, Anchor anchor) throws IOException {
        long number = writes.incrementAndGet();
        HardState state = facts.state;
        Disk.writeFields(
                dir.resolve(MEMBER),
                Map.ofEntries(
                        Map.entry(FORMAT, format),
                        Map.entry(WRITES, number),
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
                        anchor.changeField(),
                        anchor.birthField()));
        return number;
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

    private static Position position(Properties fields, String term, String index) {
        return new Position(number(fields, term), number(fields, index));
    }

    private static long number(Properties fields, String name) {
        return Long.parseLong(fields.getProperty(name));
    }
}

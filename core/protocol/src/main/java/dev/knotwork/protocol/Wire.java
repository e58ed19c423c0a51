package dev.knotwork.protocol;

import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.TrunkMessage.LaneFrame;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Answers;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Messages as bytes. The frequent ones are coded by hand, each under a tag of one byte. Any other goes through its
 * {@link MessageLayout}, after a number that says which message it is and at which {@link Level} it was written. A form that is coded
 * by hand changes by taking a new tag. Bad bytes give a {@link WireException}.
 */
public final class Wire {
    /** That of the greeting, by which releases find a level in common. Raising it ends that, and so needs a full stop. */
    private static final byte VERSION = 5;

    private static final long MAGIC = 0x4b6e6f74776f726bL; // "Knotwork"

    private static final int RECORD = 0;
    static final int CLAIM = 1;
    private static final int WATCH = 2;
    private static final int HOLD = 3;
    static final int COMMIT = 4;
    private static final int RELEASE = 5;
    private static final int FAIL = 6;
    static final int SAVED = 7;
    static final int GRANTED = 8;
    private static final int WAIT = 9;
    private static final int FAILED = 10;
    private static final int ANSWER = 11;
    private static final int TASKS = 12;
    static final int WON = 13;
    private static final int ANSWERS = 14;
    private static final int LANE_FRAME = 15;

    /** Comes before the tag of a hurried message. See {@link FrameDraft}. */
    static final int HURRIED = 16;

    private static final int SECTION = 17;
    private static final int VERDICT = 18;

    /** A record's level, less one, is above this many bits of its tag. */
    private static final int LEVEL_SHIFT = 31;

    private static final List<MessageLayout> LAYOUTS = IntStream.rangeClosed(Level.oldest(), Level.newest())
            .mapToObj(MessageLayout::new)
            .toList();

    private Wire() {}

    /** One message for another process of this build, between a version and a checksum. */
    public static byte[] encode(Message message) {
        WireWriter out = new WireWriter(0);
        out.tag(VERSION);
        out.speak(Level.newest());
        write(message, out);
        return ByteBuffer.allocate(out.size() + Integer.BYTES)
                .put(out.array(), 0, out.size())
                .putInt(checksum(out.array(), out.size()))
                .array();
    }

    /** Reads what {@link #encode} wrote. */
    public static Message decode(byte[] bytes) {
        int end = bytes.length - Integer.BYTES;
        if (end < 1 || ByteBuffer.wrap(bytes).getInt(end) != checksum(bytes, end)) {
            throw new WireException("a message fails its checksum");
        }
        if (bytes[0] != VERSION) {
            throw new WireException("a message has format " + bytes[0] + ", and this build reads " + VERSION);
        }
        WireReader in = new WireReader(bytes, 1, end);
        Message message = read(in);
        in.expectEnd();
        return message;
    }

    /** Appends a message. */
    public static void write(Message message, WireWriter out) {
        switch (message) {
            case Won won -> writeWon(won.key().high(), won.key().low(), won.checksum(), out);
            case Saved saved -> keyAndBytes(SAVED, saved.key(), saved.value(), out);
            case Claim claim -> out.tagAndKey(CLAIM, claim.key());
            case Commit commit -> keyAndBytes(COMMIT, commit.key(), commit.value(), out);
            case Granted granted ->
                writeGranted(granted.key().high(), granted.key().low(), granted.crashes(), out);
            case Wait wait -> out.tagAndKey(WAIT, wait.key());
            default -> writeRarer(message, out);
        }
    }

    public static void writeGranted(long high, long low, CrashCount crashes, WireWriter out) {
        out.tagAndKey(GRANTED, high, low);
        out.number(crashes.ordinal());
    }

    public static void writeWon(long high, long low, int checksum, WireWriter out) {
        out.tagAndKey(WON, high, low);
        out.fixedInteger(checksum);
    }

    /** Apart from {@link #write}, to keep that small enough to inline. */
    private static void writeRarer(Message message, WireWriter out) {
        switch (message) {
            case Section section -> {
                out.tag(SECTION);
                out.number(section.address());
                out.number(section.claims());
                out.bytes(section.body());
            }
            case Verdict verdict -> {
                out.tag(VERDICT);
                out.number(verdict.worker());
                out.number(verdict.shard());
                out.flag(verdict.wins());
                out.fixedInteger(verdict.first());
                out.number(verdict.count());
                out.fixedInteger(verdict.checksum());
            }
            case Answer answer -> {
                out.tag(ANSWER);
                out.fixed(answer.run());
                out.number(answer.ticket().job());
                out.number(answer.ticket().index());
                out.bytes(answer.outcome());
            }
            case Answers block -> {
                out.tag(ANSWERS);
                AnswerBlock.write(block, out);
            }
            case LaneFrame frame -> {
                out.tag(LANE_FRAME);
                out.number(frame.lane());
                out.number(frame.patience());
                out.bytes(frame.messages());
            }
            case Watch watch -> out.tagAndKey(WATCH, watch.key());
            case Hold hold -> out.tagAndKey(HOLD, hold.key());
            case Release release -> {
                out.tagAndKey(RELEASE, release.key());
                out.number(release.crashes().ordinal());
            }
            case Fail fail -> keyAndBytes(FAIL, fail.key(), fail.failure(), out);
            case Failed failed -> keyAndBytes(FAILED, failed.key(), failed.failure(), out);
            case Tasks tasks -> {
                out.tag(TASKS);
                out.fixed(tasks.run());
                TaskCodec.write(tasks.tasks(), out);
            }
            default -> {
                int level = out.level();
                MessageLayout layout = layout(level);
                int tag = layout.tagOf(message);
                out.tag(RECORD);
                out.number((level - 1L) << LEVEL_SHIFT | tag);
                layout.codec(tag).writer().accept(out, message);
            }
        }
    }

    /** Reads the next message. It shares no memory with the reader's array. */
    public static Message read(WireReader in) {
        int tag = in.tag();
        return read(tag == HURRIED ? in.tag() : tag, in);
    }

    static Message read(int tag, WireReader in) {
        return switch (tag) {
            case CLAIM -> new Claim(in.key());
            case WATCH -> new Watch(in.key());
            case HOLD -> new Hold(in.key());
            case COMMIT -> new Commit(in.key(), in.bytes());
            case RELEASE -> new Release(in.key(), CrashCount.read(in));
            case FAIL -> new Fail(in.key(), in.bytes());
            case SAVED -> new Saved(in.key(), in.bytes());
            case GRANTED -> new Granted(in.key(), CrashCount.read(in));
            case WON -> new Won(in.key(), in.fixedInteger());
            case WAIT -> new Wait(in.key());
            case FAILED -> new Failed(in.key(), in.bytes());
            case ANSWER -> new Answer(in.fixed(), new Ticket(in.number(), in.integer()), in.bytes());
            case ANSWERS -> AnswerBlock.read(in);
            case TASKS -> new Tasks(in.fixed(), TaskCodec.read(in));
            case LANE_FRAME -> new LaneFrame(in.number(), in.number(), in.bytes());
            case SECTION -> new Section(in.integer(), in.integer(), in.bytes());
            case VERDICT ->
                new Verdict(in.integer(), in.integer(), in.flag(), in.fixedInteger(), in.integer(), in.fixedInteger());
            case RECORD -> readRecord(in.number(), in);
            default -> throw new WireException("no message has the tag " + tag);
        };
    }

    private static Message readRecord(long tag, WireReader in) {
        MessageLayout layout = layout((tag >>> LEVEL_SHIFT) + 1);
        return (Message) layout.codec((int) tag & Integer.MAX_VALUE).reader().apply(in);
    }

    /** Writes what opens a link: who we are, at each level that we offer. */
    public static void writeHello(Hello hello, WireWriter out) {
        List<Integer> levels = Level.offered();
        out.fixed(MAGIC);
        out.tag(VERSION);
        out.number(levels.size());
        for (int level : levels) {
            WireWriter form = new WireWriter(0);
            layout(level).hello.writer().accept(form, hello);
            out.number(level);
            out.fixedInteger(layout(level).digest);
            out.bytes(form.toArray());
        }
    }

    /** Reads the form of the last level that both ends offer, and throws if there is none. */
    public static Hello readHello(WireReader in) {
        if (in.fixed() != MAGIC) {
            throw new WireException("that is not Knotwork's protocol");
        }
        int version = in.tag();
        if (version != VERSION) {
            throw new WireException("the caller speaks protocol " + version + " and the node speaks " + VERSION
                    + ". Use the same version of Knotwork on both");
        }
        List<Integer> theirs = new ArrayList<>();
        Hello hello = null;
        for (int left = in.count(); left > 0; left--) {
            int level = in.integer();
            int digest = in.fixedInteger();
            byte[] form = in.bytes();
            theirs.add(level);
            if (Level.offered().contains(level)) {
                hello = readHello(level, digest, new WireReader(form, 0, form.length));
            }
        }
        in.expectEnd();
        if (hello == null) {
            throw new WireException(Level.mismatch(theirs));
        }
        return hello;
    }

    /** Builds from between two releases can differ within a level. They refuse each other, and so never misread. */
    private static Hello readHello(int level, int digest, WireReader form) {
        MessageLayout layout = layout(level);
        if (digest != layout.digest) {
            throw new WireException(("the caller has the messages %d.%08x and the node has %d.%08x."
                            + " Use the same version of Knotwork on both")
                    .formatted(level, digest, level, layout.digest));
        }
        Hello hello = (Hello) layout.hello.reader().apply(form);
        form.expectEnd();
        return hello;
    }

    /** Describes every message that nodes exchange at a level. */
    public static List<String> shapes(int level) {
        return layout(level).shapes();
    }

    private static void keyAndBytes(int tag, Key key, byte[] bytes, WireWriter out) {
        out.tagAndKey(tag, key);
        out.bytes(bytes);
    }

    private static MessageLayout layout(long level) {
        if (level < Level.oldest() || level > Level.newest()) {
            throw new WireException("a message is of level " + level + ", which this build lacks");
        }
        return LAYOUTS.get((int) level - Level.oldest());
    }

    private static int checksum(byte[] bytes, int length) {
        return Won.checksumOf(bytes, 0, length);
    }
}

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
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Messages as bytes. The frequent ones are coded by hand, each under a tag of one byte. Any other goes through {@link
 * RecordCodec} under the hash of its simple name, so adding a message moves no tag. Changing a form that is coded by
 * hand needs a new {@link #VERSION}. Bad bytes give a {@link WireException}.
 */
public final class Wire {
    private static final byte VERSION = 4;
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

    private static final RecordCodec HELLO = RecordCodec.of(Hello.class);
    private static final Map<Class<?>, Integer> TAGS = new HashMap<>();
    private static final Map<Integer, RecordCodec> CODECS = new TreeMap<>();

    /** Stands for the fields of every message. Builds that differ in it refuse each other, and so never misread. */
    private static final int LAYOUT;

    static {
        register(Message.class);
        int layout = HELLO.shape().hashCode();
        for (RecordCodec codec : CODECS.values()) {
            layout = 31 * layout + codec.shape().hashCode();
        }
        LAYOUT = layout;
    }

    private Wire() {}

    private static void register(Class<?> kind) {
        if (kind.isSealed()) {
            Arrays.stream(kind.getPermittedSubclasses()).forEach(Wire::register);
            return;
        }
        int tag = kind.getSimpleName().hashCode() & Integer.MAX_VALUE;
        TAGS.put(kind, tag);
        if (CODECS.put(tag, RecordCodec.of(kind)) != null) {
            throw new IllegalStateException(kind + " has the tag of another message. Give it another name.");
        }
    }

    /** One message that travels outside any frame, between a version and a checksum. */
    public static byte[] encode(Message message) {
        WireWriter out = new WireWriter(0);
        out.tag(VERSION);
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
                int tag = Objects.requireNonNull(TAGS.get(message.getClass()));
                out.tag(RECORD);
                out.number(tag);
                codec(tag).writer().accept(out, message);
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
            case RECORD -> (Message) codec(in.integer()).reader().apply(in);
            default -> throw new WireException("no message has the tag " + tag);
        };
    }

    /** Writes what opens a link: who we are, and which protocol we speak. */
    public static void writeHello(Hello hello, WireWriter out) {
        out.fixed(MAGIC);
        out.tag(VERSION);
        out.number(LAYOUT);
        HELLO.writer().accept(out, hello);
    }

    public static Hello readHello(WireReader in) {
        if (in.fixed() != MAGIC) {
            throw new WireException("that is not Knotwork's protocol");
        }
        int version = in.tag();
        int layout = in.integer();
        if (version != VERSION || layout != LAYOUT) {
            throw new WireException(("the caller speaks protocol %d.%08x and the node speaks %d.%08x."
                            + " Use the same version of Knotwork on both")
                    .formatted(version, layout, VERSION, LAYOUT));
        }
        Hello hello = (Hello) HELLO.reader().apply(in);
        in.expectEnd();
        return hello;
    }

    private static void keyAndBytes(int tag, Key key, byte[] bytes, WireWriter out) {
        out.tagAndKey(tag, key);
        out.bytes(bytes);
    }

    private static RecordCodec codec(int tag) {
        RecordCodec codec = CODECS.get(tag);
        if (codec == null) {
            throw new WireException("no record has the tag " + tag);
        }
        return codec;
    }

    private static int checksum(byte[] bytes, int length) {
        return Won.checksumOf(bytes, 0, length);
    }
}

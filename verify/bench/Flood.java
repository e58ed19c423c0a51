import dev.knotwork.net.Credentials;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.section.Sections;
import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;

/**
 * A worker that computes nothing, for each hub: it claims new keys and commits a value for each that it is granted. As in
 * a real one, a claim keeps its place in the window until it is answered. Arguments: SECONDS WINDOW HUB...
 * The variable RATE limits the claims that each makes in a second. With SECTIONS=false they go by key, as a shared function's do.
 */
public final class Flood implements Endpoint {
    private static final long PATIENCE_NANOS = 4_000_000;
    private static final int OPEN_WINDOWS = 4;
    private static final int STAMP_BYTES = 43;
    private static final long RATE = Long.parseLong(System.getenv().getOrDefault("RATE", "1000000000"));
    private static final boolean SECTIONS = !"false".equals(System.getenv("SECTIONS"));
    private static final LongAdder SAVED = new LongAdder();

    private final SplittableRandom random = new SplittableRandom();
    private final Set<Key> waiting = new HashSet<>();
    private final Set<Key> byKey = new HashSet<>();
    private final int window;
    private Link hub;
    private Sections sections;
    private int unanswered;
    private int unsaved;
    private long paidUntil;

    private Flood(int window) {
        this.window = window;
    }

    /** Prints the thousands of results of each second as an error, and then their sum. */
    public static void main(String[] args) throws InterruptedException {
        List<SocketLoop> loops = new ArrayList<>();
        for (int i = 2; i < args.length; i++) {
            Hello hello = new Hello(Hello.Role.WORKER, "flood-" + System.nanoTime(), Hello.HUB);
            Address address = Address.parse(args[i]);
            SocketLoop loop = SocketLoop.start("flood", Credentials.find(), _ -> new Flood(Integer.parseInt(args[1])));
            loop.execute(() -> loop.connect(address, hello));
            loops.add(loop);
        }
        long total = 0;
        for (int second = 0; second < Integer.parseInt(args[0]); second++) {
            Thread.sleep(1000);
            long saved = SAVED.sumThenReset();
            System.err.print(saved / 1000 + " ");
            total += saved;
        }
        System.err.println();
        System.out.println(total);
        loops.forEach(SocketLoop::close);
    }

    @Override
    public void opened(Link link) {
        hub = link;
        sections = new Sections(link::send);
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        sections.unpack(batch, unpacked -> Endpoint.super.received(link, unpacked));
    }

    @Override
    public void received(Link link, Message message) {
        switch (message) {
            case KeyMessage.Granted granted -> {
                unanswered -= waiting.remove(granted.key()) ? 0 : 1;
                Key key = granted.key();
                byte[] value = valueOf(key);
                boolean inSection = SECTIONS && !byKey.remove(key);
                if (!inSection || !sections.commit(key.high(), key.low(), value, checksumOf(value), PATIENCE_NANOS)) {
                    link.send(new KeyMessage.Commit(key, value), PATIENCE_NANOS);
                }
            }
            case KeyMessage.Wait wait -> unanswered -= waiting.add(wait.key()) ? 1 : 0;
            case KeyMessage.Won won when won.confirms(valueOf(won.key())) -> {
                unsaved--;
                SAVED.increment();
            }
            case SectionMessage.Terms terms -> sections.heard(terms);
            case KeyMessage other -> throw new IllegalStateException("A new key was answered with " + other);
            default -> {}
        }
    }

    private static int checksumOf(byte[] value) {
        return KeyMessage.Won.checksumOf(value, 0, value.length);
    }

    /** As large as a stamped {@code double}. */
    private static byte[] valueOf(Key key) {
        return ByteBuffer.allocate(STAMP_BYTES + Long.BYTES).putLong(STAMP_BYTES, key.low()).array();
    }

    @Override
    public void closed(Link link, String reason) {
        hub = null;
    }

    @Override
    public long tick(long now) {
        paidUntil = Math.max(paidUntil, now - 10 * PATIENCE_NANOS);
        for (; hub != null && unanswered < window && unsaved < OPEN_WINDOWS * window; unanswered++, unsaved++) {
            if (paidUntil > now) {
                return Math.min(sections.tick(now), now + PATIENCE_NANOS / 4);
            }
            paidUntil += 1_000_000_000 / RATE;
            claim(new Key(random.nextLong(), random.nextLong()));
        }
        return hub == null ? Long.MAX_VALUE : sections.tick(now);
    }

    private void claim(Key key) {
        if (SECTIONS && sections.claim(key.high(), key.low(), PATIENCE_NANOS)) {
            return;
        }
        hub.send(new KeyMessage.Claim(key), PATIENCE_NANOS);
        if (SECTIONS) {
            byKey.add(key);
        }
    }
}

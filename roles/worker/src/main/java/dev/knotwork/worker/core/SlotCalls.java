package dev.knotwork.worker.core;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireWriter;
import dev.knotwork.values.Key;
import dev.knotwork.values.Prefetch;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/**
 * An experiment, for measuring only: slots take calls through claim, grant, commit and answer in flat arrays, and write
 * their own messages. The loop moves buffers, and meters requests out of the agenda. It serves one run without faults, and
 * has no budget, stealing, cancelling or search for cycles, so it gives the most that this design could gain.
 */
@SuppressWarnings({"all", "serial"})
public final class SlotCalls {
    public static final SlotCalls ALL = new SlotCalls();

    private static final int ASKED = 1;
    private static final int ANSWERED = 2;
    private static final int COMMITTING = 3;

    private final Stripe[] stripes = new Stripe[256];
    private final Buffer[] buffers = new Buffer[128];
    private final Queue<Message> unknown = new ConcurrentLinkedQueue<>();
    private volatile Run run;
    private final Loops loops;

    /** With a monitor, a strand that waits leaves its slot, and the slots can then all wait behind it for ever. */
    public static class Spin extends java.util.concurrent.atomic.AtomicInteger implements AutoCloseable {
        private static final long serialVersionUID = 1;

        long p0, p1, p2, p3, p4, p5;

        public Spin lock() {
            while (!compareAndSet(0, 1)) {
                Thread.onSpinWait();
            }
            return this;
        }

        @Override
        public void close() {
            setRelease(0);
        }
    }

    private static final class Loops {
        long p0, p1, p2, p3, p4, p5, p6, p7;
        Object[] opening = new Object[64];
        int count;
    }

    /** One slot's messages and counts. The loop takes them in each turn, so a slot that is stuck strands nothing. */
    private static final class Buffer extends Spin {
        final WireWriter out = new WireWriter(0);
        int asking;
        int ended;
        int inVain;
        final long[] padding = new long[16];
    }

    /** A row has the key, the state, and the checksum with the count of waiters. Beside it are the waiters and the result. */
    private static final class Stripe extends Spin {
        static final int PLACES = 512;

        final long[] rows = new long[4 * PLACES];
        final Object[] objects = new Object[2 * PLACES];

        int find(long high, long low) {
            int place = (int) low & (PLACES - 1);
            while (rows[4 * place + 2] != 0 && (rows[4 * place + 1] != low || rows[4 * place] != high)) {
                place = (place + 1) & (PLACES - 1);
            }
            return place;
        }

        long prefetch(long low) {
            int place = (int) low & (PLACES - 1);
            return rows[4 * place] + rows[4 * ((place + 1) & (PLACES - 1)) + 2] + (objects[2 * place] == null ? 0 : 1);
        }

        void remove(int gap) {
            int mask = PLACES - 1;
            for (int place = (gap + 1) & mask; rows[4 * place + 2] != 0; place = (place + 1) & mask) {
                if (((place - (int) rows[4 * place + 1]) & mask) >= ((place - gap) & mask)) {
                    System.arraycopy(rows, 4 * place, rows, 4 * gap, 4);
                    objects[2 * gap] = objects[2 * place];
                    objects[2 * gap + 1] = objects[2 * place + 1];
                    gap = place;
                }
            }
            rows[4 * gap + 2] = 0;
            objects[2 * gap] = null;
            objects[2 * gap + 1] = null;
        }
    }

    private SlotCalls() {
        Arrays.setAll(stripes, _ -> new Stripe());
        Arrays.setAll(buffers, _ -> new Buffer());
        loops = new Loops();
    }

    private Stripe stripeOf(long low) {
        return stripes[(int) (low >>> 20) & (stripes.length - 1)];
    }

    void open(Run owner, Object request) {
        if (run != owner) {
            run = owner;
        }
        owner.asking++;
        loops.opening[loops.count++] = request;
        if (loops.count == loops.opening.length) {
            flush();
        }
    }

    void flush() {
        Object[] requests = loops.opening;
        int count = loops.count;
        if (count > 0) {
            run.lane.chore(slot -> openAll(slot, requests, count));
            loops.opening = new Object[requests.length];
            loops.count = 0;
        }
    }

    private void openAll(int slot, Object[] requests, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += ((Request) requests[i]).prefetchWhole();
        }
        for (int i = 0; i < count; i++) {
            sum += ((Request) requests[i]).key.low();
        }
        for (int i = 0; i < count; i++) {
            long low = ((Request) requests[i]).key.low();
            sum += stripeOf(low).prefetch(low);
        }
        Prefetch.keep(sum);
        try (Spin _ = buffers[slot].lock()) {
            buffers[slot].asking -= count;
        }
        for (int i = 0; i < count; i++) {
            ask(slot, (Request) requests[i]);
        }
    }

    public void ask(int slot, Request request) {
        if (run != request.frame.run) {
            run = request.frame.run;
        }
        Key key = request.key;
        Stripe stripe = stripeOf(key.low());
        Outcome known;
        try (Spin _ = stripe.lock()) {
            int place = stripe.find(key.high(), key.low());
            long[] rows = stripe.rows;
            if (rows[4 * place + 2] != 0) {
                int count = (int) rows[4 * place + 3]++;
                Object[] waiters = count == 1
                        ? new Object[] {stripe.objects[2 * place], null, null, null, null}
                        : (Object[]) stripe.objects[2 * place];
                waiters = count == waiters.length ? Arrays.copyOf(waiters, 3 * count) : waiters;
                waiters[count] = request;
                stripe.objects[2 * place] = waiters;
                if (count == 1) {
                    request.callee.sawDuplicate();
                }
                return;
            }
            known = request.callee.recall(key);
            if (known == null) {
                rows[4 * place] = key.high();
                rows[4 * place + 1] = key.low();
                rows[4 * place + 2] = ASKED;
                rows[4 * place + 3] = 1;
                stripe.objects[2 * place] = request;
            }
        }
        if (known != null) {
            request.answer(known);
            return;
        }
        Buffer buffer = buffers[slot];
        try (Spin _ = buffer.lock()) {
            Wire.write(new KeyMessage.Claim(key), buffer.out);
            buffer.asking++;
        }
    }

    public void finish(int slot, Attempt frame, byte[] result) {
        Key key = frame.grantedKey;
        long checksum = KeyMessage.Won.checksumOf(result, 0, result.length);
        Outcome outcome = new Outcome(key, result);
        Stripe stripe = stripeOf(key.low());
        try (Spin _ = stripe.lock()) {
            int place = stripe.find(key.high(), key.low());
            stripe.rows[4 * place + 2] = COMMITTING;
            stripe.rows[4 * place + 3] |= checksum << 32;
            stripe.objects[2 * place + 1] = outcome;
        }
        Buffer buffer = buffers[slot];
        try (Spin _ = buffer.lock()) {
            Wire.write(new KeyMessage.Commit(key, result), buffer.out);
            buffer.ended++;
        }
    }

    long prefetch(Key key) {
        return stripeOf(key.low()).prefetch(key.low());
    }

    /** Leaves a batch's messages about keys to a slot, and returns whether it has. */
    boolean received(MessageBatch batch, Consumer<Message> others) {
        Run owner = run;
        if (owner == null || owner.taskFrames.isEmpty()) {
            return false;
        }
        long[] flat = new long[3 * batch.size()];
        Message[] messages = new Message[batch.size()];
        int count = 0;
        for (int i = 0; i < batch.size(); i++) {
            byte kind = batch.kind(i);
            if (kind == MessageBatch.NO_KEY) {
                others.accept(batch.message(i));
                continue;
            }
            flat[3 * count] = batch.high(i);
            flat[3 * count + 1] = batch.low(i);
            flat[3 * count + 2] = (long) batch.checksum(i) << 32 | (kind & 0xff);
            messages[count++] = kind == MessageBatch.GRANTED || kind == MessageBatch.WON ? null : batch.message(i);
        }
        int size = count;
        owner.lane.chore(slot -> take(slot, flat, messages, size));
        return true;
    }

    private void take(int slot, long[] flat, Message[] messages, int size) {
        long sum = 0;
        for (int i = 0; i < size; i++) {
            sum += stripeOf(flat[3 * i + 1]).prefetch(flat[3 * i + 1]);
        }
        Object[] waiters = new Object[size];
        Object[] outcomes = new Object[size];
        int[] counts = new int[size];
        int answered = 0;
        int inVain = 0;
        for (int i = 0; i < size; i++) {
            byte kind = (byte) flat[3 * i + 2];
            Stripe stripe = stripeOf(flat[3 * i + 1]);
            try (Spin _ = stripe.lock()) {
                int place = stripe.find(flat[3 * i], flat[3 * i + 1]);
                long state = stripe.rows[4 * place + 2];
                if (state == 0) {
                    if (messages[i] != null) {
                        unknown.add(messages[i]);
                    }
                    continue;
                }
                if (state == ASKED) {
                    stripe.rows[4 * place + 2] = ANSWERED;
                    answered++;
                    inVain += kind == MessageBatch.GRANTED ? 0 : 1;
                }
                waiters[i] = stripe.objects[2 * place];
                counts[i] = (int) stripe.rows[4 * place + 3];
                if (kind == MessageBatch.WON && stripe.rows[4 * place + 3] >> 32 == flat[3 * i + 2] >> 32) {
                    outcomes[i] = stripe.objects[2 * place + 1];
                } else if (messages[i] instanceof KeyMessage.Saved saved) {
                    outcomes[i] = new Outcome(saved.key(), saved.value());
                }
                if (outcomes[i] != null) {
                    stripe.remove(place);
                }
            }
        }
        for (int i = 0; i < size; i++) {
            sum += waiters[i] instanceof Request request ? request.prefetchWhole() : 0;
            sum += outcomes[i] instanceof Outcome outcome && outcome.isCycle ? 1 : 0;
        }
        Prefetch.keep(sum);
        Answers answers = new Answers();
        for (int i = 0; i < size; i++) {
            if (counts[i] == 0) {
                continue;
            }
            Request first = (Request) (counts[i] == 1 ? waiters[i] : ((Object[]) waiters[i])[0]);
            if ((byte) flat[3 * i + 2] == MessageBatch.GRANTED) {
                Attempt body = new Attempt(first, new Key(flat[3 * i], flat[3 * i + 1]));
                body.run.lane.start(body, counts[i] > 1 || first.waiter() == Request.Waiter.BODY);
            } else if (outcomes[i] instanceof Outcome outcome) {
                if (outcome.isConditional() && first.callee.keyInstead(outcome) != null) {
                    throw new IllegalStateException("The experiment serves only one environment");
                }
                first.callee.remember(outcome);
                for (int w = 0; w < counts[i]; w++) {
                    if (answers.add(w == 0 ? first : (Request) ((Object[]) waiters[i])[w], outcome)) {
                        answers.handOver();
                        answers = new Answers();
                    }
                }
            }
        }
        answers.handOver();
        try (Spin _ = buffers[slot].lock()) {
            buffers[slot].asking -= answered;
            buffers[slot].inVain += inVain;
        }
    }

    /** The loop's part: sends what the slots have written. */
    void move(int slots, Uplink uplink, Consumer<Message> others) {
        for (Message message; (message = unknown.poll()) != null; ) {
            others.accept(message);
        }
        Run owner = run;
        for (int slot = 0; owner != null && slot < slots + 8; slot++) {
            Buffer buffer = buffers[slot];
            byte[] bytes;
            int ended;
            int inVain;
            try (Spin _ = buffer.lock()) {
                bytes = Arrays.copyOf(buffer.out.array(), buffer.out.size());
                buffer.out.truncate(0);
                owner.asking += buffer.asking;
                ended = buffer.ended;
                inVain = buffer.inVain;
                buffer.asking = buffer.ended = buffer.inVain = 0;
            }
            for (int i = 0; i < ended; i++) {
                owner.window.callEnded();
            }
            for (int i = 0; i < inVain; i++) {
                owner.window.askedInVain();
            }
            if (bytes.length > 0) {
                uplink.sendEncoded(bytes, owner.window.patience);
            }
        }
    }
}

package dev.knotwork.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A loop whose clock counts the messages that it has handled. */
class IntakeTest {
    private static final long HURRIED = FrameDraft.HURRIED_NANOS;
    private static final long PATIENT = 5_000_000;
    private static final int TURN_MESSAGES = 100;

    private long clock;
    private final Lines lines = new Lines(() -> clock, TURN_MESSAGES);

    @Test
    void aHurriedClaimPassesAnyAmountOfBulk() {
        Peer peer = new Peer();
        peer.flood(50_000);
        peer.send(new Claim(key(-1)), HURRIED);
        peer.deliver();

        assertThat(peer.received).hasSizeLessThan(2 * TURN_MESSAGES).endsWith(new Claim(key(-1)));
        assertThat(drain()).isGreaterThan(50_000 / (2 * TURN_MESSAGES));
        assertThat(peer.received).hasSize(50_001);
    }

    @Test
    void norDoesNewsOfAPauseOrALossHoldItUp() {
        List<Message> news = List.of(
                new SectionMessage.WorkerLate(1, true),
                new SectionMessage.WorkerRelieved(1, Loss.NO_DEATH),
                new SectionMessage.WorkerGone(1, Loss.NO_DEATH));
        Peer peer = new Peer();
        peer.flood(50_000);
        news.forEach(word -> peer.send(word, 0));
        peer.send(new NodeMessage.Alarm(), 0);
        peer.send(new NodeMessage.Certificate(Certified.UNKNOWN), 0);
        peer.send(new Claim(key(-1)), HURRIED);
        peer.deliver();

        assertThat(peer.received).hasSizeLessThan(2 * TURN_MESSAGES).endsWith(new Claim(key(-1)));
        drain();
        assertThat(peer.received.subList(50_003, 50_006)).isEqualTo(news);
    }

    @Test
    void norDoesTheEndOfWhatIsRepeatedToANewLeaderWhichStillComesAfterIt() {
        Peer peer = new Peer();
        peer.flood(50_000);
        peer.send(new NodeMessage.Repeated(), 0);
        peer.send(new Claim(key(-1)), HURRIED);
        peer.deliver();

        assertThat(peer.received).hasSizeLessThan(2 * TURN_MESSAGES).endsWith(new Claim(key(-1)));
        drain();
        assertThat(peer.received).hasSize(50_002).endsWith(new NodeMessage.Repeated());
    }

    @Test
    void linksTakeTurnsWithTheirBulk() {
        Peer heavy = new Peer();
        Peer light = new Peer();
        heavy.flood(50_000);
        light.flood(50);
        lines.serve();
        lines.serve();

        assertThat(light.received).hasSize(50);
        assertThat(heavy.received).hasSizeLessThan(6 * TURN_MESSAGES);
    }

    @Test
    void whatWasSentBeforeACloseIsHandedOn() {
        Peer peer = new Peer();
        peer.flood(1000);
        peer.send(new NodeMessage.Leaving(), 0);
        peer.deliver();
        peer.intake.finish();

        assertThat(peer.received).hasSize(1001).endsWith(new NodeMessage.Leaving());
    }

    @Test
    void aLongLineIsDroppedUnreadWhenItsLinkCloses() {
        Peer peer = new Peer();
        peer.flood(100_000);
        peer.send(new NodeMessage.Leaving(), 0);
        peer.deliver();
        peer.intake.finish();
        assertThat(peer.received).hasSizeLessThan(2 * TURN_MESSAGES).endsWith(new NodeMessage.Leaving());
    }

    @Test
    void heldBulkWaitsWithoutKeepingTheLoopAwakeAndIsPassed() {
        Peer peer = new Peer();
        lines.holdWorkers(true);
        peer.flood(1000);
        peer.send(new Claim(key(-1)), HURRIED);
        peer.deliver();
        assertThat(drain()).isZero();
        assertThat(peer.received).containsExactly(new Claim(key(-1)));
        lines.holdWorkers(false);
        drain();
        assertThat(peer.received).hasSize(1001);
    }

    @Test
    void aLineIsBounded() {
        Peer peer = new Peer();
        for (int i = 0; i < 400; i++) {
            peer.send(new Commit(key(i), new byte[100_000]), PATIENT);
            peer.deliver();
        }

        assertThat(peer.received.size()).isBetween(300, 399);
    }

    @Test
    void everyAnswerToAWideMapIsHurried() {
        Peer peer = new Peer();
        Random random = new Random(1);
        List<Key> keys = random.longs(500).mapToObj(IntakeTest::key).toList();
        keys.forEach(key -> peer.send(new Claim(key), HURRIED));
        peer.deliver();
        keys.forEach(key -> peer.answers.add(new Granted(key, CrashCount.NONE), PATIENT));
        peer.answers.add(new Granted(key(7), CrashCount.NONE), PATIENT);

        WireReader frame = readerOf(peer.answers.bytes().toArray());
        assertThat(Stretch.read(frame).isBulk()).isFalse();
        assertThat(Wire.read(Stretch.read(frame).messages())).isEqualTo(new Granted(key(7), CrashCount.NONE));
        assertThat(frame.hasMore()).isFalse();
    }

    @Test
    void nothingIsLostAndOnlyWhatMayPassDoes() {
        int passes = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            Peer peer = new Peer();
            List<Sent> sent = new ArrayList<>();
            for (int i = 0; i < 600; i++) {
                Sent next = new Sent(any(random, i), random.nextInt(8) == 0);
                sent.add(next);
                peer.send(next.message, next.hurried ? HURRIED : PATIENT);
                if (random.nextInt(40) == 0) {
                    peer.deliver();
                }
                if (random.nextInt(300) == 0) {
                    lines.serve();
                }
            }
            peer.deliver();
            drain();
            passes += checkOrder(sent, peer.received, seed);
        }
        assertThat(passes).isGreaterThan(1000);
    }

    @Test
    void mangledFramesAreRefusedOrRead() {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            Peer peer = new Peer();
            IntStream.range(0, 20).forEach(i -> peer.send(any(random, i), random.nextBoolean() ? HURRIED : PATIENT));
            byte[] frame = peer.draft.bytes().toArray();
            frame[random.nextInt(frame.length)] = (byte) random.nextInt();
            try {
                peer.intake.take(readerOf(frame), 0);
                drain();
                assertThat(peer.intake.isHolding()).isFalse();
            } catch (WireException _) {
                peer.intake.stop();
            }
        }
    }

    private record Sent(Message message, boolean hurried) {
        /** Spelt out here, so that a change to {@link Precedence} has to be made twice. */
        boolean mayPass(Sent earlier) {
            boolean passing = message instanceof WorkMessage || (hurried && message instanceof KeyMessage);
            if (!passing || !(earlier.message instanceof KeyMessage other)) {
                return false;
            }
            boolean sameKey = message instanceof KeyMessage own && own.key().equals(other.key());
            return !sameKey || (!earlier.hurried && other instanceof Commit);
        }
    }

    /** Returns how many messages passed another. */
    private static int checkOrder(List<Sent> sent, List<Message> received, int seed) {
        List<Sent> waiting = new ArrayList<>(sent);
        int passes = 0;
        for (Message message : received) {
            byte[] bytes = Wire.encode(message);
            int index = 0;
            while (!Arrays.equals(Wire.encode(waiting.get(index).message), bytes)) {
                index++;
            }
            Sent passer = waiting.remove(index);
            assertThat(waiting.subList(0, index)).as("seed %d", seed).allMatch(passer::mayPass);
            passes += index > 0 ? 1 : 0;
        }
        assertThat(waiting).isEmpty();
        return passes;
    }

    /** Commits can be told apart. The others are equal only to those that they may not pass. */
    private static Message any(Random random, int number) {
        Key key = key(random.nextInt(30));
        int kind = random.nextInt(200);
        if (kind < 180) {
            return new Commit(key, Integer.toString(number).getBytes(UTF_8));
        }
        return switch (kind % 20 / 3) {
            case 0, 1 -> new Release(key, CrashCount.NONE);
            case 2 -> new Hold(key);
            case 3 -> new KeyMessage.Watch(key);
            case 6 -> new NodeMessage.Epoch(number);
            default -> new WorkMessage.Give(1, number);
        };
    }

    private int drain() {
        int turns = 0;
        for (; lines.areWaiting(); turns++) {
            lines.serve();
        }
        return turns;
    }

    private static Key key(long number) {
        return new Key(number, number);
    }

    private static WireReader readerOf(byte[] frame) {
        return new WireReader(frame, 0, frame.length);
    }

    /** Both ends of a worker's link. */
    private final class Peer implements Link {
        final FrameDraft draft = new FrameDraft(0);
        final FrameDraft answers = new FrameDraft(0);
        final List<Message> received = new ArrayList<>();
        final Intake intake = new Intake(this, answers, () -> true, this::take);

        Peer() {
            intake.waitIn(lines, intake::handOn);
        }

        private void take(MessageBatch batch) {
            IntStream.range(0, batch.size()).mapToObj(batch::message).forEach(received::add);
            clock += batch.size();
        }

        void flood(int claims) {
            for (int i = 0; i < claims; i++) {
                send(new Claim(key(i)), PATIENT);
                if (draft.isFull()) {
                    deliver();
                }
            }
            deliver();
        }

        /** The frame's bytes are then overwritten, as a socket's are. */
        void deliver() {
            byte[] frame = draft.bytes().toArray();
            draft.clear();
            intake.take(readerOf(frame), PATIENT);
            Arrays.fill(frame, (byte) -1);
        }

        @Override
        public void send(Message message, long patienceNanos) {
            draft.add(message, patienceNanos);
        }

        @Override
        public Hello hello() {
            return new Hello(Hello.Role.WORKER, "worker", Hello.HUB);
        }

        @Override
        public long patience() {
            return intake.patience();
        }

        @Override
        public long quietNanos() {
            return 0;
        }

        @Override
        public void pace(long nanos) {}

        @Override
        public void close() {}
    }
}

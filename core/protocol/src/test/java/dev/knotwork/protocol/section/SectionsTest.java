package dev.knotwork.protocol.section;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.protocol.SectionMessage.Terms;
import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.SectionReader;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireException;
import dev.knotwork.protocol.WireReader;
import dev.knotwork.protocol.WireWriter;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SectionsTest {
    private static final byte[] VALUE = {0x20, 7};

    /** A worker with one shard, and all that it has sent. */
    private static final class Sender {
        final List<Section> sent = new ArrayList<>();
        final Sections sections = new Sections((message, _) -> sent.add((Section) message));

        Sender(long unsavedBytes) {
            sections.heard(new Terms(1, unsavedBytes));
        }

        void commit(Key key, byte[] value) {
            assertThat(sections.commit(
                            key.high(), key.low(), value, Won.of(key, value).checksum(), 0))
                    .isTrue();
        }

        List<Message> flush() {
            sections.tick(0);
            List<Message> all = sent.stream().flatMap(it -> read(it).stream()).toList();
            sent.clear();
            return all;
        }

        List<Message> hear(boolean wins, int first, List<Key> keys) {
            int checksum = 0;
            for (Key key : keys) {
                checksum = Verdict.checksumWith(checksum, key.low());
            }
            WireWriter frame = new WireWriter(0);
            Wire.write(new Verdict(1, 0, wins, first, keys.size(), checksum), frame);
            MessageBatch batch = new MessageBatch();
            batch.read(new WireReader(frame.array(), 0, frame.size()));
            List<Message> answers = new ArrayList<>();
            sections.unpack(batch, some -> {
                for (int i = 0; i < some.size(); i++) {
                    answers.add(some.message(i));
                }
            });
            return answers;
        }
    }

    private static List<Message> read(Section section) {
        List<Message> messages = new ArrayList<>();
        SectionReader in = new SectionReader(section);
        while (in.nextClaim()) {
            messages.add(new Claim(new Key(in.high(), in.low())));
        }
        while (in.nextCommit()) {
            messages.add(new Commit(new Key(in.high(), in.low()), in.value()));
        }
        return messages;
    }

    private static Key key(int number) {
        return new Key(number, 1000 + number);
    }

    @Property(seed = "1", tries = 20)
    void verdictsStandForTheKeysUnderTheirNumbers(@ForAll long seed) {
        Random random = new Random(seed);
        Sender sender = new Sender(Long.MAX_VALUE);
        List<Key> claimed = new ArrayList<>();
        for (int round = 0, passed = 0; round < 30; round++) {
            for (int more = random.nextInt(300); more > 0; more--) {
                Key key = new Key(random.nextLong(), random.nextLong());
                if (sender.sections.claim(key.high(), key.low(), 0)) {
                    claimed.add(key);
                }
            }
            int first = random.nextInt(passed, Math.min(passed + 3, claimed.size()) + 1);
            passed = random.nextInt(first, claimed.size() + 1);
            List<Key> granted = claimed.subList(first, passed);
            assertThat(sender.hear(false, first, granted))
                    .isEqualTo(granted.stream()
                            .map(key -> new Granted(key, CrashCount.NONE))
                            .toList());
        }
        assertThat(sender.flush()).isEqualTo(claimed.stream().map(Claim::new).toList());
    }

    @Example
    void aStaleVerdictWinsNothing() {
        Sender sender = new Sender(Long.MAX_VALUE);
        sender.commit(key(0), VALUE);
        sender.commit(key(1), VALUE);
        assertThat(sender.hear(true, 0, List.of(key(0)))).containsExactly(Won.of(key(0), VALUE));

        for (int first : new int[] {0, 1, 2}) {
            assertThatThrownBy(() -> sender.hear(true, first, List.of(key(0)))).isInstanceOf(WireException.class);
        }
    }

    @Example
    void commitsBeyondItsShareWaitForAVerdictButNotForALostLeader() {
        Sender sender = new Sender(1);
        List.of(key(0), key(1), key(2)).forEach(key -> sender.commit(key, VALUE));
        assertThat(sender.flush()).hasSize(1);
        sender.hear(true, 1, List.of());
        assertThat(sender.flush()).hasSize(1);

        assertThat(sender.sections.leadersChanged(List.of(0))).accepts(key(2));
        sender.commit(key(3), VALUE);
        assertThat(sender.flush()).singleElement().extracting("key").isEqualTo(key(3));
    }

    @Property(seed = "2", tries = 2000)
    void aSectionComesBackTheSameAndAMangledOneDoesNoHarm(@ForAll long seed) {
        Random random = new Random(seed);
        Sender sender = new Sender(Long.MAX_VALUE);
        List<Message> meant = new ArrayList<>(List.of(new Claim(key(0))));
        sender.sections.claim(key(0).high(), key(0).low(), 0);
        byte[] value = new byte[0];
        for (int i = random.nextInt(8); i > 0; i--) {
            value = Arrays.copyOf(value, random.nextBoolean() ? value.length : random.nextInt(300));
            for (int changes = value.length < 2 ? 0 : random.nextInt(4); changes > 0; changes--) {
                value[random.nextInt(1, value.length)] = (byte) random.nextInt();
            }
            if (Sections.suits(value)) {
                meant.add(new Commit(key(i), value));
                sender.commit(key(i), value);
            }
        }
        sender.sections.tick(0);
        Section section = sender.sent.getFirst();
        assertThat(read(section)).usingRecursiveComparison().isEqualTo(meant);

        byte[] body = Arrays.copyOf(section.body(), 1 + random.nextInt(section.body().length + 9));
        body[random.nextInt(body.length)] = (byte) random.nextInt();
        try {
            assertThat(read(new Section(0, random.nextInt(-1, 3), body))).hasSizeLessThan(body.length);
        } catch (WireException expected) {
            // Any other exception fails the test.
        }
    }
}

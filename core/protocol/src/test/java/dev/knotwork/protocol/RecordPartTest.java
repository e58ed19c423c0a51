package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import dev.knotwork.values.content.Envelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecordPartTest {
    private static final Key BUNDLE = new Key(1, 2);
    private static final Template RANGE = new Template(new byte[] {32, 7}, new byte[] {9});

    /** Calls of several routines, whose arguments are random edits of one another, with ranges between them. */
    private static byte[] write(Random random, List<RecordedCall> calls) throws IOException {
        RecordPartWriter writer = new RecordPartWriter(1000);
        byte[] arguments = {};
        for (int index = 0; calls.size() < 200; index++) {
            Key bundle = new Key(random.nextInt(2), 0);
            String routine = "Model.f" + random.nextInt(3);
            byte[] outcome = {32, (byte) random.nextInt()};
            if (random.nextInt(3) == 0) {
                writer.add(bundle, routine, RANGE, index, outcome);
                calls.add(new RecordedCall(1000 + calls.size(), bundle, routine, RANGE.with(index), outcome));
                continue;
            }
            arguments = Arrays.copyOf(arguments, Math.max(0, arguments.length + random.nextInt(7) - 3));
            if (arguments.length > 0 && random.nextBoolean()) {
                arguments[random.nextInt(arguments.length)] = (byte) random.nextInt(3);
            }
            writer.add(bundle, routine, arguments, outcome);
            calls.add(new RecordedCall(1000 + calls.size(), bundle, routine, arguments, outcome));
        }
        return writer.open(5, List.of(new RecordPart.Earlier(0, 3, 4))).readAllBytes();
    }

    @Test
    void callsComeBackAsTheyWere() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            List<RecordedCall> calls = new ArrayList<>();
            RecordPart part = RecordPart.parse(write(new Random(seed), calls));

            assertThat(part.earlier()).containsExactly(new RecordPart.Earlier(0, 3, 4));
            assertThat(part)
                    .map(RecordPartTest::text)
                    .isEqualTo(calls.stream().map(RecordPartTest::text).toList());
        }
    }

    private static String text(RecordedCall call) {
        return Arrays.deepToString(
                new Object[] {call.number(), call.bundle(), call.routine(), call.arguments(), call.outcome()});
    }

    @Test
    void damageIsRefusedOrReadAsOtherCalls() throws IOException {
        Random random = new Random(1);
        byte[] sound = write(random, new ArrayList<>());
        int refused = 0;
        for (int round = 0; round < 5000; round++) {
            byte[] bytes = Arrays.copyOf(sound, round % 10 == 0 ? 1 + random.nextInt(sound.length) : sound.length);
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            try {
                RecordPart.parse(bytes).forEach(_ -> {});
            } catch (WireException _) {
                refused++;
            }
        }
        assertThat(refused).isBetween(500, 4999);
    }

    @Test
    void aRangeCostsLittleMoreThanItsOutcomesAndALoopOnlyWhatVaries() {
        RecordPartWriter range = new RecordPartWriter(0);
        RecordPartWriter loop = new RecordPartWriter(0);
        for (int index = 0; index < 1000; index++) {
            range.add(BUNDLE, "f", RANGE, index, new byte[9]);
            byte[] arguments = new byte[3000];
            arguments[2000] = (byte) index;
            loop.add(BUNDLE, "f", arguments, new byte[9]);
        }
        assertThat(range.bytes()).isLessThan(11_100);
        assertThat(loop.bytes()).isLessThan(21_000);
    }

    @Test
    void itNamesTheCodeAndContentOfItsCalls() {
        RecordPartWriter writer = new RecordPartWriter(0);
        writer.add(BUNDLE, "f", Envelope.spilled(new Key(3, 4)), Envelope.spilled(new Key(5, 6)));

        assertThat(writer.names()).containsExactly(BUNDLE, new Key(3, 4), new Key(5, 6));
    }
}

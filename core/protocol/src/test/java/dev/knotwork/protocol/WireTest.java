package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Messages are made by reflection, so a new one is tested without a change here. */
class WireTest {
    private static final List<Class<?>> KINDS = kinds(Message.class).toList();
    private static final String ROUTINE = "a.B.c(J)J";
    private static final Submit SUBMIT = new Submit(
            -2,
            300,
            List.of(
                    new Task(new Key(1, 2), ROUTINE, new byte[] {9}, 0, new Ticket(300, 0)),
                    new Task(new Key(1, 2), "é", new byte[0], 1, null),
                    new Task(new Key(1, 2), ROUTINE, new byte[] {7, 8}, 0, new Ticket(300, 2))),
            true);

    /** If this form changes, an older build would misread it: see docs/compatibility.md. */
    private static final String SUBMIT_BYTES =
            "0500b8d884a201feffffffffffffffff01ac0203000000000000000001000000000000000209612e422e63284a"
                    + "294a01090002ac0200010000000000000001000000000000000202c3a900010000020708000102010000315b2751";

    @Example
    void aSubmitKeepsItsBytes() {
        WireWriter atFirstLevel = new WireWriter(0);
        Wire.write(SUBMIT, atFirstLevel);
        assertThat(HexFormat.of().formatHex(atFirstLevel.toArray()))
                .isEqualTo(SUBMIT_BYTES.substring(2, SUBMIT_BYTES.length() - 2 * Integer.BYTES));
        assertThat(Wire.decode(HexFormat.of().parseHex(SUBMIT_BYTES)))
                .usingRecursiveComparison()
                .isEqualTo(SUBMIT);
    }

    @Example
    void tasksShareTheirRoutinesName() {
        List<Task> tasks = ((Submit) Wire.decode(Wire.encode(SUBMIT))).tasks();
        assertThat(tasks.get(2).routine()).isSameAs(tasks.get(0).routine());
    }

    @Example
    void anyDamageToAStoredMessageIsDetected() {
        byte[] good = Wire.encode(SUBMIT);
        for (int i = 0; i < good.length; i++) {
            byte[] flipped = good.clone();
            flipped[i] ^= 0x10;
            for (byte[] bad : List.of(flipped, Arrays.copyOf(good, i))) {
                assertThatThrownBy(() -> Wire.decode(bad)).isInstanceOf(WireException.class);
            }
        }
    }

    @Example
    void aLengthIsNotBelievedBeyondTheBytesThatRemain() {
        for (long length : new long[] {Integer.MAX_VALUE, Long.MAX_VALUE, -1}) {
            WireWriter out = new WireWriter(0);
            Wire.write(new KeyMessage.Saved(new Key(1, 2), new byte[0]), out);
            out.truncate(out.size() - 1);
            out.number(length);
            assertThatThrownBy(() -> Wire.read(new WireReader(out.array(), 0, out.size())))
                    .isInstanceOf(WireException.class);
        }
    }

    @Property(seed = "1", tries = 50)
    void everyMessageComesBackTheSame(@ForAll long seed) {
        Random random = new Random(seed);
        for (Class<?> kind : KINDS) {
            Message message = (Message) any(kind, random);
            assertThat(read(written(message).toArray()))
                    .hasSameClassAs(message)
                    .usingRecursiveComparison()
                    .isEqualTo(message);
        }
    }

    @Property(seed = "2", tries = 1000)
    void mangledBytesGiveAWireExceptionOrASoundMessage(@ForAll long seed) {
        Random random = new Random(seed);
        for (Class<?> kind : KINDS) {
            WireWriter out = written((Message) any(kind, random));
            try {
                byte[] again = written(Wire.read(mangled(out, random))).toArray();
                assertThat(written(read(again)).toArray()).isEqualTo(again);
            } catch (WireException expected) {
                // Any other exception fails the test.
            }
        }
    }

    @Property(seed = "3", tries = 1000)
    void aHelloComesBackTheSameAndAMangledOneDoesNoHarm(@ForAll long seed) {
        Random random = new Random(seed);
        Hello hello = (Hello) any(Hello.class, random);
        WireWriter out = new WireWriter(0);
        Wire.writeHello(hello, out);
        assertThat(Wire.readHello(new WireReader(out.array(), 0, out.size()))).isEqualTo(hello);
        try {
            assertThat(Wire.readHello(mangled(out, random))).hasNoNullFieldsOrProperties();
        } catch (WireException expected) {
            // Any other exception fails the test.
        }
    }

    /** At the last level that has it. */
    private static WireWriter written(Message message) {
        Until until = message.getClass().getAnnotation(Until.class);
        WireWriter out = new WireWriter(0);
        out.speak(until == null ? Level.newest() : until.value());
        Wire.write(message, out);
        return out;
    }

    private static Message read(byte[] bytes) {
        WireReader in = new WireReader(bytes, 0, bytes.length);
        Message message = Wire.read(in);
        assertThat(in.hasMore()).isFalse();
        return message;
    }

    private static WireReader mangled(WireWriter out, Random random) {
        byte[] bytes = Arrays.copyOf(out.array(), random.nextInt(4) == 0 ? 1 + random.nextInt(out.size()) : out.size());
        for (int left = 1 + random.nextInt(3); left > 0; left--) {
            int at = random.nextInt(bytes.length);
            Arrays.fill(bytes, at, Math.min(bytes.length, at + 1 + random.nextInt(5)), (byte) random.nextInt());
        }
        return new WireReader(bytes, 0, bytes.length);
    }

    private static Stream<Class<?>> kinds(Class<?> type) {
        return type.isSealed() ? Stream.of(type.getPermittedSubclasses()).flatMap(WireTest::kinds) : Stream.of(type);
    }

    private static Object any(Type type, Random random) {
        if (type instanceof ParameterizedType generic) {
            List<Object> items = Stream.generate(() -> any(generic.getActualTypeArguments()[0], random))
                    .limit(random.nextInt(6))
                    .toList();
            return generic.getRawType() == Optional.class ? items.stream().findFirst() : items;
        }
        Class<?> kind = (Class<?>) type;
        if (kind == Task.class) {
            return anyTask(random);
        } else if (kind == WorkMessage.Answers.class) {
            long run = random.nextLong();
            return new WorkMessage.Answers(
                    run,
                    Stream.generate(() -> new WorkMessage.Answer(
                                    run, new Ticket(random.nextInt(3), random.nextInt()), (byte[])
                                            any(byte[].class, random)))
                            .limit(random.nextInt(9))
                            .toList());
        } else if (kind == Stripes.class) {
            int count = random.nextInt(1, 4);
            return new Stripes(
                    IntStream.range(0, 3 * count)
                            .mapToObj(port -> new Address("host", port))
                            .toList(),
                    count,
                    random.nextInt(1, 17));
        } else if (kind == CrashCount.class) {
            return CrashCount.values().get(random.nextInt(CrashCount.values().size()));
        } else if (kind.isEnum()) {
            return kind.getEnumConstants()[random.nextInt(kind.getEnumConstants().length)];
        } else if (kind.isRecord()) {
            return anyRecord(kind, random);
        } else if (kind.isSealed()) {
            return any(kind.getPermittedSubclasses()[random.nextInt(kind.getPermittedSubclasses().length)], random);
        }
        return switch (kind.getSimpleName()) {
            case "long", "Long" -> random.nextLong() >> random.nextInt(64);
            case "int", "Integer" -> random.nextInt() >> random.nextInt(32);
            case "boolean" -> random.nextBoolean();
            case "double" -> random.nextGaussian();
            case "String" -> "x€😀".repeat(random.nextInt(30));
            default -> {
                byte[] bytes = new byte[random.nextInt(1 << random.nextInt(9))];
                random.nextBytes(bytes);
                yield bytes;
            }
        };
    }

    /** Bundles, routines and jobs come from small sets, so that they repeat within a list. */
    private static Task anyTask(Random random) {
        if (random.nextInt(4) == 0) {
            Supplier<byte[]> bytes = () -> (byte[]) any(byte[].class, random);
            int size = random.nextInt(1, 6);
            Block block = random.nextBoolean()
                    ? Block.Listed.of(Stream.generate(bytes).limit(size).toList())
                    : new Block.Counted(new Template(bytes.get(), bytes.get()), random.nextInt() >> 1, size);
            Task span =
                    Task.span(new Key(0, 0), "routine0", block, new Ticket(random.nextInt(2), random.nextInt(1000)));
            return random.nextBoolean() ? span : span.after(Loss.NO_DEATH, 3);
        }
        return new Task(
                new Key(random.nextInt(2), 0),
                "routine" + random.nextInt(2),
                (byte[]) any(byte[].class, random),
                random.nextInt(),
                random.nextBoolean() ? null : new Ticket(random.nextInt(3) - 1, random.nextInt()));
    }

    private static Object anyRecord(Class<?> kind, Random random) {
        RecordComponent[] fields = kind.getRecordComponents();
        try {
            return kind.getConstructor(
                            Stream.of(fields).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(Stream.of(fields)
                            .map(field -> any(field.getGenericType(), random))
                            .toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}

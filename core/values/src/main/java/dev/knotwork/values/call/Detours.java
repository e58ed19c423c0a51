package dev.knotwork.values.call;

import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.form.Keying;
import dev.knotwork.values.form.Originals;
import dev.knotwork.values.form.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a first answer, with the {@link OtherKey}s that their caller has made. It has fields that a copy lacks.
 *
 * @param own what a body is given
 * @param keying that of their lasting key
 */
record Detours(byte[] own, List<Detour> all, Keying keying) {
    /** No arguments have this kind otherwise. */
    private static final int KIND = Envelope.ALIASING;

    /** In the place of a number, before a constant's names. */
    private static final int NAMED = -2;

    /**
     * @param numbers for each object that the key numbers, its number in the body's arguments, or -1
     * @param names those of the objects that are constants in the body's arguments, by their numbers here
     */
    record Detour(byte[] keyed, boolean isReleased, List<Integer> numbers, Map<Integer, byte[]> names) {
        /** The same key, for a worker whose copy of the arguments has these objects. */
        OtherKey among(List<@Nullable Object> own, Values values) {
            List<@Nullable Object> objects = new ArrayList<>();
            numbers.forEach(number -> objects.add(number >= 0 && number < own.size() ? own.get(number) : null));
            names.forEach((number, name) -> values.named(name).forEach(constant -> objects.set(number, constant)));
            return new OtherKey(keyed, isReleased, objects);
        }
    }

    static Arguments write(Arguments own, List<OtherKey> keys, Values values) {
        own.awaitDurable();
        Originals numbers = new Originals(own.inOrder());
        ByteSink out = new ByteSink(values.store, KIND, Values.MAX_VALUE_BYTES);
        writeEncoding(out, own.bytes());
        out.writeNumber(keys.size());
        for (OtherKey key : keys) {
            writeEncoding(out, key.keyed());
            out.writeByte(key.isReleased() ? 1 : 0);
            out.writeNumber(key.objects().size());
            for (Object object : key.objects()) {
                int number = object == null ? -1 : numbers.numberOf(object);
                byte[] names = object == null || number >= 0 ? null : values.namesOf(object);
                out.writeNumber(names == null ? number : NAMED);
                if (names != null) {
                    out.writeBytes(names);
                }
            }
        }
        Arguments sent = new Arguments(out.finish(), own.numbered, own.proxies, List.of(), null);
        sent.refs = own.refs;
        sent.bulk = own.bulk;
        sent.ownBytes = own.ownBytes;
        return sent;
    }

    /** Marks arguments as {@link Keying#IN_ANY_ORDER}, by a list of no keys, which no caller sends. */
    static byte[] inAnyOrder(byte[] arguments, ChunkStore store) {
        ByteSink out = new ByteSink(store, KIND, Values.MAX_VALUE_BYTES);
        writeEncoding(out, arguments);
        out.writeNumber(0);
        return out.finish();
    }

    /** Puts one encoding inside another, which keeps alive the content that it names. */
    static void writeEncoding(ByteSink out, byte[] encoded) {
        out.writeBytes(encoded);
        Envelope.names(encoded).forEach(out::keepAlive);
    }

    static byte[] readEncoding(ByteSource in) {
        return HeldNames.holdNamesIn(in.readBytes());
    }

    static Detours read(byte[] arguments, ChunkStore store) {
        if (Envelope.kind(arguments) != KIND) {
            return new Detours(arguments, List.of(), Keying.USUAL);
        }
        ByteSource in = new ByteSource(arguments, store);
        byte[] own = readEncoding(in);
        List<Detour> all =
                Stream.generate(() -> readDetour(in)).limit(in.readCount()).toList();
        if (!all.isEmpty()) {
            return new Detours(own, all, Keying.USUAL);
        }
        Detours inner = read(own, store);
        return new Detours(inner.own, inner.all, Keying.IN_ANY_ORDER);
    }

    private static Detour readDetour(ByteSource in) {
        Detour detour = new Detour(readEncoding(in), in.readByte() != 0, new ArrayList<>(), new HashMap<>());
        for (int i = 0, count = in.readCount(); i < count; i++) {
            int number = in.readInt();
            detour.numbers.add(number == NAMED ? -1 : number);
            if (number == NAMED) {
                detour.names.put(i, in.readBytes());
            }
        }
        return detour;
    }
}

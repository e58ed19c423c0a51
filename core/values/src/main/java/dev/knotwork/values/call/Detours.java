package dev.knotwork.values.call;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.form.Originals;
import dev.knotwork.values.form.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of a first answer, with other encodings of them that only their caller can make, and under which an answer
 * may have been saved.
 *
 * @param own what a body is given
 * @param isExact whether that shows more than a key by the rules of release 0.1.0 would
 */
public record Detours(byte[] own, boolean isExact, List<Detour> all) {
    /** No arguments have this kind otherwise. */
    private static final int KIND = Envelope.ALIASING;

    /** In the place of a number, before a constant's names. */
    private static final int NAMED = -2;

    /**
     * @param showsLess whether other arguments have these bytes too, so that only an earlier release's answer counts. If not, they are as under an earlier list of caches, and cannot be decoded.
     * @param numbers for each object that they number, its number in the body's arguments, or -1
     * @param names those of the objects that are copied here and are constants in the body's arguments, by their numbers here
     */
    public record Detour(byte[] arguments, boolean showsLess, List<Integer> numbers, Map<Integer, byte[]> names) {
        static Detour of(Arguments other, boolean showsLess, Arguments own) {
            other.awaitDurable();
            Originals numbers = new Originals(own.inOrder());
            return new Detour(
                    other.bytes(),
                    showsLess,
                    other.inOrder().stream()
                            .map(object -> object == null ? -1 : numbers.numberOf(object))
                            .toList(),
                    new HashMap<>());
        }

        static Detour ofCopies(Arguments copies, Arguments own, Values values) {
            Detour detour = of(copies, true, own);
            List<@Nullable Object> objects = copies.inOrder();
            for (int i = 0; i < objects.size(); i++) {
                Object object = objects.get(i);
                byte[] names = object == null || detour.numbers.get(i) >= 0 ? null : values.namesOf(object);
                if (names != null) {
                    detour.names.put(i, names);
                }
            }
            return detour;
        }
    }

    /** @param makers the code that made constants whose content no encoding shows. It is only there for the key. */
    static Arguments write(Arguments own, boolean isExact, List<Detour> all, List<Key> makers, ChunkStore store) {
        own.awaitDurable();
        ByteSink out = new ByteSink(store, KIND, Values.MAX_VALUE_BYTES);
        writeEncoding(out, own.bytes(), isExact);
        out.writeNumber(all.size());
        for (Detour detour : all) {
            writeEncoding(out, detour.arguments, detour.showsLess);
            out.writeNumber(detour.numbers.size());
            for (int i = 0; i < detour.numbers.size(); i++) {
                byte[] names = detour.names.get(i);
                out.writeNumber(names == null ? detour.numbers.get(i) : NAMED);
                if (names != null) {
                    out.writeBytes(names);
                }
            }
        }
        for (Key code : makers) {
            out.writeFixed(code.high());
            out.writeFixed(code.low());
        }
        return new Arguments(out.finish(), own.numbered, own.proxies, List.of(), null);
    }

    private static void writeEncoding(ByteSink out, byte[] encoded, boolean flag) {
        out.writeBytes(encoded);
        out.writeByte(flag ? 1 : 0);
        Envelope.names(encoded).forEach(out::keepAlive);
    }

    /** Returns null if these arguments have none. */
    static @Nullable Detours read(byte[] arguments, ChunkStore store) {
        if (Envelope.kind(arguments) != KIND) {
            return null;
        }
        ByteSource in = new ByteSource(arguments, store);
        return new Detours(
                readEncoding(in),
                in.readByte() != 0,
                Stream.generate(() -> readDetour(in)).limit(in.readCount()).toList());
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

    private static byte[] readEncoding(ByteSource in) {
        return HeldNames.holdNamesIn(in.readBytes());
    }

    /** Arguments with the same key, for a step that is only to look for an answer, and never to have a body run. */
    public static byte[] asQuery(byte[] arguments) {
        return Recomputable.marked(arguments);
    }

    public static boolean isQuery(byte[] arguments) {
        return Recomputable.is(arguments);
    }

    public static byte[] withoutQuery(byte[] arguments) {
        return Recomputable.unmarked(arguments);
    }
}

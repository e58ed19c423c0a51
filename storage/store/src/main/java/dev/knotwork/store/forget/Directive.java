package dev.knotwork.store.forget;

import dev.knotwork.store.log.Frame;
import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** An entry of a {@link Forgetting}. {@link Frame.Kind} says what each kind does, and which fields it uses. */
record Directive(Frame.Kind kind, long ticket, long time, long sweptBefore, List<Key> keys) {
    static Directive retire(long ticket, long before) {
        return new Directive(Frame.Kind.RETIRE, ticket, before, 0, List.of());
    }

    static Directive fence(long ticket) {
        return new Directive(Frame.Kind.FENCE, ticket, 0, 0, List.of());
    }

    /** @param now dates the copies. A step cannot end within one millisecond, so they must not all share one. */
    static Directive keep(long ticket, long now, List<Key> keys) {
        return new Directive(Frame.Kind.KEEP, ticket, now, 0, keys);
    }

    static Directive cut(long ticket, long before, long sweptBefore) {
        return new Directive(Frame.Kind.CUT, ticket, before, sweptBefore, List.of());
    }

    static Directive mended(long ticket, long now) {
        return new Directive(Frame.Kind.MENDED, ticket, now, 0, List.of());
    }

    static Directive startAfresh(long mendedAt) {
        return new Directive(Frame.Kind.START_AFRESH, 0, mendedAt, 0, List.of());
    }

    static Directive trim(long before) {
        return new Directive(Frame.Kind.TRIM, 0, before, 0, List.of());
    }

    static Directive of(Frame frame) {
        ByteBuffer body = frame.body().duplicate();
        return new Directive(
                frame.kind(),
                body.getLong(),
                frame.time(),
                body.getLong(),
                Stream.generate(() -> new Key(body.getLong(), body.getLong()))
                        .limit(frame.count())
                        .toList());
    }

    byte[] toEntry() {
        ByteBuffer body = ByteBuffer.allocate(2 * Long.BYTES + keys.size() * Key.BYTES);
        body.putLong(ticket).putLong(sweptBefore);
        keys.forEach(key -> body.putLong(key.high()).putLong(key.low()));
        return Frame.of(kind, keys.size(), time, body.flip()).toEntry();
    }
}

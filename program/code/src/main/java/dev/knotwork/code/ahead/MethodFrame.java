package dev.knotwork.code.ahead;

import org.jspecify.annotations.Nullable;

/** One method's locals and operands. As in the JVM, a {@code long} or a {@code double} is in the second of two slots. */
final class MethodFrame {
    final Code code;
    final Op[] ops;
    final @Nullable Object[] slots;

    /** The first free slot. */
    int top;

    /** The next instruction. Past the last one, the method has returned and its result is on top. */
    int position;

    MethodFrame(Code code) {
        this(code, new Object[code.locals + code.stack], code.locals);
    }

    private MethodFrame(Code code, @Nullable Object[] slots, int top) {
        this.code = code;
        this.ops = code.ops();
        this.slots = slots;
        this.top = top;
    }

    static MethodFrame entering(Code code, @Nullable Object[] arguments) {
        MethodFrame frame = new MethodFrame(code);
        for (int i = 0, end = 0; i < arguments.length; i++) {
            end += Kinds.slots(code.parameters[i]);
            frame.slots[end - 1] = arguments[i];
        }
        return frame;
    }

    MethodFrame copyAt(int next) {
        MethodFrame copy = new MethodFrame(code, slots.clone(), top);
        copy.position = next;
        return copy;
    }

    boolean hasReturned() {
        return position == ops.length;
    }

    /** Makes it stand for another frame at the same place too. Returns whether that made anything unknown. */
    boolean merge(MethodFrame other) {
        boolean changed = false;
        for (int i = 0; i < top; i++) {
            Object merged = Unknown.either(slots[i], other.slots[i]);
            changed |= merged != slots[i] && !(slots[i] instanceof Unknown);
            slots[i] = merged;
        }
        return changed;
    }

    void push(@Nullable Object value) {
        slots[top++] = value;
    }

    void push(@Nullable Object value, char kind) {
        for (int i = Kinds.slots(kind); i > 0; i--) {
            push(value);
        }
    }

    @Nullable
    Object pop() {
        return slots[--top];
    }

    @Nullable
    Object pop(char kind) {
        if (kind == 'V') {
            return null;
        }
        Object value = slots[top - 1];
        top -= Kinds.slots(kind);
        return value;
    }

    @Nullable
    Object[] pop(char[] kinds) {
        @Nullable Object[] values = new Object[kinds.length];
        for (int i = kinds.length - 1; i >= 0; i--) {
            values[i] = pop(kinds[i]);
        }
        return values;
    }

    /** Copies the top slots to beneath so many more. */
    void duplicate(int count, int beneath) {
        int from = top - count - beneath;
        System.arraycopy(slots, from, slots, from + count, count + beneath);
        System.arraycopy(slots, top, slots, from, count);
        top += count;
    }
}

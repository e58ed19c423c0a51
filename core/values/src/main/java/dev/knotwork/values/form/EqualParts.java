package dev.knotwork.values.form;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Finds the immutable parts of one value that encode alike, so that its encoding does not show which of them are one
 * object. Parts are compared by their outlines, in which each part of their own is only a number, so each is walked once.
 */
final class EqualParts {
    private final IdentityHashMap<Object, Integer> numbers = new IdentityHashMap<>();
    private final Outlines byOutline = new Outlines();
    private final List<Class<?>> classes = new ArrayList<>();
    private final List<Object> firsts = new ArrayList<>();

    /** For each number of a flat record, one more than its number in the encoding, once it has been written. */
    private int[] written = new int[0];

    /** Whether the encoding has referred back to a part in place of one like it, or of itself. */
    boolean hasRepeats;

    /** The first part that was seen to be like this one. */
    Object firstLike(Object part, Forms.Binding binding, Encoder out) {
        return firsts.get(numberOf(part, binding, out));
    }

    /** Parts that are alike have one number. */
    int numberOf(Object part, Forms.Binding binding, Encoder out) {
        if (isFlat(binding)) {
            byte[] outline = SideWalks.outlineOf(out, part);
            int next = firsts.size(); // A long string in it may have taken a number.
            int first = byOutline.putIfAbsent(outline, next);
            if (first == next) {
                firsts.add(part);
            }
            return first;
        }
        int own = firsts.size();
        Integer known = numbers.putIfAbsent(part, own);
        if (known != null) {
            return known;
        }
        firsts.add(part); // In a cycle, it stands for itself meanwhile.
        int first = (hasIdentity(binding) && !KeptObjects.isMerged(out, binding)) || isNanHolder(part, binding, out)
                ? own
                : byOutline.putIfAbsent(SideWalks.outlineOf(out, part), own);
        if (first != own) {
            numbers.put(part, first);
        }
        return first;
    }

    /** Outlines share one list of classes, so that none spells a name out. */
    int numberOf(Class<?> type) {
        if (!classes.contains(type)) {
            classes.add(type);
        }
        return classes.indexOf(type);
    }

    /** A flat record's number in the encoding, or -1 if none like it has been written. */
    int writtenAs(int number) {
        return number < written.length ? written[number] - 1 : -1;
    }

    void noteWritten(int number, int inEncoding) {
        written = number < written.length ? written : Arrays.copyOf(written, 2 * number + 1);
        written[number] = inEncoding + 1;
    }

    /** A record of numbers, strings and dates is outlined again more quickly than it is looked up by its identity. */
    static boolean isFlat(Forms.Binding binding) {
        return binding.form() instanceof RecordForm record && record.isFlat;
    }

    private static boolean isNanHolder(Object part, Forms.Binding binding, Encoder out) {
        return binding.form().equalsOnlyItself(part) && NanHolders.canBeKept(out.values);
    }

    private static boolean hasIdentity(Forms.Binding binding) {
        Form form = binding.form();
        return form.nature == Form.Nature.MUTABLE || form instanceof LambdaForm || binding.view() != Views.Kind.NONE;
    }

    /** Gives the bytes that {@link Encoder#writeOnce} would. */
    void writeFlat(Encoder out, Object record, Forms.Binding binding, Slot slot) {
        int like = numberOf(record, binding, out);
        int earlier = writtenAs(like);
        if (earlier < 0) {
            out.writeWhole(record, binding, slot, false);
            noteWritten(like, out.finished++);
        } else {
            out.writeAgain(earlier);
        }
    }
}

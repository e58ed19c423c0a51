package dev.knotwork.client;

import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Template;
import dev.knotwork.values.form.ValueSurvey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Neighbouring items of a map, with their calls' arguments in one block. None of the items can change. */
record Row<T extends @Nullable Object>(List<T> items, MapCalls.Form form, Block block) {
    /** Takes the next items, up to so many. It is null, and takes none, if the first must go singly. */
    static <T extends @Nullable Object> @Nullable Row<T> take(UnsentItems<T> unsent, int most, MapCalls calls) {
        List<T> items = unsent.takeIndexes(most);
        try {
            items = items.isEmpty() ? Collections.singletonList(unsent.next()) : items;
            ValueSurvey first = calls.survey(items.getFirst());
            if (!isFixed(first)) {
                unsent.putBack(items);
                return null;
            }
            var _ = calls.encode(
                    calls.formFor(first), items.getFirst()); // That tells whether what is captured is large.
            MapCalls.Form form = calls.formFor(first);
            Block counted = items instanceof IndexRange range ? count(range, form, calls) : null;
            if (counted != null) {
                return new Row<>(items, form, counted);
            }
            unsent.putBack(items);
            items = List.of();
            return list(unsent, Math.min(most, Submit.MAX_TASKS), form, calls);
        } catch (RuntimeException metAgainInItsTurn) {
            unsent.putBack(items);
            return null;
        }
    }

    /** A block from which workers make the arguments, if those fit a template. */
    private static @Nullable Block count(IndexRange range, MapCalls.Form form, MapCalls calls) {
        Template template = Template.of(
                index -> {
                    Arguments encoded = calls.encode(form, index);
                    encoded.awaitDurable();
                    return encoded.bytes();
                },
                range.first,
                range.getLast());
        return template == null ? null : new Block.Counted(template, range.first, range.size());
    }

    private static <T extends @Nullable Object> @Nullable Row<T> list(
            UnsentItems<T> unsent, int most, MapCalls.Form form, MapCalls calls) {
        List<T> items = new ArrayList<>();
        List<byte[]> encoded = new ArrayList<>();
        try {
            for (int room = Submit.MAX_BYTES / 2; items.size() < most && room > 0 && unsent.hasNext(); ) {
                items.add(unsent.next());
                Arguments next = calls.encode(form, items.getLast());
                if (next.bytes().length > Template.MOST_BYTES
                        || !(next.isFlat() || (next.isDurable() && isFixed(calls.survey(items.getLast()))))) {
                    break;
                }
                encoded.add(next.bytes());
                room -= next.bytes().length;
            }
        } catch (RuntimeException _) {
            // The next item goes singly, and meets it again in its turn.
        }
        unsent.putBack(items.subList(encoded.size(), items.size()));
        return encoded.isEmpty() ? null : new Row<>(items.subList(0, encoded.size()), form, Block.Listed.of(encoded));
    }

    /** Whether it cannot change, and is too small to name any content. */
    private static boolean isFixed(ValueSurvey item) {
        return item.objects().isEmpty() && item.refs().isEmpty() && item.bytes() <= Template.MOST_BYTES;
    }
}

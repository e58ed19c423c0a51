package dev.knotwork.cli.past;

import static java.util.stream.Collectors.joining;

import dev.knotwork.driver.PastCall;
import dev.knotwork.values.show.Preview;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A past call in one line. */
final class CallText {
    private static final int MOST_CHARS = 70;

    /** An argument this short is shown, even if its parent had it. */
    private static final int PLAIN_CHARS = 24;

    private CallText() {}

    /** As {@code --child} takes it. */
    static String pathOf(PastCall call) {
        return call.path().stream().map(String::valueOf).collect(joining(","));
    }

    /** @param followsParent whether its parent is shown above it, so that what that has passed on needs only a name */
    static String inShort(PastCall call, boolean followsParent) {
        PastCall parent = followsParent ? call.parent() : null;
        List<@Nullable Object> given = parent == null ? List.of() : parent.arguments();
        StringJoiner text = new StringJoiner(", ", " with ", "").setEmptyValue("");
        for (Object argument : call.arguments()) {
            String preview = call.preview(argument);
            text.add(
                    parent == null || preview.length() <= PLAIN_CHARS
                            ? Preview.clip(preview, MOST_CHARS)
                            : IntStream.range(0, given.size())
                                    .filter(place -> preview.equals(call.preview(given.get(place)))
                                            && Changes.areNone(given.get(place), argument))
                                    .mapToObj(parent.argumentNames()::get)
                                    .findFirst()
                                    .orElse(Preview.clip(preview, 2 * MOST_CHARS)));
        }
        return call.function().label() + text;
    }
}

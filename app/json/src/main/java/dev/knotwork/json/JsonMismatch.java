package dev.knotwork.json;

import java.util.ArrayList;
import java.util.List;

/** JSON that is not of its type, or a value that JSON cannot hold. */
final class JsonMismatch extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MOST_PLACES = 12;

    private final transient List<String> places = new ArrayList<>();

    JsonMismatch(String why) {
        super(why, null, false, false);
    }

    /** Notes the part of a larger value in which it happened, from the inside out. */
    JsonMismatch within(String place) {
        if (places.size() < MOST_PLACES) {
            places.add(place);
        }
        return this;
    }

    String explain() {
        return getMessage() + (places.isEmpty() ? "" : " (in " + String.join(" of ", places) + ")");
    }
}

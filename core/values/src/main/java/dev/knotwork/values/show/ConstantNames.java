package dev.knotwork.values.show;

import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Encoder;
import dev.knotwork.values.form.Holdings;
import dev.knotwork.values.form.Holdings.Place;
import dev.knotwork.values.form.Values;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names in text for the objects that static fields lead to: the field, and the number of a path from it unless the field
 * holds the object itself. One thread at a time may use it.
 */
public final class ConstantNames {
    private static final Pattern NAME = Pattern.compile("(.+)\\.([^.#]+)(?:#(\\p{XDigit}{1,16}))?");

    private final Values values;
    private final Encoder walk;

    public ConstantNames(Values values) {
        this.values = values;
        this.walk = new Encoder(values, Envelope.VALUE);
    }

    /** Null if an encoding would not name it either. */
    public @Nullable String nameOf(Object value) {
        List<Place> places;
        try {
            places = values.constants.find(
                    value, values.forms.bind(value.getClass()).form(), walk);
        } catch (Refusal _) {
            return null; // No call can have returned it, or take it.
        }
        if (places == null) {
            return null;
        }
        Place place = places.getFirst();
        return place.holdings().name.owner() + "." + place.holdings().name.name()
                + (place.path() == Holdings.ITSELF ? "" : "#" + Long.toHexString(place.path()));
    }

    /** What this JVM has under the name, or null. */
    public static @Nullable Object find(Values values, String name) {
        Matcher parts = NAME.matcher(name);
        if (!parts.matches()) {
            return null;
        }
        Encoder out = new Encoder(values, Envelope.VALUE);
        out.writeNumber(1);
        out.writeString(parts.group(1));
        out.writeString(parts.group(2));
        out.writeNumber(parts.group(3) == null ? Holdings.ITSELF : Long.parseUnsignedLong(parts.group(3), 16));
        return values.named(out.finish()).stream().findFirst().orElse(null);
    }
}

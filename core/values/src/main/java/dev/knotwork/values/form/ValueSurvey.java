package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a value is like at one moment. Taking it stores nothing.
 *
 * @param objects those in it that have an identity, compared by that.
 * @param bytes the size of its encoding, with the content of the {@code Ref}s that nobody had passed before
 * @param mayChange whether it has such an object, a constant that can change, or a {@code Ref}
 * @param hasOwnCaches whether the program's own code may write to it while only reading it
 */
public record ValueSurvey(
        Key digest, Set<Object> objects, long bytes, List<Ref<?>> refs, boolean mayChange, boolean hasOwnCaches) {
    /** Whether one of these is in the content of its {@code Ref}s, as far as this process has that. */
    public boolean holdsInRef(Set<Object> others) {
        return !others.isEmpty() && RefsMet.under(refs).stream().anyMatch(met -> overlap(met.places.objects(), others));
    }

    /** Whether the contents of these values' {@code Ref}s have {@link RefTies}, which only one encoding of them all can keep. */
    public static boolean haveTiedRefs(Values values, List<ValueSurvey> surveys) {
        List<ValueSurvey> holders =
                surveys.stream().filter(each -> !each.refs.isEmpty()).toList();
        return holders.size() > 1
                && values.ties.areTied(
                        holders.stream().flatMap(each -> each.refs.stream()).toList());
    }

    static boolean overlap(Set<Object> some, Set<Object> others) {
        return some.size() > others.size()
                ? overlap(others, some)
                : some.stream().anyMatch(others::contains);
    }

    /** Whether it has a view that an encoding may have cut off from what it viewed. */
    public boolean holdsView() {
        return objects.stream().anyMatch(object -> switch (Views.kindOf(object.getClass())) {
            case NODE, PARTIAL -> true;
            case SORTED_SET -> Views.isRangeOfSet(object);
            case NONE, WHOLE -> false;
        });
    }

    /** @param purpose begins the message if the value cannot be encoded */
    public static ValueSurvey of(Values values, @Nullable Object value, String purpose) {
        try {
            return Depth.walk(() -> {
                Encoder out = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
                out.write(value, Slot.ANY);
                long bytes = out.position() + out.newContentBytes;
                Key digest = Key.ofContent(out.finish());
                Map<Object, Integer> numbered = out.numbered();
                Set<Object> objects = numbered == null ? Set.of() : numbered.keySet();
                boolean mayChange = !objects.isEmpty()
                        || out.hasChangeableConstant
                        || !out.refs().isEmpty();
                return new ValueSurvey(digest, objects, bytes, out.refs(), mayChange, out.hasOwnCaches);
            });
        } catch (RuntimeException e) {
            throw Refusal.explain(purpose, e);
        }
    }
}

package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramClasses;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of ordinary objects that release 0.1.0 wrote, which guesses from a class's code what can be left out.
 *
 * <p>A first answer cannot be computed again, and its key holds its arguments in that encoding. So it is looked for there,
 * but only after a copy that was made by it has proved to be like them. No function is given such a copy.
 */
public final class ReleasedEncoding {
    public final Values values;

    /** The name that each {@code Ref} has in this encoding. */
    private final Cache<Ref<?>, Key> names =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final Cache<Ref<?>, Boolean> keptRefs =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

    private final Runnable release = names::invalidateAll;

    ReleasedEncoding(Values values) {
        this.values = values;
        HeldNames.onRelease(release);
    }

    /** An argument that it already passes by its digest has been judged before. */
    public boolean keepsArguments(@Nullable Object[] arguments) {
        return keeps(Arrays.stream(arguments)
                .filter(argument -> values.large.recall(argument) == null)
                .toArray());
    }

    /** Why the key that an earlier release made for these arguments cannot be known, or null if it can. */
    public @Nullable String doubtAbout(@Nullable Object[] arguments, Inventory inventory) {
        if (values.listedCaches().size() > ProgramClasses.MOST_ENTRIES_COMBINED) {
            return "its keys from before the upgrade hold the list of caches as it was then";
        }
        if (!keepsArguments(arguments) || !inventory.refs.stream().allMatch(this::keepsContent)) {
            return "earlier releases passed these arguments in another form";
        }
        for (ObjectForm form : inventory.forms) {
            if (!form.listedCaches.isEmpty() || passedMoreOf(form)) {
                return "an earlier release may have passed a cache of " + form.type.getTypeName() + " with it";
            }
        }
        if (inventory.hasMemos) {
            return "an earlier release passed a constant in another form once it had memoized a value";
        }
        if (inventory.hasChanceOrder) {
            return "an earlier release's key shows the order that a hash table in its arguments happened to have";
        }
        // The release after 0.1.0 distrusted this encoding of a value that was in two places and had a serial proxy.
        boolean hasProxies = inventory.forms.stream()
                .anyMatch(form -> form.isLibrary() && SerialHooks.inherited(form.type, "writeReplace") != null);
        for (ObjectForm form : inventory.repeated) {
            Form then = formOf(form);
            if (then != null
                    && then.nature == Form.Nature.FIXED
                    && (hasProxies
                            || isLarge(arguments)
                            || inventory.refs.stream().anyMatch(ref -> isLarge(ref.get())))) {
                return "an earlier release may have made several of one " + form.type.getTypeName()
                        + " in its arguments";
            }
        }
        return showsSharing(arguments) || inventory.refs.stream().anyMatch(ref -> showsSharing(ref.get()))
                ? "an earlier release's key shows which equal parts of these large arguments were one object"
                : null;
    }

    /** Whether an equal value could have had another key. */
    private boolean showsSharing(@Nullable Object value) {
        try {
            return Depth.walk(() -> {
                Encoder out = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0).mergingEqual(true);
                out.write(value, Slot.ANY);
                return out.equalParts().hasRepeats;
            });
        } catch (Refusal _) {
            return true;
        }
    }

    private @Nullable Form formOf(ObjectForm current) {
        try {
            return values.forms.bind(current.type).form();
        } catch (Refusal _) {
            return null;
        }
    }

    private boolean passedMoreOf(ObjectForm form) {
        return formOf(form) instanceof ReleasedObjectForm then
                && form.layout.entries.stream()
                        .filter(entry ->
                                entry.role() != FieldLayout.Role.LAZY && !form.layout.state.contains(entry.member()))
                        .anyMatch(entry ->
                                then.state().stream().anyMatch(member -> member.field.equals(entry.member().field)));
    }

    /** Whether its encoding shows which equal parts are one object. */
    private boolean isLarge(@Nullable Object value) {
        try {
            return Depth.walk(() -> {
                Encoder out = new Encoder(values, null, Envelope.VALUE, ChunkStore.MAX_BYTES, 0);
                out.write(value, Slot.ANY);
                return out.position() > ChunkStore.MAX_BYTES;
            });
        } catch (Refusal _) {
            return true;
        }
    }

    private boolean keepsContent(Ref<?> ref) {
        Boolean known = keptRefs.getIfPresent(ref);
        if (known == null) {
            known = keeps(ref.get());
            keptRefs.put(ref, known);
        }
        return known;
    }

    /** Whether it loses nothing of this value. The content of each {@code Ref} is judged by itself, when it is named. */
    private boolean keeps(@Nullable Object value) {
        try {
            Object copy = Depth.<@Nullable Object>walk(() -> {
                Copies.Scratch store = new Copies.Scratch();
                Encoder out = new Encoder(values, store, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
                out.write(value, Slot.ANY);
                return new Decoder(values.current(), out.finish(), store).read(Slot.ANY);
            });
            return likenessOf(copy).equals(likenessOf(value));
        } catch (Refusal _) {
            return false;
        }
    }

    private Key likenessOf(@Nullable Object value) {
        return Depth.walk(() -> {
            Encoder out = new Encoder(values.current(), null, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
            out.naming = Constants.Naming.AS_RELEASED;
            out.mergingEqual(true).skipUnseen();
            out.write(value, Slot.ANY);
            return Key.ofContent(out.finish());
        });
    }

    /** @param current the name of the {@code Ref}'s content, which is stored under that name already */
    Key nameOf(Ref<?> ref, Key current) {
        Key name = names.getIfPresent(ref);
        if (name == null) {
            Object content = ref.get();
            name = current.equals(tryDigest(content)) || !keepsContent(ref)
                    ? current
                    : Depth.walk(() -> values.refs.store(content, 0));
            HeldNames.hold(name);
            names.put(ref, name);
        }
        return name;
    }

    private @Nullable Key tryDigest(@Nullable Object content) {
        try {
            return values.refs.digest(content);
        } catch (Refusal _) {
            return null;
        }
    }
}

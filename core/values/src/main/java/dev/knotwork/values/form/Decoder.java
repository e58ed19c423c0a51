package dev.knotwork.values.form;

import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The mirror of {@link Encoder}. */
public final class Decoder extends ByteSource {
    private static final Object[] NO_ARGUMENTS = {};

    final Values values;
    private int depth;
    private int mutablesRead;
    private @Nullable List<@Nullable Object> remembered;
    private @Nullable List<Form> classes;
    private Object[] arguments = NO_ARGUMENTS;

    public Decoder(Values values, byte[] encoded) {
        super(encoded, values.store);
        this.values = values;
    }

    /** A count that stands still for as long as all that is read is deeply immutable. */
    int mutablesRead() {
        return mutablesRead;
    }

    /** The objects that have been given numbers, in order, or null if all so far is deeply immutable. */
    public @Nullable List<@Nullable Object> numbered() {
        return mutablesRead == 0 ? null : remembered;
    }

    /** Gives it the caller's objects that a result may refer to. */
    public void referTo(Map<Object, Integer> numbered) {
        Object[] inOrder = new Object[numbered.size()];
        numbered.forEach((object, number) -> inOrder[number] = object);
        arguments = inOrder;
    }

    public @Nullable Object read(Slot slot) {
        if (slot.primitive != null) {
            return slot.primitive.read(this);
        }
        long start = position();
        int tag = readByte();
        if (tag == Form.NULL) {
            return null;
        }
        if (tag == Form.AGAIN) {
            mutablesRead++;
            return remembered().get(readInt());
        }
        if (tag == Form.ARGUMENT) {
            mutablesRead++;
            return arguments[readInt()];
        }
        Form form = switch (tag) {
            case Form.DECLARED -> slot.bind(slot.type, values.forms).form();
            case Form.NAMED -> readClass();
            default -> Forms.builtIn(tag);
        };
        Depth.check(++depth);
        Object value = form.read(this, slot);
        depth--;
        if (form.nature == Form.Nature.MUTABLE) {
            mutablesRead++;
        }
        if (form.isRemembered(value, start)) {
            remembered().add(value);
        }
        return value;
    }

    private List<@Nullable Object> remembered() {
        if (remembered == null) {
            remembered = new ArrayList<>(2);
        }
        return remembered;
    }

    private Form readClass() {
        if (classes == null) {
            classes = new ArrayList<>();
        }
        int index = readInt();
        if (index >= 0) {
            return classes.get(index);
        }
        Form form = values.forms.bind(values.forms.load(readString())).form();
        if (form.shape() != readInt()) {
            throw new Refusal("it was made with a different version of " + form.type.getTypeName());
        }
        classes.add(form);
        return form;
    }
}

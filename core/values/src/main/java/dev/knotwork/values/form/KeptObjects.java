package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Writes the objects whose identity the reader must keep: constants, arguments, and those met before. */
final class KeptObjects {
    private KeptObjects() {}

    /** Writes a constant, or an object that must stay one although it is not mutable itself, and says whether this is one. */
    static boolean writeWithIdentity(Encoder out, Object value, Forms.Binding binding, Slot slot) {
        Form form = binding.form();
        boolean tied = form.isTied(value);
        if (!tied
                && form.nature != Form.Nature.MUTABLE
                && !(form instanceof ObjectForm)
                && !(out.bulk != null && out.bulk.isRoot(value))) {
            return false;
        }
        // Bulk is encoded by itself, where the constants of a library's object around it are not looked for.
        boolean isConstant = out.bulk != null && out.values.constants.find(value, form, out) != null;
        if (!isConstant && writeAsArgument(out, value, slot)) {
            out.noteIdentity();
            return true;
        }
        boolean isRepeat = out.remembered != null && out.remembered.containsKey(value);
        List<Holdings.Place> places = isRepeat ? null : out.values.constants.find(value, form, out);
        if (places != null && out.values.constants.writeByName(out, value, form, places)) {
            return true;
        }
        if (places == null
                && !isRepeat
                && out.constant == null
                && form instanceof ObjectForm object
                && object.remaking.isEmptyCache(value)) {
            out.writeSerially(value, slot);
            return true;
        }
        if (places == null && isMerged(out, binding)) {
            out.writeOnce(firstLike(out, value, binding), binding, slot, true);
            return true;
        }
        if (!isRepeat && places == null) {
            RefPlaces.Place place = out.inRefs.get(value);
            if (place != null) {
                place.write(out);
            }
            if (!tied) {
                return false;
            }
        }
        out.noteIdentity();
        if (!isRepeat) {
            out.writeByte(Form.TIED);
            out.values.constants.writeNames(out, places == null ? List.of() : places);
        }
        out.writeOnce(value, binding, slot, true);
        if (places != null) {
            out.untieLast();
            out.hasCopiedConstant = true;
        }
        return true;
    }

    /** Whether like objects count as one, in a comparison with {@link ReleasedEncoding}, which does not keep them one. */
    static boolean isMerged(Encoder out, Forms.Binding binding) {
        return out.naming == Constants.Naming.AS_RELEASED
                && out.values.released().values.forms.bind(binding.type()).form().nature == Form.Nature.FIXED;
    }

    /** Through a mutable object, a part can lie inside its like, and must then stay apart from it. */
    static Object firstLike(Encoder out, Object value, Forms.Binding binding) {
        Object first = out.equalParts().firstLike(value, binding, out);
        Integer earlier = out.remembered == null ? null : out.remembered.get(first);
        boolean isAround = earlier != null && earlier == Encoder.UNFINISHED;
        out.equalParts().hasRepeats |= earlier != null;
        return isAround || first.getClass() != value.getClass() ? value : first;
    }

    /** Writes an object that the reader can find without being told its content, and says whether this is one. */
    static boolean writeAsKnown(Encoder out, Object value, Form form) {
        if (form instanceof ObjectForm || form instanceof ReleasedObjectForm || form instanceof ViewForm) {
            Key name = out.naming == Constants.Naming.NONE ? null : form.constantName(value);
            out.unsettled += form.isSettled() ? 0 : 1;
            if (name != null) {
                out.writeByte(Form.CONSTANT);
                out.writeClass(form);
                out.writeFixed(name.high());
                out.writeFixed(name.low());
                return true;
            }
            Integer enclosing = out.open == null ? null : out.open.get(value);
            if (enclosing != null && enclosing == Encoder.UNFINISHED) {
                throw Encoder.refuseCycle(value);
            }
            if (enclosing != null) {
                out.noteIdentity();
                out.writeByte(Form.ENCLOSING);
                out.writeNumber(enclosing);
                return true;
            }
        }
        ViewTies.Place place = out.views == null ? null : out.views.placeOf(value);
        if (place != null) {
            out.noteIdentity();
            out.writeByte(Form.PART);
            out.write(place.owner(), Slot.ANY);
            out.writeNumber(place.position());
            // The receiver's sorted map may have entries beyond the range that came here, so a key finds the entry.
            if (place.owner() instanceof TreeMap) {
                out.write(((Map.Entry<?, ?>) value).getKey(), Slot.ANY);
            }
        }
        return place != null;
    }

    static boolean writeAsArgument(Encoder out, Object value, Slot slot) {
        int number = out.arguments == null ? -1 : out.arguments.numberOf(value);
        if (number >= 0) {
            if (out.bulk == null) {
                out.relabel(Envelope.ALIASING);
            } else {
                out.bulk.references++;
                out.bulk.checkDeclared(value, slot, out.forms);
            }
            out.writeByte(Form.ARGUMENT);
            out.writeNumber(number);
        }
        return number >= 0;
    }
}

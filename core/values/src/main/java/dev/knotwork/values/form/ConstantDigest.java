package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.program.ProgramStatics;
import dev.knotwork.values.program.ProgramStatics.Print;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A digest of all that code can observe in a constant. A part that cannot be passed counts as it does in static state.
 *
 * <p>One JVM may have filled a lazy field that another has not. So the digest comes with the fields whose values it
 * holds, and a receiver fills the same ones to compare.
 *
 * @param filled those fields, by their order among the lazy fields that the walk meets
 * @param hasMemos whether it leaves out what a memoized supplier or a library's cache holds. That is not sent.
 */
record ConstantDigest(Key key, List<Integer> filled, boolean hasMemos) {
    /** What one walk has decided about the lazy fields that it has met. */
    static final class Walk {
        /** Null on the sender's side. */
        private final @Nullable Set<Integer> given;

        private final List<Integer> filled = new ArrayList<>();
        private int met;

        /** Whether it has written a field that holds a hash code, which {@link SideWalks#tryDigest} leaves out. */
        private boolean hasHashes;

        private boolean hasMemos;

        Walk(@Nullable Set<Integer> given) {
            this.given = given;
        }

        @Nullable
        Object contentOf(LazyField field, Object owner, ObjectForm form, Encoder out) {
            int number = met++;
            Object empty = field.member.zero();
            if (given != null) {
                return given.contains(number) ? field.filledIn(owner, form, out.values) : empty;
            }
            Object state = field.stateInConstant(owner, form, out);
            if (!Objects.equals(state, empty)) {
                filled.add(number);
            }
            return state;
        }

        boolean leavesOutHash(Member member, Object owner, ObjectForm form) {
            boolean differs = form.hashes.differsBetweenJvms(member.get(owner), owner, form.isLibrary());
            hasHashes |= !differs;
            return differs;
        }
    }

    /** @throws Refusal if the constant cannot be told from another */
    static ConstantDigest of(Object constant, Values values) {
        return take(constant, null, values);
    }

    boolean fits(Object own, Values values) {
        return key.equals(take(own, Set.copyOf(filled), values).key);
    }

    private static ConstantDigest take(Object constant, @Nullable Set<Integer> given, Values values) {
        try {
            return Depth.walk(() -> {
                Walk walk = new Walk(given);
                Encoder out = new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0);
                out.naming = Constants.Naming.NONE;
                out.skipUnseen();
                out.constant = walk;
                out.write(constant, Slot.ANY);
                if (walk.hasHashes) {
                    out.writeByte(Form.NULL);
                }
                return new ConstantDigest(Key.ofContent(out.finish()), List.copyOf(walk.filled), walk.hasMemos);
            });
        } catch (Refusal refusal) {
            Print fingerprint = values.statics.fingerprintOf(constant);
            if (fingerprint == null) {
                throw refusal;
            }
            return new ConstantDigest(fingerprint.digest(), List.of(), fingerprint.hasMemos());
        }
    }

    /** Writes the fingerprint of a part that has no form or is a cache, and says whether this is one. */
    static boolean writeIfUnsupported(Encoder out, Walk walk, Object part) {
        ProgramStatics statics = out.values.statics;
        walk.hasMemos |= statics.isMemo(part);
        Refusal refusal = null;
        try {
            var _ = out.values.forms.bind(part.getClass());
        } catch (Refusal unsupported) {
            refusal = unsupported;
        }
        if (refusal == null && !statics.isCache(part)) {
            return false;
        }
        Print fingerprint = statics.fingerprintOf(part);
        if (fingerprint == null) {
            throw refusal != null ? refusal : Substitutes.refuse(part.getClass());
        }
        walk.hasMemos |= fingerprint.hasMemos();
        out.writeByte(Form.STATIC);
        out.writeFixed(fingerprint.digest().high());
        out.writeFixed(fingerprint.digest().low());
        return true;
    }

    int tag() {
        return filled.isEmpty() ? Form.STATIC : Form.FILLED_STATIC;
    }

    void write(Encoder out) {
        out.writeFixed(key.high());
        out.writeFixed(key.low());
        if (!filled.isEmpty()) {
            out.writeNumber(filled.size());
            filled.forEach(out::writeNumber);
        }
    }

    static ConstantDigest read(Decoder in, int tag) {
        Key key = new Key(in.readFixed(), in.readFixed());
        List<Integer> filled = new ArrayList<>();
        for (int count = tag == Form.STATIC ? 0 : in.readCount(); count > 0; count--) {
            filled.add(in.readInt());
        }
        return new ConstantDigest(key, filled, false);
    }
}

package dev.knotwork.code.settings;

import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The entries of an environment on which a first answer depends, by their codes in {@link Stamps}. It takes no lock, since
 * the scheduler's thread uses it too.
 */
public final class Bindings {
    private static final BitSet NONE = new BitSet();

    private final AtomicReference<BitSet> possible = new AtomicReference<>(NONE);

    /** Those of them that its own call has read. The rest may have come to it through a static field or a callee. */
    private final AtomicReference<BitSet> sure = new AtomicReference<>(NONE);

    public void add(String entry, boolean isSure) {
        BitSet code = new BitSet();
        code.set(Stamps.codeOf(entry));
        possible.accumulateAndGet(code, Bindings::union);
        if (isSure) {
            sure.accumulateAndGet(code, Bindings::union);
        }
    }

    public boolean isSureOf(String entry) {
        return Objects.requireNonNull(sure.get()).get(Stamps.codeOf(entry));
    }

    /** Takes on those of a result that has been used. An ordinary one does not say what its own call has read. */
    public void inherit(byte[] stamp, boolean isFirstAnswer) {
        BitSet leading = Stamps.leadingCodesIn(stamp);
        BitSet last = isFirstAnswer ? Stamps.codesIn(stamp, 0) : new BitSet();
        last.andNot(leading);
        possible.accumulateAndGet(union(leading, last), Bindings::union);
        sure.accumulateAndGet(last, Bindings::union);
    }

    /** Takes on others as merely possible. */
    public void allowFor(Bindings others) {
        possible.accumulateAndGet(others.possible(), Bindings::union);
    }

    BitSet possible() {
        return union(Objects.requireNonNull(possible.get()), NONE);
    }

    BitSet sure() {
        return union(Objects.requireNonNull(sure.get()), NONE);
    }

    private static BitSet union(BitSet one, BitSet other) {
        BitSet both = new BitSet();
        both.or(one);
        both.or(other);
        return both;
    }
}

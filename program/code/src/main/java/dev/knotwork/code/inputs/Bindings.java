package dev.knotwork.code.inputs;

import java.util.BitSet;

/** The entries of an environment on which a first answer depends, by their codes in {@link Stamps}. */
public final class Bindings {
    private final BitSet possible = new BitSet();

    /** Those of them that its own call has read. The rest may have come to it through a static field or a callee. */
    private final BitSet sure = new BitSet();

    synchronized void add(String entry, boolean isSure) {
        possible.set(Stamps.codeOf(entry));
        if (isSure) {
            sure.set(Stamps.codeOf(entry));
        }
    }

    synchronized boolean isSureOf(String entry) {
        return sure.get(Stamps.codeOf(entry));
    }

    /** Takes on those of a result that has been used. An ordinary one does not say what its own call has read. */
    public synchronized void inherit(byte[] stamp, boolean isFirstAnswer) {
        BitSet leading = Stamps.leadingCodesIn(stamp);
        possible.or(leading);
        if (isFirstAnswer) {
            BitSet last = Stamps.codesIn(stamp, 0);
            last.andNot(leading);
            possible.or(last);
            sure.or(last);
        }
    }

    /** Takes on others as merely possible. */
    public void allowFor(Bindings others) {
        BitSet codes = others.possible();
        synchronized (this) {
            possible.or(codes);
        }
    }

    synchronized BitSet possible() {
        return (BitSet) possible.clone();
    }

    synchronized BitSet sure() {
        return (BitSet) sure.clone();
    }
}

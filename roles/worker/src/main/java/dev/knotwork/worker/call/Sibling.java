package dev.knotwork.worker.call;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.settings.Stamps;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ByteSource;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a call's first answer is saved. Callers with the same plain code and inputs find this even if they miss the answer.
 *
 * @param identity the lasting one
 * @param stamp empty if the answer has none
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record Sibling(String identity, byte[] stamp) {
    private static final String HAS_ONE = " accepts its first answer, and has one for this call ";

    static Sibling of(Routine entry, byte @Nullable [] stamp) {
        return new Sibling(identityOf(entry), Objects.requireNonNullElse(stamp, new byte[0]));
    }

    private static String identityOf(Routine entry) {
        return entry.at(Step.LASTING).identity().toString();
    }

    static Sibling read(byte[] bytes) {
        ByteSource in = new ByteSource(bytes);
        return new Sibling(in.readString(), in.readBytes());
    }

    byte[] toBytes() {
        ByteSink out = new ByteSink(null, Envelope.VALUE, ChunkStore.MAX_BYTES);
        out.writeString(identity);
        out.writeBytes(stamp);
        return out.finish();
    }

    boolean barsThisBuild(Routine entry) {
        return !identity.equals(identityOf(entry)) && !isUnderFormerKey(entry) && !entry.allowsSiblings();
    }

    /** Whether an earlier release made the answer for this very build. */
    boolean isUnderFormerKey(Routine entry) {
        return entry.lasting().stream()
                .anyMatch(step -> step.step() == Step.FORMER
                        && identity.equals(step.identity().toString()));
    }

    static KnotworkException refuseOtherBuild(Routine entry, String name) {
        return new KnotworkException(entry.label() + HAS_ONE
                + "from another build. The function's own code is the same, but something that it"
                + " might use differs, which `knotwork diff` names. To get that answer, go back to that build. For a new one,"
                + " change an argument or the function, or have `knotwork drop " + name
                + "` discard its answers for good. `knotwork drop --allow-new " + name
                + "` keeps them, and lets each build have its own.");
    }

    /**
     * Why a caller who finds no answer may not make one. It is null if this one would be found, and so has been forgotten.
     *
     * @param name the function's, as {@code drop} takes it
     */
    @Nullable
    KnotworkException objection(Routine entry, String name, Stamps caller) {
        if (barsThisBuild(entry)) {
            return refuseOtherBuild(entry, name);
        }
        if (stamp.length == 0 || caller.agreesWith(stamp) || entry.allowsSiblings()) {
            return null;
        }
        return new KnotworkException(entry.label() + HAS_ONE
                + "from a caller with other settings, which may have come into it through a callee, a"
                + " static field or another thread. To get that answer, use the same: " + caller.entriesIn(stamp)
                + ". Otherwise `knotwork drop --allow-new " + name + "` lets each such caller have its own.");
    }
}

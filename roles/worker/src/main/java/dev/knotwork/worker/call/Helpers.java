package dev.knotwork.worker.call;

import dev.knotwork.guard.runtime.Effects;
import dev.knotwork.guard.runtime.TaskOwners;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.slot.Strand;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Ties the threads that a program uses to the attempts that they work for, which answer for their time. */
public final class Helpers implements TaskOwners.Calls {
    static final class Token extends WeakReference<Attempt> {
        Token(Attempt frame) {
            super(frame);
        }
    }

    private Helpers() {}

    /** Call it before any program runs. */
    public static void track() {
        TaskOwners.tell(new Helpers());
        Effects.onHandingOver(Helpers::givingWork);
    }

    /** The attempts that some thread other than a strand is at work for now. */
    static Set<Attempt> helped() {
        return TaskOwners.helpedCalls().stream()
                .flatMap(token -> Stream.ofNullable(((Token) token).get()))
                .collect(Collectors.toSet());
    }

    @Override
    public @Nullable Object token() {
        UserStrand strand = UserStrand.current();
        if (strand == null || strand.isInInitializer()) {
            return null;
        }
        if (strand.token == null || !strand.token.refersTo(strand.frame)) {
            strand.token = new Token(strand.frame);
        }
        return strand.token;
    }

    private static void givingWork() {
        Strand.givesWork();
        UserStrand strand = UserStrand.current();
        if (strand != null) {
            strand.hasHelpers = true;
        }
    }
}

package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.code.library.Classes;
import dev.knotwork.guard.runtime.Scope;

/** Decides each use of the outside from its kind and from who asks, and words each refusal. */
public final class Outside {
    /** What becomes of a use. */
    public enum Verdict {
        ALLOW,
        /** What is read goes into a first answer, so plain Java must have come to the call. */
        ALLOW_IN_TURN,
        REFUSE
    }

    private static final String DECLARATION = "@Knot(acceptFirstAnswer = true)";

    private final Machine machine;

    Outside(Machine machine) {
        this.machine = machine;
    }

    public static Verdict verdict(Use use, Party party) {
        return switch (party) {
            case LOGGER, LISTED -> Verdict.ALLOW;
            case DOOR ->
                switch (use) {
                    case TEMPORARY_FILE, MACHINE, CHANCE -> Verdict.ALLOW;
                    case FILE_READ, NETWORK, PROCESS, NATIVE_CODE, CLOCK -> Verdict.ALLOW_IN_TURN;
                    case FILE_CHANGE, PIPE -> Verdict.REFUSE;
                };
            case FUNCTION, INITIALIZER, THREAD -> Verdict.REFUSE;
        };
    }

    /**
     * Returns {@link InputHandler#PROCEED}, or else fails the call even if the error is caught.
     *
     * @param deed such as {@code "reads the file /etc/rates"}
     */
    Object use(Asker asker, Use use, String deed) {
        return use(asker, use, deed, asker.className());
    }

    /** @param className the class whose listing the error is to suggest */
    Object use(Asker asker, Use use, String deed, String className) {
        Party party = !asker.isExempt() && asker.isTrustedWith(use) ? Party.LISTED : asker.party();
        Verdict verdict = verdict(use, party);
        if (verdict == Verdict.REFUSE) {
            throw machine.refuse(refusal(Machine.culprit(), deed, asker.place(), use, party, className));
        }
        if (party == Party.DOOR && use != Use.TEMPORARY_FILE) {
            var _ = Scope.mayReadOutside();
        }
        // A draft may read files early, since it is saved only once plain Java has come to it.
        if (verdict == Verdict.ALLOW_IN_TURN && !(use == Use.FILE_READ && machine.call.isDraft())) {
            TurnRule.requireTurn(machine);
        }
        if (use != Use.CHANCE) {
            machine.outsideUse.note(asker);
        }
        return PROCEED;
    }

    /**
     * The line, the cause and the remedies.
     *
     * @param place such as {@code "at Model.rate(Model.java:12)"}
     * @param className the class whose listing would allow it
     */
    public static String refusal(String culprit, String deed, String place, Use use, Party party, String className) {
        String where = switch (party) {
            case INITIALIZER -> " in a class initializer";
            case THREAD -> " on another thread";
            default -> "";
        };
        String door = "";
        if (verdict(use, Party.DOOR) != Verdict.REFUSE) {
            door = where.isEmpty()
                    ? ", or write " + DECLARATION + " to keep the first result for good"
                    : ", or do it in the body of a function with " + DECLARATION
                            + ", which covers no initializer and no other thread";
        } else if (use == Use.FILE_CHANGE && party == Party.DOOR) {
            door = ", or use Files.createTempFile for scratch data";
        }
        return culprit + " " + deed + where + ", " + place + ". " + use.cause + " " + use.remedy + door + ". If "
                + promise(use, className) + ", and its static fields change no answer, list that class in "
                + Classes.VOUCHED
                + ". Listing keeps saved first answers. An edit to code that they reach can replace them, which"
                + " `knotwork diff` shows beforehand.";
    }

    private static String promise(Use use, String className) {
        return switch (use) {
            case FILE_CHANGE -> className + " only keeps a log, or files that no answer and no other code needs";
            // The class that asks is often the model itself, or a generator that all of it uses.
            case CLOCK, CHANCE ->
                "a class uses it only for a log or the like, and nothing that it finds can change an answer";
            case NATIVE_CODE -> "the native code of " + className + " only computes from its arguments";
            default -> "nothing that " + className + " finds there can ever change an answer";
        };
    }
}

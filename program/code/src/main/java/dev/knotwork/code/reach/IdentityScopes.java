package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The widest {@link IdentityScope} that a {@link Reach} has met, and the calls that led to it. */
final class IdentityScopes {
    private final Set<String> authored;

    /** The method that led to each, which is missing for what a function's signature led to. */
    private final Map<Symbol, Symbol> reachedFrom = new HashMap<>();

    private IdentityScope doubt = IdentityScope.NONE;
    private String doubtedFor = "";
    private @Nullable Symbol reading;
    private boolean namesClassFile;
    private boolean inLibrary;

    IdentityScopes(Set<String> authored) {
        this.authored = authored;
    }

    /** From now on, this method is what leads to others and to doubts. */
    void read(Symbol method, Facts facts) {
        inLibrary = !authored.contains(method.owner());
        reading = method;
        add(facts.doubt, () -> "native or dynamic code");
        namesClassFile |= facts.namesClassFile;
    }

    void reached(Symbol method) {
        if (reading != null) {
            reachedFrom.put(method, reading);
        }
    }

    /** @param cause what the method that is being read does, or else the function */
    void add(IdentityScope more, Supplier<String> cause) {
        // Libraries look at stacks to log and to report errors, which would make every comment count.
        IdentityScope wider = doubt.or(inLibrary && more == IdentityScope.EVERYTHING ? IdentityScope.CODE : more);
        if (wider != doubt) {
            doubt = wider;
            doubtedFor = cause.get();
            for (Symbol method = reading; method != null; method = reachedFrom.get(method)) {
                // The way through a library is of no use to the authors, beyond where they enter it.
                Symbol caller = reachedFrom.get(method);
                if (caller == null || authored.contains(caller.owner()) || authored.contains(method.owner())) {
                    doubtedFor = method.label() + " -> " + doubtedFor;
                } else if (!doubtedFor.startsWith("...")) {
                    doubtedFor = "... -> " + doubtedFor;
                }
            }
        }
    }

    /** Runs a search that no method led to, and keeps its doubts only if it says so. */
    void tentatively(BooleanSupplier search) {
        IdentityScope before = doubt;
        String cause = doubtedFor;
        reading = null;
        if (!search.getAsBoolean()) {
            doubt = before;
            doubtedFor = cause;
        }
    }

    IdentityScope widest() {
        return namesClassFile && doubt != IdentityScope.NONE ? IdentityScope.EVERYTHING : doubt;
    }

    String explain() {
        return switch (widest()) {
            case NONE -> "Only the code that it reaches.";
            case RESOURCES -> "The code that it reaches and every resource, because of " + doubtedFor;
            case CODE -> "All code and resources, because of " + doubtedFor;
            case EVERYTHING -> "Every byte, line numbers included, because of " + doubtedFor;
        };
    }
}

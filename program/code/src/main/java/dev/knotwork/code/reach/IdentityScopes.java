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
    private String libraryFor = "";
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
            doubtedFor = path(reading, cause.get());
        }
    }

    /** Notes that the method being read calls an opaque library, or else that the function's signature leads to one. */
    void enteredLibrary(Supplier<String> cause) {
        if (libraryFor.isEmpty()) {
            libraryFor = path(reading, cause.get());
        }
    }

    boolean isInLibrary() {
        return inLibrary;
    }

    String pathTo(Symbol method) {
        Symbol caller = reachedFrom.get(method);
        return caller == null ? "" : path(caller, method.label());
    }

    private String path(@Nullable Symbol last, String end) {
        String path = end;
        for (Symbol method = last; method != null; method = reachedFrom.get(method)) {
            // The way through a library is of no use to the authors, beyond where they enter it.
            Symbol caller = reachedFrom.get(method);
            if (caller == null || authored.contains(caller.owner()) || authored.contains(method.owner())) {
                path = method.label() + " -> " + path;
            } else if (!path.startsWith("...")) {
                path = "... -> " + path;
            }
        }
        return path;
    }

    /** What is reached from now on, no method led to. */
    void leaveMethod() {
        reading = null;
        inLibrary = false;
    }

    /** Runs a search that no method led to, and keeps its doubts only if it says so. */
    void tentatively(BooleanSupplier search) {
        IdentityScope before = doubt;
        String cause = doubtedFor;
        leaveMethod();
        if (!search.getAsBoolean()) {
            doubt = before;
            doubtedFor = cause;
        }
    }

    IdentityScope widest() {
        return namesClassFile && (doubt != IdentityScope.NONE || !libraryFor.isEmpty())
                ? IdentityScope.EVERYTHING
                : doubt;
    }

    String explain() {
        if (!libraryFor.isEmpty() && widest().compareTo(IdentityScope.CODE) < 0) {
            return "The code that it reaches, every library and resource, and all of each class that a library can get"
                    + " at, because of " + libraryFor;
        }
        return switch (widest()) {
            case NONE -> "Only the code that it reaches.";
            case RESOURCES -> "The code that it reaches and every resource, because of " + doubtedFor;
            case CODE -> "All code and resources, because of " + doubtedFor;
            case EVERYTHING ->
                "Every byte, line numbers included, because of " + (doubtedFor.isEmpty() ? libraryFor : doubtedFor);
        };
    }
}

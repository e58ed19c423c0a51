package dev.knotwork.code.inputs;

import dev.knotwork.values.Key;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Footnote}s of one program's results, and checks those of the results that it is offered. */
public final class Footnotes {
    private final NullMessages messages;
    private final NativeLibraries libraries;

    Footnotes(NullMessages messages, NativeLibraries libraries) {
        this.messages = messages;
        this.libraries = libraries;
    }

    /** An ordinary outcome as it is saved. */
    public byte[] add(byte[] outcome, @Nullable CallInputs inputs, Supplier<String> names) {
        return new Footnote(messages.mayBeIn(inputs) ? names.get() : null, libraries.all()).around(outcome);
    }

    /** The outcome of a client's lambda, which is not saved. */
    public byte[] addForClient(byte[] outcome) {
        return new Footnote(null, libraries.all()).around(outcome);
    }

    /** Whether a native library has changed since the program first saw it. */
    public boolean areOutdated() {
        return libraries.areOutdated();
    }

    /** Whether the program's native methods are bound to a library that one run has chosen. */
    public boolean haveBoundLibrary() {
        return libraries.isBound();
    }

    /** A call has been given a result that has this footnote. */
    public void inherit(byte[] footnote, CallInputs caller, boolean usesCaches) {
        Footnote given = Footnote.read(footnote);
        libraries.inherit(given.libraries());
        if (given.names() != null) {
            caller.mayNameVariable = true;
        }
        if (usesCaches) {
            messages.fillingCache(caller);
        }
    }

    /** Returns null if the program may use a result with this footnote, and otherwise the key to ask for. */
    public @Nullable Key keyInstead(Key key, byte[] footnote, String names) {
        Footnote saved = Footnote.read(footnote);
        Footnote own = new Footnote(
                saved.names() == null ? null : names,
                saved.libraries().stream().map(libraries::here).toList());
        return own.equals(saved) ? null : Key.ofCall(key, own.toBytes());
    }
}

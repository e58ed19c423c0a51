package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.code.settings.Findable;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the {@link Footnote}s of one program's results, and checks those of the results that it is offered. */
public final class Footnotes {
    private final NullMessages messages;
    private final NativeLibraries libraries;
    private final RunningCall call;

    private final Environment environment;
    private final String heapOfWorkers;
    private final Findable findable;
    private volatile @Nullable String digestOfAll;

    Footnotes(
            NullMessages messages,
            NativeLibraries libraries,
            RunningCall call,
            Environment environment,
            String heapOfWorkers,
            Findable findable) {
        this.environment = environment;
        this.heapOfWorkers = heapOfWorkers;
        this.findable = findable;
        this.call = call;
        this.messages = messages;
        this.libraries = libraries;
    }

    /** An ordinary outcome as it is saved. */
    public byte[] add(byte[] outcome, @Nullable CallInputs inputs, Supplier<String> names) {
        boolean holdsCache = inputs != null
                && (inputs.hasCopiedCache
                        || (inputs.wasGivenCache && !Envelope.names(outcome).isEmpty()));
        return new Footnote(
                        messages.mayBeIn(inputs) ? names.get() : null,
                        libraries.all(),
                        holdsCache ? run() : null,
                        inputs == null ? null : here(inputs.circumstances()),
                        containedIn(inputs))
                .around(outcome);
    }

    /** The outcome of a client's lambda, which is not saved. */
    public byte[] addForClient(byte[] outcome, @Nullable CallInputs inputs) {
        return new Footnote(null, libraries.all(), null, null, containedIn(inputs)).around(outcome);
    }

    /** A first answer as it is saved. It holds for every caller, so it only lists the contained failures that it came of. */
    public static byte[] addToFirstAnswer(byte[] outcome, CallInputs inputs) {
        return new Footnote(null, List.of(), null, null, containedIn(inputs)).around(outcome);
    }

    private static List<Key> containedIn(@Nullable CallInputs inputs) {
        return inputs == null ? List.of() : inputs.contained();
    }

    /** One with only the native libraries that the program rests on so far. It is empty if there are none. */
    public byte[] ofLibraries() {
        return new Footnote(null, libraries.soFar(), null, null, List.of()).toBytes();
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
        given.contained().forEach(caller::cameOf);
        if (given.harmed() != null) {
            restsOn(given.harmed().under(), caller);
        }
        if (given.names() != null) {
            caller.mayNameVariable = true;
        }
        if (given.run() != null) {
            caller.wasGivenCache = true;
        }
        if (usesCaches) {
            messages.fillingCache(caller);
        }
    }

    /** A call has come of a harm. A first answer has no such footnote, so any setting may have had a part in it. */
    public void restsOn(Circumstances circumstances, CallInputs caller) {
        if (circumstances != Circumstances.NONE && caller.restOn(circumstances)) {
            environment.chosenEntries().forEach(entry -> caller.bindings.add(entry, false));
        }
    }

    private Footnote.@Nullable Harmed here(Circumstances circumstances) {
        if (circumstances == Circumstances.NONE) {
            return null;
        }
        String known = digestOfAll;
        if (known == null) {
            digestOfAll = known = new Digest()
                    .add(environment.digestOfAllBut(MachineDescription.OF_BUILD), findable.digestOfAll(), heapOfWorkers)
                    .finish()
                    .toString();
        }
        return new Footnote.Harmed(circumstances, known);
    }

    /** Returns null if the program may use a result with this footnote, and otherwise the key to ask for. */
    public @Nullable Key keyInstead(Key key, byte[] footnote, String names) {
        Footnote saved = Footnote.read(footnote);
        Footnote own = new Footnote(
                saved.names() == null ? null : names,
                saved.libraries().stream().map(libraries::here).toList(),
                saved.run() == null ? null : run(),
                saved.harmed() == null ? null : here(saved.harmed().under()),
                saved.contained());
        return own.equals(saved)
                ? null
                : Key.ofCall(
                        key, new Footnote(own.names(), own.libraries(), own.run(), own.harmed(), List.of()).toBytes());
    }

    private String run() {
        return Long.toHexString(call.ownerOfCopy());
    }
}

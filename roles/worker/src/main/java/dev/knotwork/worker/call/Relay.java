package dev.knotwork.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.settings.Bindings;
import dev.knotwork.code.settings.Stamps;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.FirstAnswerKeys;
import dev.knotwork.values.call.LocalFailure;
import dev.knotwork.values.call.Offer;
import dev.knotwork.values.call.OtherKey;
import dev.knotwork.values.call.OutOfTurn;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Rekeyings;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.content.Recomputable;
import dev.knotwork.values.content.Stamped;
import dev.knotwork.values.form.Inventory;
import dev.knotwork.values.form.KeyedFields;
import dev.knotwork.worker.core.Outcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a call's first answer under any key that it may have had. The body runs only if there surely is none, or if an
 * operator allows it. An outcome passes as it is wherever it can, so an exception's trace does not show the steps.
 */
final class Relay {
    private static final byte[] ABSENT = LocalFailure.absent();

    /** The subject of a note that an earlier release's answer has been found under this lasting identity. */
    private static final byte[] FOUND_OLD = "found old".getBytes(UTF_8);

    /** Ends the search with the failure of one of its steps. */
    private static final class Failed extends Exception {
        private static final long serialVersionUID = 1;
        final byte[] outcome;

        Failed(byte[] outcome) {
            this.outcome = outcome;
        }
    }

    private final Routine asked;
    private final Routine entry;
    private final UserStrand strand;
    private byte[] arguments;
    private final FirstAnswerKeys keys;
    private final Stamps stamps;
    private final Bindings bindings;
    private final List<KeyedFields> unnoted = new ArrayList<>();

    /** The fields that have joined or left the list of caches since they were noted. */
    private final Set<String> moved = new HashSet<>();

    private boolean mayBeOfOtherJdk;

    /** Whether its caller is a client that draws the order of a table in the arguments. */
    private boolean isInAnyOrder;

    /** Whether a note has shown that answers were saved under this lasting identity. */
    private boolean isIdentityKnown;

    /** Why no new answer may be made, given one that this caller cannot have. */
    private @Nullable KnotworkException objection;

    /** Those of the last answer that it has found. */
    private Origins origins = Origins.NONE;

    private Relay(Routine asked, UserStrand strand, byte[] arguments) {
        this.asked = asked;
        this.entry = asked.at(Step.ENTRY);
        this.strand = strand;
        this.arguments = arguments;
        this.stamps = Function.of(asked).dispatcher.machine().stamps();
        this.bindings = strand.frame.inputs().bindings;
        this.keys = entry.signature().firstAnswerKeys();
    }

    /** The outcome of a step that runs no body. */
    static byte[] answer(Routine routine, UserStrand strand, byte[] arguments) {
        try {
            return switch (routine.step()) {
                case ENTRY, DRAFTING, ADOPTING -> new Relay(routine, strand, arguments).answer();
                default -> offerIn(routine, arguments).outcome();
            };
        } catch (Failed failed) {
            return failed.outcome;
        }
    }

    private byte[] answer() throws Failed {
        entry.checkDrops();
        Received received;
        try {
            received = entry.signature().receive(arguments);
        } catch (KnotworkException unreadable) {
            // A saved answer stands even if no worker can read its arguments any more.
            for (OtherKey key : keys.sentWith(arguments)) {
                byte[] found = lookUnder(key);
                if (found != null && !Outcomes.needsArguments(found)) {
                    return found;
                }
            }
            throw unreadable;
        }
        Inventory inventory = keys.inventoryOf(received);
        Rekeyings rekeyings = new Rekeyings(received, inventory);
        isInAnyOrder = rekeyings.showsDrawnOrder()
                && Function.of(asked).dispatcher.machine().orders.isForClient();
        if (isInAnyOrder) {
            arguments = rekeyings.forAnyOrder(arguments, keys.store());
        }
        byte[] likeness = received.likeness();
        Routine index = entry.at(Step.SIBLING);
        // A client and another caller must find each other's note, although their keys differ.
        List<byte[]> subjects = new ArrayList<>(List.of(likeness));
        placeOfClients(rekeyings).ifPresent(place -> subjects.add(place.key().keyed()));
        byte[] sibling = null;
        for (byte[] subject : subjects) {
            sibling = sibling == null ? look(index, subject) : sibling;
        }
        if (sibling != null) {
            objectTo(Sibling.read(sibling));
        }
        byte[] outcome = search(received, inventory, rekeyings, likeness);
        if (!isInAnyOrder && asked.step() != Step.DRAFTING) {
            for (Rekeyings.Place place : rekeyings.forClients().toList()) {
                var _ = copy(place.key().keyed(), place.toSave(outcome));
            }
        }
        if (origins.isEmpty() && entry.mayMissUnnotedAnswers()) {
            var _ = offer(entry.at(Step.NOTE), FOUND_OLD, likeness);
        }
        if (sibling == null && asked.step() != Step.DRAFTING) {
            byte[] note = Sibling.of(entry, stamps.ofFirstAnswer(bindings)).toBytes();
            for (byte[] subject : subjects) {
                sibling = offer(index, subject, stamped(note, stamps.ofSure(bindings)));
            }
        }
        // Of two builds that made one at once, only the first to be noted has been served. Earlier releases served
        // both.
        if (sibling != null && !origins.isEmpty()) {
            requireOwnBuild(Sibling.read(sibling));
        }
        Origins presumed = origins.isEmpty() && entry.isAboveFirstAnswer() ? Origins.UNKNOWN : origins;
        entry.checkOrigins(presumed);
        strand.frame.cameOf(presumed.outlasting(entry.cuts()));
        for (KeyedFields fields : unnoted) {
            var _ = offer(entry.at(Step.NOTE), subjectOf(fields), fields.toBytes());
        }
        return outcome;
    }

    /** A build's former key changes with the files that stay behind, so a note keeps it for the builds that follow. */
    private void requireOwnBuild(Sibling sibling) throws Failed {
        byte[] subject = ("was " + sibling.identity()).getBytes(UTF_8);
        if (sibling.isUnderFormerKey(entry)) {
            var _ = offer(entry.at(Step.NOTE), subject, sibling.toBytes());
        } else if (sibling.barsThisBuild(entry) && noted(subject) == null) {
            throw Sibling.refuseOtherBuild(entry, dottedName());
        }
    }

    /** What stands for the arguments in the key of a call of this routine. */
    static byte[] keyed(Routine routine, byte[] arguments) {
        return switch (routine.step()) {
            case ONLY, ENTRY, DRAFTING, ADOPTING, CONTAINING -> arguments;
            case LASTING, DRAFT -> routine.signature().receive(arguments).likeness();
            case COPYING, RELEASED, FORMER, NOTE, SIBLING ->
                offerIn(routine, arguments).keyed();
        };
    }

    private static Offer offerIn(Routine routine, byte[] arguments) {
        return Offer.read(arguments, routine.signature().firstAnswerKeys().store());
    }

    private byte[] search(Received received, Inventory inventory, Rekeyings rekeyings, byte[] likeness) throws Failed {
        String doubt = compareNotes(inventory);

        for (OtherKey key : keys.othersOf(arguments, received, inventory, Set.copyOf(moved))) {
            byte[] found = lookUnder(key);
            if (found != null) {
                byte[] outcome = received.from(key, found);
                var _ = copy(likeness, received.toLasting(outcome));
                if (key.isReleased()) {
                    noteThisBuild(likeness);
                }
                return outcome; // Calls that now share a lasting key may each have had an answer before.
            }
        }
        for (Routine former : entry.lasting()) {
            byte[] old = former.step() == Step.FORMER ? look(former, likeness) : null;
            if (old != null) {
                var _ = copy(likeness, old);
                return checked(received, old);
            }
        }
        if (strand.taint != null) {
            throw new Failed(Outcomes.failure(strand.taint.toString())); // A key may be missing for want of content.
        }
        if (doubt == null && keys.mayHaveOldAnswers() && !entry.allowsNewAnswers()) {
            doubt = doubtAfterUpgrade(received, inventory, likeness);
        }
        byte[] lasting = lookInEachKeying(received, rekeyings, likeness);
        if (lasting == null && doubt == null && entry.mayMissRekeyedAnswers()) {
            doubt = rekeyings.doubt();
        }
        if (lasting == null && doubt == null && objection == null) {
            objection = objectionAfterUpgrade();
            lasting = objection == null ? make(received, rekeyings, likeness) : null;
        }
        if (lasting == null && strand.frame.isAhead()) {
            throw new Failed(OutOfTurn.outcome()); // A call before it may yet end the doubt.
        }
        if (lasting == null) {
            throw doubt == null && objection != null ? objection : refusal(doubt);
        }
        return checked(received, lasting);
    }

    /** The answer under the lasting key, to which it copies one that it finds under another. */
    private byte @Nullable [] lookInEachKeying(Received received, Rekeyings rekeyings, byte[] likeness) throws Failed {
        byte[] lasting = look(entry.at(Step.COPYING), likeness);
        if (lasting != null && isInAnyOrder) {
            return lasting; // No release had this key, so the others have been compared.
        }
        byte[] agreed = lasting == null ? null : received.fromLasting(lasting);
        for (Rekeyings.Place place :
                entry.mayHaveRekeyedAnswers() ? rekeyings.ofReleases() : List.<Rekeyings.Place>of()) {
            byte[] found = lookUnder(place.key());
            if (found != null && agreed == null) {
                agreed = place.outcomeOf(found);
            } else if (found != null && agreed != null && !received.isSameAnswer(agreed, place.outcomeOf(found))) {
                throw new KnotworkException(entry.label() + " accepts its first answer, and earlier releases have saved"
                        + " two different ones for this call, because they gave its arguments two keys. Neither can be"
                        + " chosen for you. Change an argument, or have `knotwork drop " + dottedName()
                        + "` discard the function's answers for good.");
            }
        }
        for (Rekeyings.Place place : (isInAnyOrder ? rekeyings.forClients() : rekeyings.ofClients()).toList()) {
            byte[] found = agreed == null ? lookUnder(place.key()) : null;
            agreed = found == null || isOfAnotherOrder(place, likeness) ? agreed : place.outcomeOf(found);
        }
        return lasting != null || agreed == null ? lasting : copy(likeness, received.toLasting(agreed));
    }

    private byte[] checked(Received received, byte[] lasting) throws Failed {
        byte[] outcome = received.fromLasting(lasting);
        if (asked.step() != Step.DRAFTING) {
            checkConstants(keys.constantsIn(received, outcome));
        }
        return outcome;
    }

    /** No build shows what the program was before the upgrade, so only an old answer can prove that its identity is still known. */
    private @Nullable String doubtAfterUpgrade(Received received, Inventory inventory, byte[] likeness) throws Failed {
        if (mayBeOfOtherJdk) {
            noteThisBuild(likeness);
            return "an earlier release saved one for callers with the same JDK, and yours or another of your settings differs";
        }
        return noted(thisBuild()) == null
                ? "this build has found none of its answers from before the upgrade, whose keys can hold the class path,"
                        + " the list of caches, and the jars' manifests and pom.xml files as they were then"
                : keys.doubtAbout(received, inventory);
    }

    /** An earlier release left no {@link Sibling}, so after an edit elsewhere nothing would tell of its answer. */
    private @Nullable KnotworkException objectionAfterUpgrade() throws Failed {
        if (isIdentityKnown
                || !entry.mayMissUnnotedAnswers()
                || noted(FOUND_OLD) != null
                || noted(thisBuild()) != null) {
            return null;
        }
        return new KnotworkException(entry.label() + " accepts its first answer, and this build has found none of its"
                + " answers from before the upgrade, so another build may have one for this call. To get such answers, have"
                + " the build that saved them ask for them. Then, or if there are none, `knotwork drop --allow-new "
                + Recomputable.FROM_FIRST_ANSWERS + "` lets all new calls run.");
    }

    private void noteThisBuild(byte[] anyValue) throws Failed {
        var _ = offer(entry.at(Step.NOTE), thisBuild(), anyValue);
    }

    /**
     * A new answer, or one that has just been saved under the lasting key. The first order of a table to need one has it made
     * under the clients' key, so that a client which asks at the same time cannot get another.
     */
    private byte[] make(Received received, Rekeyings rekeyings, byte[] likeness) throws Failed {
        Rekeyings.Place shared = placeOfClients(rekeyings).orElse(null);
        if (shared == null || !Arrays.equals(likeness, offer(entry.at(Step.NOTE), firstOrderIn(shared), likeness))) {
            return make(likeness, arguments);
        }
        byte[] made = make(shared.key().keyed(), Rekeyings.inAnyOrder(arguments, keys.store()));
        byte[] own = received.toLasting(shared.outcomeOf(made));
        return asked.step() == Step.DRAFTING ? own : copy(likeness, own);
    }

    /** Where a client has this call's answer, unless that is this caller's own key. */
    private Optional<Rekeyings.Place> placeOfClients(Rekeyings rekeyings) {
        return isInAnyOrder ? Optional.empty() : rekeyings.ofClients().findAny();
    }

    /** Whether the answer under the clients' key may follow an order other than this caller's. */
    private boolean isOfAnotherOrder(Rekeyings.Place ofClients, byte[] likeness) throws Failed {
        byte[] first = isInAnyOrder ? null : noted(firstOrderIn(ofClients));
        return first != null && !Arrays.equals(first, likeness);
    }

    /** The subject of a note of the lasting key whose answer is made under the clients' key. */
    private static byte[] firstOrderIn(Rekeyings.Place ofClients) {
        return ("first order " + Key.ofContent(ofClients.key().keyed())).getBytes(UTF_8);
    }

    private byte[] make(byte[] likeness, byte[] sent) throws Failed {
        if (asked.step() == Step.ENTRY) {
            return insist(entry.at(Step.LASTING), likeness, sent);
        }

        byte[] draft = insist(entry.at(Step.DRAFT, asked.series()), likeness, sent);
        return asked.step() == Step.DRAFTING ? draft : copy(likeness, draft);
    }

    /** Makes an outcome the answer under the lasting key, unless there is one. */
    private byte[] copy(byte[] likeness, byte[] outcome) throws Failed {
        return offer(
                entry.at(Step.COPYING), likeness, stamped(origins.around(outcome), stamps.ofFirstAnswer(bindings)));
    }

    private static byte[] stamped(byte[] outcome, byte @Nullable [] stamp) {
        return stamp == null ? outcome : Stamped.wrap(outcome, stamp);
    }

    private void checkConstants(FirstAnswerKeys.@Nullable Passed passed) throws Failed {
        if (passed == null) {
            return;
        }
        byte[] first = noted(passed.subject());
        if (!Arrays.equals(
                passed.constants(),
                offer(entry.at(Step.NOTE), passed.subject(), first == null ? passed.constants() : first))) {
            throw new KnotworkException(
                    entry.label() + " accepts its first answer, and has one for arguments that differ"
                            + " from these only in which static field an object is from. A Ref in that answer could hold the"
                            + " wrong one. Pass something that tells the two calls apart, such as a name.");
        }
    }

    /** Returns why an answer may be saved under a key that shows other fields, or null. */
    private @Nullable String compareNotes(Inventory inventory) throws Failed {
        String doubt = null;
        for (KeyedFields now : inventory.keyedFields()) {
            byte[] note = noted(subjectOf(now));
            KeyedFields then = note == null ? null : KeyedFields.read(note);
            isIdentityKnown |= then != null;
            if (then == null) {
                unnoted.add(now);
            } else if (!then.roles().equals(now.roles())) {
                doubt = "other fields of " + now.type()
                        + " were in its keys when its answers were saved, as before a field is declared a cache";
                Stream.concat(then.listed().stream(), now.listed().stream())
                        .filter(field ->
                                then.listed().contains(field) != now.listed().contains(field))
                        .forEach(moved::add);
            }
        }
        return doubt;
    }

    /** The subject of a note that this build of the program has found an answer from before the upgrade. */
    private byte[] thisBuild() {
        return entry.released().getFirst().identity().toString().getBytes(UTF_8);
    }

    private static byte[] subjectOf(KeyedFields fields) {
        return (fields.type() + " " + fields.shape()).getBytes(UTF_8);
    }

    private void objectTo(Sibling sibling) {
        objection = sibling.objection(entry, dottedName(), stamps);
    }

    private String dottedName() {
        return entry.name().replaceFirst("\\(.*", "").replaceAll("[/$]", ".");
    }

    private KnotworkException refusal(@Nullable String doubt) {
        String name = dottedName();
        return new KnotworkException(entry.label() + " accepts its first answer, and may have one for this call that"
                + " cannot be found, because " + doubt
                + ". To get such an answer, "
                + (mayBeOfOtherJdk
                        ? "have this release ask for it once on the JDK"
                        : "go back to the program or the release")
                + " that saved it. Otherwise `knotwork drop --allow-new " + name + "` lets these calls run, and keeps"
                + " every answer that can be found.");
    }

    private byte @Nullable [] lookUnder(OtherKey key) throws Failed {
        return lookUnder(key.isReleased() ? entry.released() : entry.lasting(), key.keyed());
    }

    private byte @Nullable [] noted(byte[] subject) throws Failed {
        return lookUnder(entry.notes(), subject);
    }

    private byte @Nullable [] lookUnder(List<Routine> steps, byte[] keyed) throws Failed {
        for (Routine step : steps) {
            byte[] found = look(step, keyed);
            if (found != null) {
                return found;
            }
        }
        return null;
    }

    private byte @Nullable [] look(Routine step, byte[] keyed) throws Failed {
        Function function = Function.of(step);
        byte[] sent = new Offer(keyed, ABSENT).toBytes(keys.store());
        byte[] found = ask(function, keyed, sent);
        // It may have been another call's look that passed over an answer, so this one is repeated by itself.
        Stream<Function> again = function.hasPassedOverOtherJdk() || function.unsure != null
                ? Stream.of(function.forOneLook(stamps))
                : Stream.empty();
        Iterator<Function> others =
                Stream.concat(again, function.underOtherEditions()).iterator();
        while (found == null && others.hasNext()) {
            Function other = others.next();
            found = ask(other, keyed, sent);
            mayBeOfOtherJdk |= other.hasPassedOverOtherJdk();
            if (objection == null && other.unsure != null) {
                objectTo(Sibling.of(entry, other.unsure));
            }
        }
        return found;
    }

    private byte[] offer(Routine step, byte[] keyed, byte[] outcome) throws Failed {
        return insist(step, keyed, new Offer(keyed, outcome).toBytes(keys.store()));
    }

    /** Asks again if the request was merged with one that only looked. */
    private byte[] insist(Routine step, byte[] keyed, byte[] sent) throws Failed {
        byte[] outcome = null;
        while (outcome == null) {
            outcome = ask(Function.of(step), keyed, sent);
        }
        return outcome;
    }

    private byte @Nullable [] ask(Function function, byte[] keyed, byte[] sent) throws Failed {
        Outcome outcome;
        try {
            Key key = function.keyOf(keyed, strand);
            Outcome known = function.recall(key);
            outcome = known != null ? known : Wait.forCall(strand, function, key, sent);
        } catch (RuntimeException | Error failure) {
            var _ = strand.tainted(failure);
            throw failure;
        }
        if (function.routine.step() != Step.SIBLING) {
            bindings.allowFor(function.passedOver);
            if (outcome.stamp != null) {
                bindings.inherit(outcome.stamp, true);
            }
        }
        if (Arrays.equals(outcome.bytes, ABSENT)) {
            return null;
        }
        if (Outcomes.isFailure(outcome.bytes)) {
            throw new Failed(outcome.bytes);
        }
        if (outcome.footnote != null) {
            function.dispatcher.machine().footnotes.inherit(outcome.footnote, strand.frame.inputs(), false);
        }
        if (!outcome.origins.isEmpty()) {
            origins = outcome.origins;
        }
        return outcome.bytes;
    }
}

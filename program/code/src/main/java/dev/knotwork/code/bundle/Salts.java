package dev.knotwork.code.bundle;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Stored;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ContainSites;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.content.Recomputable;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.classfile.MethodModel;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/**
 * The functions whose saved results an operator has dropped. A function's salt is part of the identity of every function
 * that can call it, so all of those get new keys, and nothing else does.
 *
 * @param lines each is a name such as {@code Model.value} or {@code com.acme.Model.value}, a space, and a salt. It
 *     begins with {@code ===}, or with fewer such signs if an earlier build made it. One that begins with
 *     a word and such a sign, as {@link Recomputable#KEEP} does, drops nothing. They are in the order in which the operator gave them.
 */
public record Salts(List<String> lines) {
    public static final Salts NONE = new Salts(List.of());

    public static final Salts UPGRADED = parse(Recomputable.UPGRADED + " 0");

    /** Reads the cluster's answer to the query {@code salts}. */
    public static Salts parse(String text) {
        return new Salts(text.lines().toList());
    }

    static Salts read(DataInput in) throws IOException {
        return new Salts(Stored.readTexts(in));
    }

    void write(DataOutput out) throws IOException {
        Stored.writeTexts(out, lines);
    }

    /** Those that apply to any of these functions. */
    public Salts of(Collection<MethodModel> functions, Catalog catalog) {
        boolean anyFirstAnswer = functions.stream().anyMatch(Classes::acceptsFirstAnswer);
        return new Salts(lines.stream()
                .filter(line -> isHeap(line)
                        ? ContainSites.areIn(catalog)
                        : Recomputable.isCut(line)
                                ? !line.startsWith(Recomputable.FORGOTTEN)
                                        && (anyFirstAnswer || ContainSites.areIn(catalog))
                                : isForAllFirstAnswers(line)
                                        ? anyFirstAnswer
                                        : Drop.in(line).concernsAny(functions, catalog))
                .toList());
    }

    private static boolean isForAllFirstAnswers(String line) {
        return nameIn(line).equals(Recomputable.FROM_FIRST_ANSWERS)
                || Recomputable.LEFT_BY_RELEASES.stream().anyMatch(line::startsWith);
    }

    public static boolean isHeap(String line) {
        return line.startsWith(Recomputable.HEAP);
    }

    /** A text that changes with the smallest heap that the workers had when the run began. */
    public String heap() {
        return lines.stream().filter(Salts::isHeap).findFirst().orElse("");
    }

    public Origins.Cuts cuts() {
        return new Origins.Cuts(
                timeIn(lines.stream(), Recomputable.FREED), timeIn(lines.stream(), Recomputable.MENDED));
    }

    private static long timeIn(Stream<String> lines, String name) {
        return lines.filter(line -> line.startsWith(name))
                .mapToLong(line -> HexFormat.fromHexDigitsToLong(line.substring(name.length() + 1)))
                .max()
                .orElse(0);
    }

    /** Those since an operator last kept a function's first answers, the latest first. */
    private Stream<String> sinceKeeping(Symbol firstAnswer) {
        return lines.reversed().stream().takeWhile(line -> !keeps(line, firstAnswer));
    }

    private static boolean keeps(String line, Symbol firstAnswer) {
        return line.startsWith(Recomputable.KEEP) && names(nameIn(line), firstAnswer);
    }

    /** Throws if a first answer was made from a result that may be gone, unless an operator has kept it. */
    public void checkOrigins(Symbol firstAnswer, Origins origins) {
        if (origins.oldestAnswer() < timeIn(sinceKeeping(firstAnswer), Recomputable.FREED)) {
            throw undecided(
                    firstAnswer,
                    "this call's answer came of a result that cannot be made again, which `forget --first-answers` may have freed");
        }
        if (origins.mending() < timeIn(sinceKeeping(firstAnswer), Recomputable.MENDED)) {
            throw undecided(
                    firstAnswer,
                    "this call's answer came of a result that cannot be made again, which may be among what the cluster has lost");
        }
    }

    /** Whether the cluster may hold an earlier release's results. A program's salts say so only if it has first answers. */
    public boolean isUpgraded() {
        return lines.stream().anyMatch(line -> line.startsWith(Recomputable.UPGRADED));
    }

    /** The same for first answers of which another build would find no note. */
    public boolean hasUnnotedAnswers() {
        return lines.stream().anyMatch(line -> line.startsWith(Recomputable.UNNOTED));
    }

    /** The same for first answers whose arguments had other keys. */
    public boolean hasRekeyedAnswers() {
        return lines.stream().anyMatch(line -> line.startsWith(Recomputable.REKEYED));
    }

    /** The same, unless an operator has allowed this function's calls to run without finding them. */
    public boolean mayMissRekeyedAnswers(Symbol function) {
        return hasRekeyedAnswers()
                && allowingNew(function).stream().noneMatch(line -> line.startsWith(Recomputable.ALLOWED_REKEYED));
    }

    public boolean allowNewBesideUnnoted(Symbol firstAnswer) {
        return allowingNew(firstAnswer).stream().anyMatch(line -> line.startsWith(Recomputable.ALLOWED_NEW));
    }

    /** Whether any of them is a drop that is later than all those. */
    public boolean dropSinceNoting() {
        return lines.stream().map(Drop::in).anyMatch(Drop::isSinceNoting);
    }

    /** The operator's decisions to let this function's calls run although they may have answers that cannot be found. */
    public List<String> allowingNew(Symbol firstAnswer) {
        return lines.stream()
                .filter(line -> line.startsWith(Recomputable.ALLOW_NEW))
                .filter(line ->
                        nameIn(line).equals(Recomputable.FROM_FIRST_ANSWERS) || names(nameIn(line), firstAnswer))
                .toList();
    }

    /** Whether any of them is a drop of a kind that no earlier release made. */
    public boolean dropSinceUpgrade() {
        return lines.stream().map(Drop::in).anyMatch(Drop::asksOperator);
    }

    /** The drops alone, in the order that identities have always had them in. */
    public Salts inIdentity() {
        return new Salts(
                lines.stream().filter(line -> line.indexOf('=') <= 0).sorted().toList());
    }

    /** The drops of functions that a first answer might call, unless it has been dropped or kept since. */
    public Salts undecidedFor(MethodModel firstAnswer, Catalog catalog) {
        return new Salts(sinceKeeping(Symbol.of(firstAnswer))
                .filter(line -> Drop.in(line).asksOperator())
                .takeWhile(line -> !Drop.in(line).ends(firstAnswer, catalog))
                .filter(line -> Drop.in(line).mayAffect(firstAnswer, catalog))
                .toList());
    }

    /** Throws if there is any, given that these are {@linkplain #undecidedFor undecided for} a first answer. */
    public void refuse(Symbol firstAnswer) {
        if (!lines.isEmpty()) {
            throw undecided(
                    firstAnswer,
                    "might call "
                            + String.join(
                                    " and ", lines.stream().map(Salts::nameIn).toList())
                            + ", whose results were dropped");
        }
    }

    private static KnotworkException undecided(Symbol firstAnswer, String cause) {
        String name = dotted(firstAnswer.owner() + "." + firstAnswer.name()).substring(1);
        return new KnotworkException(firstAnswer.label() + " accepts its first answer, and " + cause
                + ". Its answers are still saved, and an operator must decide: `knotwork drop --keep " + name
                + "` serves them again, and `knotwork drop " + name + "` discards them for good.");
    }

    /**
     * Those that apply to a first answer. It cannot be computed again, so it goes only with a function that its code
     * certainly calls. Earlier builds counted more, and their keys must still be found.
     *
     * @param counted what an ordinary function with the same reach would have
     */
    public static Salts ofFirstAnswer(Salts counted, MethodModel firstAnswer, Catalog catalog) {
        return new Salts(counted.lines.stream()
                .filter(line -> Drop.in(line).ends(firstAnswer, catalog))
                .toList());
    }

    /** The drops that are among these, and were not among some earlier ones. */
    Stream<Drop> dropsSince(Salts earlier) {
        return inIdentity().lines.stream()
                .filter(line -> !earlier.lines.contains(line))
                .map(Drop::in);
    }

    /** They change whenever some first answers may have gone. */
    public List<String> lossesOfFirstAnswers() {
        return inIdentity().lines.stream()
                .filter(line -> nameIn(line).equals(Recomputable.FROM_FIRST_ANSWERS))
                .toList();
    }

    /** Whether an operator has allowed new answers for this function in particular. */
    public boolean allowNewByName(Symbol firstAnswer) {
        return allowingNew(firstAnswer).stream()
                .anyMatch(line -> line.startsWith(Recomputable.ALLOWED_NEW) && names(nameIn(line), firstAnswer));
    }

    private static String nameIn(String line) {
        return Drop.in(line).name();
    }

    /** A name covers every overload, and may leave out packages and outer classes, as the table after a run does. */
    public static boolean names(String name, Symbol function) {
        return dotted(function.owner() + "." + function.name()).endsWith(dotted(name));
    }

    private static String dotted(String name) {
        return "." + name.replace('/', '.').replace('$', '.');
    }
}

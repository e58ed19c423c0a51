package dev.knotwork.code.identity;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.firstanswer.EarlierVersions;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.code.settings.Sought;
import dev.knotwork.values.Key;
import dev.knotwork.values.Rules;
import java.lang.classfile.MethodModel;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Gives each function of a bundle its identity, once for all the copies on a worker. docs/reruns.md states the rules. */
public final class Identities {
    private final Bundle bundle;
    private final Catalog catalog;
    private final Function<Coverage, Cover> methodsOf;
    private final boolean notesLookups;
    private final Map<Symbol, Sought> sought = new ConcurrentHashMap<>();
    private final Map<Symbol, Key> known = new ConcurrentHashMap<>();
    private final Map<Symbol, Cover> covered = new ConcurrentHashMap<>();
    private final Map<Symbol, Key> callees = new ConcurrentHashMap<>();
    private final Map<Symbol, Object> analysisLocks = new ConcurrentHashMap<>();
    private final Map<Symbol, List<Key>> histories = new ConcurrentHashMap<>();
    private final Map<Symbol, Key> lasting = new ConcurrentHashMap<>();
    private final Map<Symbol, Former> former = new ConcurrentHashMap<>();
    private final Map<Symbol, Key> plain = new ConcurrentHashMap<>();
    private final Map<Symbol, Salts> undecided = new ConcurrentHashMap<>();
    private final Map<Symbol, Salts> ownDrops = new ConcurrentHashMap<>();
    private final Map<Symbol, Boolean> withResources = new ConcurrentHashMap<>();
    private final Map<Symbol, List<Symbol>> firstAnswers = new ConcurrentHashMap<>();
    private final Map<Symbol, String> variables = new ConcurrentHashMap<>();
    private final EarlierVersions versions;

    /** Made again, and kept, only for a first answer, or a program whose libraries load an unexpected class by name. */
    private final Map<Symbol, Reach> reaches = new ConcurrentHashMap<>();

    /** @param notesLookups whether all that the program looks for is noted */
    public Identities(Bundle bundle, Catalog catalog, Function<Coverage, Cover> methodsOf, boolean notesLookups) {
        this.notesLookups = notesLookups;
        this.methodsOf = methodsOf;
        this.bundle = bundle;
        this.catalog = catalog;
        this.versions = new EarlierVersions(bundle.searchPath());
    }

    /** A function's first calls arrive together, and must share one analysis. No other function waits for it. */
    public Key of(Symbol function) {
        Key identity = known.get(function);
        if (identity != null) {
            return identity;
        }
        // The map's own lock would cover every function in the same bin.
        synchronized (analysisLocks.computeIfAbsent(function, _ -> new Object())) {
            identity = known.get(function);
            if (identity == null) {
                identity = analyse(function);
                known.put(function, identity);
            }
            return identity;
        }
    }

    private Key analyse(Symbol function) {
        Coverage coverage = new Coverage(bundle, catalog, function, this::ofCallee);
        covered.put(function, methodsOf.apply(coverage));
        variables.put(function, coverage.variableNames(catalog).toString());
        boolean isStamped = notesLookups && coverage.sought() != Sought.NOTHING;
        if (isStamped) {
            sought.put(function, coverage.sought());
        }
        Key identity = isStamped ? coverage.stampedIdentity(bundle.searchPath()) : coverage.identity();
        if (!coverage.reach.isFrozen) {
            // A Coverage's own version cannot do this: it is in the digests of some Refs, and so in first answers'
            // keys.
            identity = new Digest().add(identity, Rules.edition()).finish();
        }
        // Such a program keeps the sharing in its values, so it must not get the results of one that does not.
        return bundle.salts().isUpgraded()
                ? new Digest().add(identity, "unmerged").finish()
                : identity;
    }

    /** What its identity leaves out, so that its results' stamps must cover it. */
    public Sought soughtBy(Symbol function) {
        of(function);
        return sought.getOrDefault(function, Sought.NOTHING);
    }

    /** See {@link Coverage#variableNames}. It is empty until the function has an identity. */
    public String variableNames(Symbol function) {
        return variables.getOrDefault(function, "");
    }

    /** What {@code contain} asks for, given the function's own identity. A first answer's has no edition. */
    public Key containing(Symbol function, Key own, Watch watch) {
        return new Digest()
                .add(function, own, Rules.edition(), "contained", watch.millis())
                .finish();
    }

    private Key ofCallee(Symbol firstAnswer) {
        return callees.computeIfAbsent(firstAnswer, _ -> new Coverage(bundle, catalog, firstAnswer).identity());
    }

    /**
     * What the callers of a first answer ask for. It holds only copies, which must not outlast their originals. While a drop
     * is undecided, nothing is saved under it.
     */
    public Key entry(Symbol firstAnswer) {
        Digest digest = new Digest()
                .add(of(firstAnswer), plain(firstAnswer), bundle.salts().lossesOfFirstAnswers());
        undecidedDrops(firstAnswer).lines().forEach(digest::add);
        return digest.finish();
    }

    /** What a first answer's notes are saved under. They begin afresh whenever an operator allows new answers. */
    public Key note(Symbol firstAnswer, Key lastingIdentity) {
        Digest digest = new Digest().add(lastingIdentity, "note");
        bundle.salts().allowingNew(firstAnswer).forEach(digest::add);
        return digest.finish();
    }

    public boolean allowsNewAnswers(Symbol firstAnswer) {
        return !bundle.salts().allowingNew(firstAnswer).isEmpty()
                || dropsOf(firstAnswer).dropSinceUpgrade();
    }

    public boolean mayMissUnnotedAnswers(Symbol firstAnswer) {
        return bundle.salts().hasUnnotedAnswers()
                && !bundle.salts().allowNewBesideUnnoted(firstAnswer)
                && !dropsOf(firstAnswer).dropSinceNoting();
    }

    public boolean mayHaveRekeyedAnswers() {
        return bundle.salts().hasRekeyedAnswers();
    }

    public boolean mayMissRekeyedAnswers(Symbol function) {
        return bundle.salts().mayMissRekeyedAnswers(function);
    }

    private synchronized Salts dropsOf(Symbol firstAnswer) {
        return ownDrops.computeIfAbsent(firstAnswer, _ -> new Coverage(bundle, catalog, firstAnswer).salts);
    }

    /** See {@link Salts#undecidedFor}. */
    public Salts undecidedDrops(Symbol firstAnswer) {
        Salts drops = undecided.get(firstAnswer);
        if (drops != null) {
            return drops;
        }
        synchronized (this) {
            MethodModel method = Objects.requireNonNull(catalog.classes.resolve(firstAnswer));
            return undecided.computeIfAbsent(firstAnswer, _ -> bundle.salts().undecidedFor(method, catalog));
        }
    }

    /** A first answer's identity, and then those that it may have had before, the latest first. */
    public List<Key> withEarlier(Symbol firstAnswer) {
        List<Key> identities = histories.get(firstAnswer);
        if (identities != null) {
            return identities;
        }
        synchronized (this) {
            return histories.computeIfAbsent(
                    firstAnswer,
                    _ -> catalog.beforeEachListing().stream()
                            .flatMap(then -> new Coverage(bundle, then, firstAnswer)
                                    .withEarlierIdentities(versions.list()).stream())
                            .distinct()
                            .toList());
        }
    }

    /** See {@link Coverage#lastingIdentity}. */
    public synchronized Key lasting(Symbol firstAnswer) {
        return lasting.computeIfAbsent(
                firstAnswer,
                _ -> Coverage.ofLasting(bundle, catalog, firstAnswer).lastingIdentity(versions::lastingResources));
    }

    /**
     * The other lasting identities that releases may have given a first answer, the likeliest first.
     *
     * @param noted those among them under which notes count too
     */
    public record Former(List<Key> all, List<Key> noted) {}

    public Former former(Symbol firstAnswer) {
        Former found = former.get(firstAnswer);
        if (found != null) {
            return found;
        }
        synchronized (this) {
            List<Key> noted = formerBy(catalog.lasting(), firstAnswer);
            List<Key> unnoted =
                    bundle.salts().hasUnnotedAnswers() ? formerBy(catalog.former(), firstAnswer) : List.of();
            List<Key> all =
                    Stream.concat(unnoted.stream(), noted.stream()).distinct().toList();
            return former.computeIfAbsent(firstAnswer, _ -> new Former(all, noted));
        }
    }

    private List<Key> formerBy(Catalog rules, Symbol firstAnswer) {
        return rules.beforeEachListing().stream()
                .filter(then ->
                        !then.equals(catalog.lasting()) || bundle.searchPath().withholdsAny())
                .map(then -> Coverage.ofFirstAnswer(bundle, then, firstAnswer, List.of())
                        .lastingIdentity(versions::formerResources))
                .filter(identity -> !identity.equals(lasting(firstAnswer)))
                .distinct()
                .toList();
    }

    /** See {@link Coverage#plainIdentity}. */
    public Key plain(Symbol firstAnswer) {
        return plain.computeIfAbsent(
                firstAnswer, _ -> new Coverage(bundle, catalog, firstAnswer).plainIdentity(catalog));
    }

    public boolean mayUse(Symbol function, String className) {
        return reaches.computeIfAbsent(function, this::leastReachOf).mayInitialize(className);
    }

    public boolean allowsSiblings(Symbol firstAnswer) {
        return bundle.salts().allowNewByName(firstAnswer);
    }

    /** The methods that a function may run. */
    public Cover coveredBy(Symbol function) {
        of(function);
        return Objects.requireNonNull(covered.get(function));
    }

    /** The authors' functions, in order of class. */
    public synchronized List<Symbol> functions() {
        return catalog.functions().stream().map(Symbol::of).toList();
    }

    /** What a function's identity covers, in words. */
    public synchronized String explain(Symbol function) {
        return reachOf(function).explain();
    }

    /** Those that it can reach, which may include itself. */
    public List<Symbol> firstAnswersOf(Symbol function) {
        return firstAnswers.computeIfAbsent(
                function,
                _ -> reachOf(function).methods.values().stream()
                        .filter(Classes::acceptsFirstAnswer)
                        .map(Symbol::of)
                        .toList());
    }

    public boolean coversResources(Symbol function) {
        return withResources.computeIfAbsent(function, _ -> new Coverage(bundle, catalog, function).mayReadResources());
    }

    private Reach reachOf(Symbol function) {
        return new Reach(catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(function))));
    }

    /** A first answer's lasting identity covers less than its others. */
    private Reach leastReachOf(Symbol function) {
        MethodModel method = Objects.requireNonNull(catalog.classes.resolve(function));
        return new Reach(Classes.acceptsFirstAnswer(method) ? catalog.lasting() : catalog, List.of(method));
    }

    /**
     * Whether the function that this thread works for covers a class that a library has loaded by name. The thread may
     * be a pool's, so every function that can reach the authors' methods on the stack must cover it.
     */
    public boolean coversLoading(String className) {
        if (!catalog.isOwn(className)
                || (catalog.loadableByName().contains(className)
                        && catalog.lasting().loadableByName().contains(className))) {
            return true;
        }
        List<Reach> all = known.keySet().stream()
                .map(function -> reaches.computeIfAbsent(function, this::leastReachOf))
                .filter(reach -> reach.callsLibraries() || reach.coversWhole(className))
                .toList();
        if (all.stream().allMatch(reach -> reach.coversWhole(className))) {
            return true;
        }
        List<Reach> running = StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> catalog.authored.contains(ownerOf(frame)))
                        .map(frame -> all.stream()
                                .filter(reach -> reach.methods.keySet().stream()
                                        .anyMatch(method -> method.owner().equals(ownerOf(frame))
                                                && method.name().equals(frame.getMethodName())))
                                .toList())
                        .filter(found -> !found.isEmpty())
                        .reduce((inner, outer) -> {
                            List<Reach> both =
                                    inner.stream().filter(outer::contains).toList();
                            return both.isEmpty() ? inner : both;
                        }))
                .orElse(all);
        return running.stream().allMatch(reach -> reach.coversWhole(className));
    }

    private static String ownerOf(StackWalker.StackFrame frame) {
        return frame.getClassName().replace('.', '/');
    }
}

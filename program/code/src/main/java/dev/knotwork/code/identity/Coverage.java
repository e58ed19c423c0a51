package dev.knotwork.code.identity;

import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.firstanswer.EarlierVersions;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.SearchPath;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ListedCodecs;
import dev.knotwork.code.reach.ParallelStreams;
import dev.knotwork.code.reach.Part;
import dev.knotwork.code.reach.PlainCode;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.code.reach.Shapes;
import dev.knotwork.code.settings.Sought;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.values.Key;
import java.lang.classfile.Attributes;
import java.lang.classfile.MethodModel;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Everything that one function's identity covers: what it reaches, and what counts beyond that where there is doubt. */
public final class Coverage {
    /** It must stay, for the sake of first answers. {@code Rules} has the number that changes with the rules. */
    private static final int VERSION = 14;

    /**
     * A first answer cannot be computed again, so no release may give its function another identity. This never changes,
     * and nor may the parts that such a function's identity covers.
     */
    private static final int FIRST_ANSWER_VERSION = 11;

    public final Reach reach;
    final SortedMap<Part, String> parts;
    final Salts salts;

    private final Symbol function;
    private final int version;

    public Coverage(Bundle bundle, Catalog catalog, Symbol function) {
        this(bundle, catalog, function, callee -> new Coverage(bundle, catalog, callee).identity());
    }

    /** @param firstAnswers gives the identity of a function that accepts its first answer */
    Coverage(Bundle bundle, Catalog catalog, Symbol function, Function<Symbol, Key> firstAnswers) {
        this(bundle, catalog, function, firstAnswers, List.of());
    }

    /** For a {@link #lastingIdentity}. */
    static Coverage ofLasting(Bundle bundle, Catalog catalog, Symbol firstAnswer) {
        return ofFirstAnswer(bundle, catalog.lasting(), firstAnswer, List.of());
    }

    /** The same by the {@linkplain Catalog#former former} rules, as if the function also called some more methods. */
    public static Coverage ofFormer(Bundle bundle, Catalog catalog, Symbol firstAnswer, List<MethodModel> more) {
        return ofFirstAnswer(bundle, catalog.former(), firstAnswer, more);
    }

    /** The same by the rules of the catalog itself. */
    static Coverage ofFirstAnswer(Bundle bundle, Catalog catalog, Symbol firstAnswer, List<MethodModel> more) {
        Catalog narrowed =
                ListedCodecs.ofValuesOf(Objects.requireNonNull(catalog.classes.resolve(firstAnswer)), catalog);
        return new Coverage(
                bundle, narrowed, firstAnswer, callee -> new Coverage(bundle, narrowed, callee).identity(), more);
    }

    private Coverage(
            Bundle bundle,
            Catalog catalog,
            Symbol function,
            Function<Symbol, Key> firstAnswers,
            List<MethodModel> more) {
        this.function = function;
        MethodModel method = Objects.requireNonNull(catalog.classes.resolve(function));
        version = Classes.acceptsFirstAnswer(method) ? FIRST_ANSWER_VERSION : VERSION;
        reach = new Reach(
                catalog, Stream.concat(Stream.of(method), more.stream()).toList());
        parts = new TreeMap<>(reach.parts());
        add(Part.method(function), catalog.facts(method).digest + Shapes.genericType(method));
        IdentityScope doubt = reach.doubt();
        boolean allCode = doubt.compareTo(IdentityScope.CODE) >= 0;
        Salts counted = (allCode ? bundle.salts() : bundle.salts().of(reach.methods.values(), catalog)).inIdentity();
        salts = reach.isFrozen ? Salts.ofFirstAnswer(counted, method, catalog) : counted;
        add(Part.of(Part.Kind.SETTINGS), List.of(salts, catalog.classes.listedAsWritten(StaticChecks.VOUCHED)));
        if (allCode) {
            catalog.own()
                    .forEach(name -> add(Part.whole(name), catalog.whole(name).digest()));
        }
        if (doubt == IdentityScope.EVERYTHING) {
            add(
                    Part.of(Part.Kind.BYTES),
                    bundle.libraries().stream()
                            .flatMap(library -> library.domains().stream())
                            .map(domain -> domain.summary.digest())
                            .toList());
        }
        if (allCode || reach.countsLibraries()) {
            add(Part.of(Part.Kind.LIBRARIES), catalog.libraries.digest());
        }
        SearchPath path = bundle.searchPath();
        if (doubt != IdentityScope.NONE || reach.callsLibraries() || (!reach.isFrozen && path.mayShadowCode())) {
            add(Part.of(Part.Kind.RESOURCES), reach.isFrozen ? path.firstAnswerResources() : path.resources());
        }
        if (!reach.isFrozen) {
            add(Part.of(Part.Kind.JDK), bundle.environment().jdk());
            add(Part.of(Part.Kind.PROVIDERS), catalog.providersToJdk());
            if (ParallelStreams.decideResultOf(method, catalog)) {
                add(Part.of(Part.Kind.PARALLEL_STREAMS), true);
            }
            if (!catalog.comparedByIdentity().isEmpty()) {
                add(Part.of(Part.Kind.COMPARED), catalog.comparedByIdentity());
            }
            addPromises(catalog.classes);
            // A first answer is replaced by any change of its identity, even in code that this caller never has it run.
            (allCode ? catalog.functions() : reach.methods.values())
                    .stream()
                            .filter(Classes::acceptsFirstAnswer)
                            .map(Symbol::of)
                            .forEach(callee -> add(
                                    new Part(Part.Kind.FIRST_ANSWER, callee.toString()), firstAnswers.apply(callee)));
        }
    }

    /** A result that rested on a promise must not outlast it. */
    private void addPromises(Classes classes) {
        Stream.concat(
                        reach.fields.stream().filter(classes::isCache),
                        reach.methods.values().stream()
                                .filter(Classes::acceptsFirstAnswer)
                                .map(Symbol::of))
                .forEach(member -> add(new Part(Part.Kind.PROMISE, member.toString()), true));
    }

    private void add(Part part, Object digest) {
        parts.put(part, digest.toString());
    }

    public Key identity() {
        return identityOf(parts);
    }

    /** A digest of the names of the local variables in the code that it covers. */
    Key variableNames(Catalog catalog) {
        SortedMap<String, MethodModel> methods = new TreeMap<>();
        Stream.concat(
                        reach.methods.values().stream(),
                        catalog.own().stream()
                                .filter(reach::coversWhole)
                                .flatMap(type -> catalog.classes.methods(type).stream()))
                .forEach(method -> methods.put(Symbol.of(method).toString(), method));
        return new Digest()
                .add(methods.values().stream()
                        .flatMap(method -> method.code().stream())
                        .flatMap(code -> code.findAttributes(Attributes.localVariableTable()).stream())
                        .map(table -> table.localVariables().stream()
                                .map(each -> each.slot() + " " + each.name())
                                .toList())
                        .toList())
                .finish();
    }

    /** What a worker may leave to stamps. */
    Sought sought() {
        return reach.isFrozen
                ? Sought.NOTHING
                : Sought.of(parts.containsKey(Part.of(Part.Kind.LIBRARIES)), coversResources());
    }

    /** The identity without that. It keeps the libraries that are plainly called, so that an upgrade costs no second lookup. */
    Key stampedIdentity(SearchPath path) {
        SortedMap<Part, String> kept = new TreeMap<>(parts);
        kept.computeIfPresent(Part.of(Part.Kind.LIBRARIES), (_, _) -> "stamped " + reach.calledLibraries());
        kept.computeIfPresent(Part.of(Part.Kind.RESOURCES), (_, _) -> "stamped " + path.refusals());
        return identityOf(kept);
    }

    /** A first answer's identity, and then the others that it has in the {@link EarlierVersions} of its program. */
    List<Key> withEarlierIdentities(List<EarlierVersions.Version> versions) {
        // The resources hold the list's text, which its entries do not give.
        boolean reorders = !coversResources() && versions.getFirst().isShort();
        Stream<Key> earlier = versions.stream()
                .flatMap(version -> (reorders ? version.orders() : Stream.of(version.caches()))
                        .map(caches -> identityIn(version, caches)));
        return Stream.concat(Stream.of(identity()), earlier).distinct().toList();
    }

    private Key identityIn(EarlierVersions.Version version, List<String> caches) {
        SortedMap<Part, String> then = new TreeMap<>(parts);
        then.put(Part.of(Part.Kind.SETTINGS), List.of(salts, caches).toString());
        then.computeIfPresent(
                Part.of(Part.Kind.RESOURCES), (_, _) -> version.resources().toString());
        return identityOf(then);
    }

    boolean coversResources() {
        return parts.containsKey(Part.of(Part.Kind.RESOURCES));
    }

    /** A first answer that it reaches has an identity of its own, which may cover them. */
    boolean mayReadResources() {
        return coversResources() || reach.methods.values().stream().anyMatch(Classes::acceptsFirstAnswer);
    }

    /** A first answer's identity without the list of caches, and without the files that only describe the program. */
    public Key lastingIdentity(Supplier<Key> resources) {
        return identityOf(lastingParts(resources));
    }

    SortedMap<Part, String> lastingParts(Supplier<Key> resources) {
        SortedMap<Part, String> kept = new TreeMap<>(parts);
        kept.put(Part.of(Part.Kind.SETTINGS), "lasting " + salts);
        kept.computeIfPresent(
                Part.of(Part.Kind.RESOURCES), (_, _) -> resources.get().toString());
        return kept;
    }

    /** What stays of a {@link #lastingIdentity} for as long as the function's {@link PlainCode} does, and nobody drops it. */
    Key plainIdentity(Catalog catalog) {
        PlainCode code = new PlainCode(catalog, Objects.requireNonNull(catalog.classes.resolve(function)));
        return new Digest()
                .add("plain", function, salts.lines(), code.digest(), "")
                .finish();
    }

    private Key identityOf(SortedMap<Part, String> covered) {
        Digest digest = new Digest().add(version, Runtime.version().feature(), function);
        covered.forEach((part, value) -> digest.add(part.kind(), part.subject(), value));
        return digest.finish();
    }
}

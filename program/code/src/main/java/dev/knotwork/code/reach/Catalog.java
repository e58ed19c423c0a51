package dev.knotwork.code.reach;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the analyses of one bundle's functions have in common. Making one reads nothing, and any thread may use it. */
public final class Catalog {
    /** About how many methods the reaches that are kept may have in all. */
    private static final int KEPT_METHODS = 20_000;

    public final Classes classes;

    /** The classes of the program's authors, as opposed to their libraries, in order of name. */
    public final Set<String> authored;

    public final OpaqueLibraries libraries;

    final boolean stopsAtLibraries;

    /** See {@link #former}. */
    final boolean isLasting;

    /** See {@link #lasting}. */
    final boolean takesJdkForLibrary;

    /** Listed classes that it does not take to be {@linkplain #loadableByName named} by their lines in the list of caches. */
    final Set<String> overlooked;

    private final Map<Symbol, Facts> facts;
    private final Map<String, WholeClass> wholes;
    private final Map<Symbol, List<Symbol>> statics = new ConcurrentHashMap<>();
    private final Cache<Symbol, Reach> reaches = Caffeine.newBuilder()
            .maximumWeight(KEPT_METHODS)
            .weigher((Symbol _, Reach reach) -> reach.methods.size())
            .executor(Runnable::run)
            .build();

    // Made on first use.
    @GuardedBy("this")
    private @Nullable Map<String, List<String>> descendants;

    private @Nullable List<String> codecs;
    private Set<String> unlisted = Set.of();

    @GuardedBy("this")
    private @Nullable Set<String> loadable;

    @GuardedBy("this")
    private @Nullable List<String> providers;

    @GuardedBy("this")
    private @Nullable Catalog lasting;

    @GuardedBy("this")
    private @Nullable Catalog former;

    @GuardedBy("this")
    private @Nullable List<Catalog> listings;

    private volatile @Nullable Caches caches;
    private volatile @Nullable List<String> compared;

    /** One whose analyses stop at {@link OpaqueLibraries}. */
    public Catalog(Classes classes) {
        this(classes, true);
    }

    private Catalog(Classes classes, boolean opaque) {
        this.classes = classes;
        this.authored = classes.authored();
        this.stopsAtLibraries = opaque;
        this.libraries = new OpaqueLibraries(classes, opaque);
        this.isLasting = false;
        this.takesJdkForLibrary = false;
        this.overlooked = Set.of();
        this.facts = new ConcurrentHashMap<>();
        this.wholes = new ConcurrentHashMap<>();
    }

    private Catalog(Catalog other, boolean isLasting, boolean takesJdkForLibrary, Set<String> overlooked) {
        this.classes = other.classes;
        this.authored = other.authored;
        this.stopsAtLibraries = other.stopsAtLibraries;
        this.libraries = other.libraries;
        this.isLasting = isLasting;
        this.takesJdkForLibrary = takesJdkForLibrary;
        this.overlooked = overlooked;
        this.facts = other.facts;
        this.wholes = other.wholes;
    }

    /** One for the lasting identities that commit 02897ca5 gave first answers. It does not matter how the program is started. */
    public synchronized Catalog former() {
        if (former == null) {
            former = new Catalog(this, true, false, Set.of());
        }
        return former;
    }

    /** The same for today's, in which the JDK's ways to outside data count as a library does, and listing a class changes nothing. */
    public synchronized Catalog lasting() {
        if (lasting == null) {
            lasting = new Catalog(this, true, true, Set.copyOf(ownListed()));
        }
        return lasting;
    }

    /**
     * Its like as releases up to commit c6f78b27 had it, which took a listed class for one that a library may load. The first is
     * for the list as it is, and each next one for the list before one more of its last classes was added.
     */
    public synchronized List<Catalog> beforeEachListing() {
        if (listings == null) {
            List<String> latestFirst = ownListed().reversed();
            listings = IntStream.rangeClosed(0, latestFirst.size())
                    .mapToObj(count -> Set.copyOf(latestFirst.subList(0, count)))
                    .map(added ->
                            added.equals(overlooked) ? this : new Catalog(this, isLasting, takesJdkForLibrary, added))
                    .toList();
        }
        return listings;
    }

    private List<String> ownListed() {
        return classes.listedIn(Classes.VOUCHED).stream()
                .map(entry -> entry.replace('.', '/'))
                .filter(this::isOwn)
                .distinct()
                .toList();
    }

    /** One in which the libraries are read too, which takes seconds for each function if they are large. */
    public Catalog readingLibraries() {
        return new Catalog(classes, false);
    }

    /** One in which only these of the codecs are listed, and nothing names the others. */
    Catalog withCodecs(List<String> kept) {
        Catalog fewer = new Catalog(this, isLasting, takesJdkForLibrary, overlooked);
        fewer.codecs = codecs().stream().filter(kept::contains).toList();
        fewer.unlisted =
                codecs().stream().filter(codec -> !kept.contains(codec)).collect(Collectors.toSet());
        return fewer;
    }

    /** Whether a class is the bundle's, and its code is read. */
    boolean isRead(String name) {
        return !libraries.isOpaque(name) && classes.isBundled(name);
    }

    public boolean isOpaque(String name) {
        return libraries.isOpaque(name) && classes.isBundled(name);
    }

    /** See {@link OpaqueLibraries}. */
    public boolean isOwn(String name) {
        return libraries.isOwnDomain(Domain.of(name)) && classes.isBundled(name);
    }

    /** The program's own classes, in order of name. */
    public Set<String> own() {
        return classes.inDomains(libraries.ownDomains());
    }

    public Facts facts(MethodModel method) {
        return facts.computeIfAbsent(Symbol.of(method), _ -> new Facts(classes, method));
    }

    /** See {@link Classes#analysis}. Only for a bundle's own catalog, since those made from it have the same classes. */
    public <T> T analysis(Class<T> kind, Function<Catalog, T> make) {
        return classes.analysis(kind, () -> make.apply(this));
    }

    /** A function's reach, found once for the threads that ask together and for the checks that follow one another. */
    public Reach reachOf(Symbol function, Function<Symbol, Reach> search) {
        return reaches.get(function, search);
    }

    /** The same for the static fields that it names. */
    public List<Symbol> staticsOf(Symbol function, Function<Symbol, List<Symbol>> search) {
        return statics.computeIfAbsent(function, search);
    }

    /**
     * The answer to a question about the program's class files alone. Only the first process on a machine searches.
     *
     * @param question tells this search from every other
     */
    public List<Symbol> kept(String question, Supplier<? extends Collection<Symbol>> search) {
        List<String> texts = caches().ofProgram()
                .texts(
                        ";"
                                + List.of(
                                        question,
                                        stopsAtLibraries,
                                        isLasting,
                                        takesJdkForLibrary,
                                        new TreeSet<>(unlisted)),
                        () -> search.get().stream()
                                .flatMap(member -> Stream.of(member.owner(), member.name(), member.descriptor()))
                                .toList());
        return texts.stream()
                .gather(Gatherers.windowFixed(3))
                .map(parts -> new Symbol(parts.get(0), parts.get(1), parts.get(2)))
                .toList();
    }

    /** The same for a yes or a no. */
    public boolean isKeptAsTrue(String question, BooleanSupplier test) {
        return !kept(question, () -> test.getAsBoolean() ? List.of(new Symbol("", "", "")) : List.<Symbol>of())
                .isEmpty();
    }

    /** The internal names of the classes that are {@link ComparedByIdentity}, in order. */
    public List<String> comparedByIdentity() {
        List<String> known = compared;
        if (known == null) {
            compared = known = kept("compared by identity", () -> ComparedByIdentity.search(this)).stream()
                    .map(Symbol::owner)
                    .toList();
        }
        return known;
    }

    public Caches caches() {
        Caches known = caches;
        if (known == null) {
            caches = known = new Caches(this);
        }
        return known;
    }

    public WholeClass whole(String name) {
        return wholes.computeIfAbsent(name, _ -> WholeClass.of(classes, name));
    }

    /** The codecs that are registered as services, in order. */
    synchronized List<String> codecs() {
        if (codecs == null) {
            codecs = classes.listedIn(Classes.CODECS).stream()
                    .map(name -> name.replace('.', '/'))
                    .toList();
        }
        return codecs;
    }

    /** The providers of the services that the JDK's core packages load, but for loggers, which change no answer. */
    public synchronized List<String> providersToJdk() {
        if (providers == null) {
            providers = Object.class.getModule().getDescriptor().uses().stream()
                    .filter(service -> !service.endsWith("$LoggerFinder"))
                    .sorted()
                    .flatMap(service -> classes.listedIn("META-INF/services/" + service).stream())
                    .map(name -> name.replace('.', '/'))
                    .toList();
        }
        return providers;
    }

    /** See {@link NamedClasses}. */
    public synchronized Set<String> loadableByName() {
        if (loadable == null) {
            loadable = new NamedClasses(this).find();
            loadable.removeAll(unlisted);
        }
        return loadable;
    }

    /** The authors' functions, in order of class. */
    public List<MethodModel> functions() {
        return classes.functions();
    }

    /** Whether a field that code names is a static one, or an enum's, that can change or hold what can. */
    public boolean mayBeState(Symbol reference) {
        FieldModel field = classes.isBundled(reference.owner()) ? classes.resolveField(reference) : null;
        return field != null
                && !field.flags().has(AccessFlag.SYNTHETIC)
                && !field.flags().has(AccessFlag.ENUM)
                && (field.flags().has(AccessFlag.STATIC)
                        || classes.ancestors(reference.owner()).contains("java/lang/Enum"))
                && !Classes.isFixed(field);
    }

    /** Whether a method's own code, or an overload's, names a field that is declared a cache. Weaving changes descriptors. */
    public boolean usesCache(Symbol method) {
        return isRead(method.owner())
                && classes.methods(method.owner()).stream()
                        .filter(each -> each.methodName().equalsString(method.name()))
                        .flatMap(each -> facts(each).fields.stream())
                        .anyMatch(classes::isCache);
    }

    /** A type, and all that extend it among the classes that are read. */
    public synchronized Set<String> subtypes(String type) {
        if (descendants == null) {
            Map<String, List<String>> all = new HashMap<>();
            for (String name : classes.inDomains(libraries.readDomains())) {
                classes.ancestors(name)
                        .forEach(above -> all.computeIfAbsent(above, _ -> new ArrayList<>())
                                .add(name));
            }
            descendants = all;
        }
        Set<String> found = new TreeSet<>(descendants.getOrDefault(type, List.of()));
        found.add(type);
        return found;
    }
}

package dev.knotwork.code.reach;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.values.Key;
import java.lang.classfile.ClassFile;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All the code that some functions can run, by rapid type analysis: a call on an object reaches its implementations in
 * those classes that can have objects, which are the ones that reached code makes and the ones that can arrive in an
 * argument. The JDK is not read. It is taken to call every method that overrides one of its own. The same holds
 * for {@link OpaqueLibraries}, which can also reach the classes of the {@link Exposure}.
 */
public final class Reach {
    private static final Set<String> LOGGER_FACTORIES =
            Set.of("org/slf4j/LoggerFactory", "org/apache/logging/log4j/LogManager");
    private static final Set<String> LOGGERS = Set.of("org/slf4j/Logger", "org/apache/logging/log4j/Logger");

    /** Calls that lead a library to classes that the program never names. */
    private static final Pattern SCANNERS = Pattern.compile("java/lang/Class\\.getPackageName.*|io/github/classgraph/.*"
            + "|org/reflections/.*|com/google/common/reflect/ClassPath.*|org/springframework/context/.*");

    public final Map<Symbol, MethodModel> methods = new LinkedHashMap<>();
    public final Set<Symbol> fields = new HashSet<>();

    private final Catalog catalog;
    private final Classes classes;
    private final ArgumentTypes arrivals;
    private final IdentityScopes doubts;
    private final Deque<MethodModel> unread = new ArrayDeque<>();

    private final Exposure exposure;

    /** Each thing that behaviour can depend on, with its digest. */
    private final SortedMap<Part, String> parts = new TreeMap<>();

    /** The opaque domains that it calls, where an empty name stands for all. */
    private final Set<String> entered = new HashSet<>();

    private boolean countsLibraries;
    private @Nullable Symbol scanner;

    private final Set<String> touched = new HashSet<>();
    private final Set<String> initialized = new HashSet<>();
    private final Set<String> services = new HashSet<>();
    private final Set<String> live = new HashSet<>();
    private final Set<Symbol> followed = new HashSet<>();
    private final Map<String, List<String>> liveUnder = new HashMap<>();
    private final Map<String, List<Symbol>> calledOn = new HashMap<>();

    /** Methods that can start outside any class initializer. */
    private final List<MethodModel> entries = new ArrayList<>();

    private final boolean followsReflection;

    /** Whether a parameter that can hold anything brings every class. */
    final boolean takesAnything;

    /**
     * Whether it is the reach of a function that accepts its first answer, whose identity no release may change. That
     * one does without the rules that later releases added, and is refused where it runs code that they would find.
     */
    public final boolean isFrozen;

    public Reach(Catalog catalog, List<MethodModel> functions) {
        this(catalog, functions, true);
    }

    /** @param followsReflection whether all that a library's reflection could run counts, which may include {@code main} */
    public Reach(Catalog catalog, List<MethodModel> functions, boolean followsReflection) {
        this(catalog, functions, followsReflection, true);
    }

    public Reach(Catalog catalog, List<MethodModel> functions, boolean followsReflection, boolean takesAnything) {
        this.takesAnything = takesAnything;
        this.followsReflection = followsReflection;
        this.isFrozen = functions.stream().anyMatch(Classes::acceptsFirstAnswer);
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.doubts = new IdentityScopes(catalog.authored);
        this.arrivals = new ArgumentTypes(catalog, this);
        this.exposure = new Exposure(catalog, this);
        cover(Part.of(Part.Kind.CODECS), catalog.codecs());
        catalog.codecs().forEach(this::useCodec);
        for (MethodModel function : functions) {
            enter(function);
            initialize(Symbol.of(function).owner());
            arrivals.throughReceiver(function);
            arrivals.throughParameters(function);
            arrivals.throughResult(function);
        }
        if (!isFrozen) {
            catalog.providersToJdk().forEach(this::provideToJdk);
        }
        readAll();
        addCalleesArguments();
        addLibraryOrders();
        if (exposure.hasBegun() && scanner != null) {
            doubts.add(IdentityScope.CODE, scanner::label);
        }
        if (exposure.hasBegun() && catalog.libraries.referToOwnCode()) {
            doubts.add(IdentityScope.CODE, () -> "a library that was compiled against the program");
        }
    }

    private void readAll() {
        do {
            while (!unread.isEmpty()) {
                read(unread.remove());
            }
            doubts.leaveMethod();
        } while (followsReflection && exposure.advance());
    }

    /** The JDK may load it from any of its plain packages, as {@code Chronology.of} does. */
    private void provideToJdk(String provider) {
        if (catalog.isOwn(provider)) {
            makeByName(provider);
        } else {
            countLibraries();
        }
    }

    /** A library may find by name whatever a callee covers, and so its caller must cover as much. */
    private void addCalleesArguments() {
        for (int known = 0; !isFrozen && followsReflection && exposure.hasBegun() && known < methods.size(); ) {
            known = methods.size();
            methods.values().stream().filter(Classes::isKnot).toList().forEach(callee -> {
                arrivals.throughReceiver(callee);
                arrivals.throughParameters(callee);
                arrivals.throughResult(callee);
            });
            readAll();
        }
    }

    /**
     * Their code counts, but not their doubts unless they lead back to the authors' code. One that uses
     * {@code Unsafe} would otherwise make every edit count for every function that takes a map.
     */
    private void addLibraryOrders() {
        doubts.tentatively(() -> {
            int known = methods.size();
            arrivals.libraryOrders.forEach(this::instantiate);
            readAll();
            return methods.keySet().stream().skip(known).map(Symbol::owner).anyMatch(catalog.authored::contains);
        });
    }

    public IdentityScope doubt() {
        return doubts.widest();
    }

    public String explain() {
        return doubts.explain();
    }

    /** The calls that lead to a method, or nothing if it is not reached by one. */
    public String pathTo(Symbol method) {
        return doubts.pathTo(method);
    }

    public SortedMap<Part, String> parts() {
        return parts;
    }

    /** Whether it can run code of an opaque library, if only that of a collection that it is given. */
    public boolean countsLibraries() {
        return countsLibraries;
    }

    /** Whether it calls an opaque library, which may then read any resource. */
    public boolean callsLibraries() {
        return exposure.hasBegun();
    }

    /** A digest of the opaque libraries that it calls, and of those that they refer to. */
    public Key calledLibraries() {
        return catalog.libraries.digestOf(catalog.libraries.closure(entered)::contains);
    }

    /** Whether the opaque libraries that it calls refer to the domain of this class. */
    public boolean enters(String className) {
        return entered.contains("") || catalog.libraries.closure(entered).contains(Domain.of(className));
    }

    /** Whether every part of one of the program's own classes counts. */
    public boolean coversWhole(String className) {
        return doubt().compareTo(IdentityScope.CODE) >= 0 || exposure.covers(className);
    }

    public boolean mayInitialize(String className) {
        return coversWhole(className)
                || initialized.contains(className)
                || (countsLibraries && !catalog.isOwn(className));
    }

    void cover(Part part, Object digest) {
        parts.put(part, digest.toString());
    }

    void countLibraries() {
        countsLibraries = true;
    }

    /** @param className empty if it may be any */
    void enterLibrary(String className, Supplier<String> cause) {
        countLibraries();
        entered.add(Domain.of(className));
        doubts.enteredLibrary(cause);
        exposure.begin();
    }

    /** The methods that can run outside a class initializer. */
    public Set<Symbol> afterInitialization() {
        Set<Symbol> found = new HashSet<>();
        Deque<MethodModel> open = new ArrayDeque<>(entries);
        while (!open.isEmpty()) {
            MethodModel method = open.remove();
            if (methods.containsKey(Symbol.of(method)) && found.add(Symbol.of(method))) {
                catalog.facts(method).direct.forEach(call -> open.addAll(targets(call)));
            }
        }
        return found;
    }

    void enter(MethodModel method) {
        if (reach(method)) {
            entries.add(method);
        }
    }

    /** Returns whether the method is the bundle's. */
    private boolean reach(MethodModel method) {
        Symbol member = Symbol.of(method);
        boolean bundled = catalog.isRead(member.owner());
        if (bundled && methods.putIfAbsent(member, method) == null) {
            unread.add(method);
            doubts.reached(member);
        }
        return bundled;
    }

    private void read(MethodModel method) {
        Facts facts = catalog.facts(method);
        if (!Facts.isLambda(method)) {
            cover(Part.method(Symbol.of(method)), facts.digest);
        }
        doubts.read(Symbol.of(method), facts);
        facts.types.forEach(this::touch);
        facts.literals.forEach(exposure::offerWithSubtypes);
        if (!catalog.stopsAtLibraries) {
            facts.literals.forEach(this::makeProviders);
        }
        facts.made.forEach(this::instantiate);
        facts.fields.forEach(this::access);
        facts.direct.stream().filter(call -> !getsLogger(call)).forEach(this::callDirectly);
        for (Symbol handle : facts.handles) {
            callDirectly(handle);
            entries.addAll(targets(handle));
        }
        facts.virtual.forEach(this::callOnObject);
    }

    /**
     * A logging library finds its parts by reflection, but changes no answer as long as it is only written to. So only a
     * call that asks a logger something enters it.
     */
    private static boolean getsLogger(Symbol call) {
        return call.name().equals("getLogger") && LOGGER_FACTORIES.contains(call.owner());
    }

    /** What a call without dispatch can run. A {@code super} call picks among default methods, so all count. */
    private List<MethodModel> targets(Symbol call) {
        MethodModel nearest = catalog.isRead(call.owner()) ? classes.resolve(call) : null;
        if (nearest == null) {
            return List.of();
        }
        return isOverridable(nearest) ? classes.declarations(call.owner(), call) : List.of(nearest);
    }

    private void callDirectly(Symbol call) {
        link(call);
        for (MethodModel target : targets(call)) {
            if (reach(target) && target.flags().has(AccessFlag.STATIC)) {
                initialize(Symbol.of(target).owner());
            }
        }
    }

    private void callOnObject(Symbol call) {
        link(call);
        if (catalog.isRead(call.owner()) && followed.add(call)) {
            calledOn.computeIfAbsent(call.owner(), _ -> new ArrayList<>()).add(call);
            for (String type : liveUnder.getOrDefault(call.owner(), List.of())) {
                classes.declarations(type, call).forEach(this::enter);
            }
        }
    }

    /** Notes the doubt in a call that ends outside the code that is read, as one of an inherited method can. */
    private void link(Symbol call) {
        if (LOGGERS.contains(call.owner())) {
            if (!call.descriptor().endsWith(")V")) {
                enterLibrary(call.owner(), call::label);
            }
            return;
        }
        touch(call.owner());
        if (SCANNERS.matcher(call.toString()).matches()) {
            scanner = call;
        }
        MethodModel inherited = catalog.isRead(call.owner()) ? classes.resolve(call) : null;
        Symbol target = inherited == null ? call : Symbol.of(inherited);
        if (call.owner().equals(IdentityScope.RESOURCE_BUNDLE)) {
            catalog.subtypes(call.owner()).forEach(this::makeByName);
        } else if (!isFrozen && !classes.isBundled(target.owner())) {
            linkInJdk(target);
        }
        if (catalog.isOpaque(target.owner())) {
            enterLibrary(target.owner(), target::label);
        } else if (!catalog.isRead(target.owner())) {
            IdentityScope inCall = IdentityScope.ofCall(target);
            // An optional library that is absent holds no code.
            if (inCall == IdentityScope.NONE || classes.model(target.owner()) == null) {
                return;
            }
            boolean isLibrarys =
                    doubts.isInLibrary() || (catalog.takesJdkForLibrary && IdentityScope.handlesData(target));
            if (inCall != IdentityScope.RESOURCES && isLibrarys && catalog.stopsAtLibraries) {
                enterLibrary("", target::label);
            } else {
                doubts.add(inCall, target::label);
            }
        }
    }

    /** A method of the JDK may be called through a subclass's name, and may load a bundle for a logger. */
    private void linkInJdk(Symbol call) {
        MethodModel declared = classes.resolve(call);
        Symbol target = declared == null ? call : Symbol.of(declared);
        if (IdentityScope.loadsBundle(target)) {
            doubts.add(IdentityScope.RESOURCES, target::label);
            catalog.subtypes(IdentityScope.RESOURCE_BUNDLE).forEach(this::makeByName);
        }
    }

    private void access(Symbol reference) {
        if (catalog.isOpaque(reference.owner())) {
            enterLibrary(reference.owner(), reference::label);
        }
        if (!catalog.isRead(reference.owner()) || !followed.add(reference)) {
            return;
        }
        touch(reference.owner());
        FieldModel field = classes.resolveField(reference);
        if (field != null) {
            fields.add(Symbol.of(field));
            cover(new Part(Part.Kind.FIELD, reference.toString()), Shapes.of(field));
            if (field.flags().has(AccessFlag.STATIC)) {
                initialize(Symbol.of(field).owner());
            }
        }
    }

    private void touch(String name) {
        countsLibraries |= catalog.isOpaque(name);
        if (!catalog.isRead(name) || !touched.add(name)) {
            return;
        }
        Header header = classes.header(name);
        cover(new Part(Part.Kind.HEADER, name), header.flags() + " " + header.supertypes());
        header.supertypes().forEach(this::touch);
        if (header.is(ClassFile.ACC_ENUM)) {
            instantiate(name); // The JDK can get an enum's constants from its class alone.
        }
    }

    void initialize(String name) {
        if (catalog.isOpaque(name)) {
            enterLibrary(name, () -> "the class " + name.replace('/', '.'));
        } else if (catalog.isRead(name) && initialized.add(name)) {
            touch(name);
            classes.header(name).supertypes().forEach(this::initialize);
            MethodModel initializer = classes.declared(name, CLASS_INIT_NAME, "()V");
            if (initializer != null) {
                reach(initializer);
            }
        }
    }

    /** The classes that can have objects, but for those that only the JDK or a large library makes. */
    public Stream<String> instantiated() {
        Stream<String> made = methods.values().stream().flatMap(method -> catalog.facts(method).made.stream());
        return Stream.concat(live.stream(), made).distinct();
    }

    /** Objects of this class can exist. */
    void instantiate(String name) {
        initialize(name);
        if (!catalog.isRead(name) || !live.add(name)) {
            return;
        }
        exposure.offer(name);
        Set<String> ancestors = classes.ancestors(name);
        List<String> outside =
                ancestors.stream().filter(type -> !catalog.isRead(type)).toList();
        boolean copied = ancestors.contains("java/lang/Throwable") || ancestors.contains("java/lang/Record");
        for (String type : ancestors) {
            if (!catalog.isRead(type)) {
                continue;
            }
            liveUnder.computeIfAbsent(type, _ -> new ArrayList<>()).add(name);
            for (Symbol call : calledOn.getOrDefault(type, List.of())) {
                classes.declarations(name, call).forEach(this::enter);
            }
            Shapes shape = new Shapes(classes, type);
            cover(new Part(Part.Kind.SHAPE, type), shape.digest());
            for (MethodModel method : classes.methods(type)) {
                if (overridesAny(method, outside)
                        || (copied ? shape.isUsedToCopy(method) : Shapes.isUsedToCopyPlainObject(method))) {
                    enter(method);
                } else if (method.methodName().equalsString("values") && ancestors.contains("java/lang/Enum")) {
                    reach(method);
                }
            }
            shape.codec().ifPresent(this::useCodec);
        }
    }

    private boolean overridesAny(MethodModel method, List<String> types) {
        Symbol member = Symbol.of(method);
        return isOverridable(method)
                && types.stream().anyMatch(type -> classes.declared(type, member.name(), member.descriptor()) != null);
    }

    private static boolean isOverridable(MethodModel method) {
        return !method.flags().has(AccessFlag.STATIC)
                && !method.flags().has(AccessFlag.PRIVATE)
                && !method.methodName().equalsString(INIT_NAME);
    }

    /** The JDK or the runtime can make one by reflection. Returns whether that is news. */
    private boolean makeByName(String type) {
        Symbol constructor = new Symbol(type, INIT_NAME, "()V");
        initialize(type);
        boolean news = catalog.isRead(type) && followed.add(constructor);
        if (news) {
            instantiate(type);
            callDirectly(constructor);
        }
        return news;
    }

    /** Code that names a service's class may load its providers, which no code refers to. */
    private void makeProviders(String service) {
        if (catalog.isRead(service) && services.add(service)) {
            classes.listedIn("META-INF/services/" + service.replace('/', '.'))
                    .forEach(provider -> makeByName(provider.replace('.', '/')));
        }
    }

    /** Its encode and decode override the API's, so they are reached once it has objects. */
    private void useCodec(String codec) {
        if (!makeByName(codec)) {
            return;
        }
        for (String type : classes.ancestors(codec)) {
            for (MethodModel method : catalog.isRead(type) ? classes.methods(type) : List.<MethodModel>of()) {
                if (method.methodName().equalsString("decode")
                        && !method.flags().has(AccessFlag.BRIDGE)) {
                    cover(new Part(Part.Kind.CODECS, Symbol.of(method).toString()), Shapes.genericType(method));
                    arrivals.throughParameters(method);
                }
            }
        }
    }
}

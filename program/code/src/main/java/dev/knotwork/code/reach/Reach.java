package dev.knotwork.code.reach;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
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
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * All the code that some functions can run, by rapid type analysis: a call on an object reaches its implementations in
 * those classes that can have objects, which are the ones that reached code makes and the ones that can arrive in an
 * argument. The JDK is not read. It is taken to call every method that overrides one of its own.
 */
public final class Reach {
    private static final Set<String> LOGGER_FACTORIES =
            Set.of("org/slf4j/LoggerFactory", "org/apache/logging/log4j/LogManager");
    private static final Set<String> LOGGERS = Set.of("org/slf4j/Logger", "org/apache/logging/log4j/Logger");

    public final Map<Symbol, MethodModel> methods = new LinkedHashMap<>();
    public final Set<Symbol> fields = new HashSet<>();

    private final Catalog catalog;
    private final Classes classes;
    private final ArgumentTypes arrivals;
    private final IdentityScopes doubts;
    private final Deque<MethodModel> unread = new ArrayDeque<>();

    /** A line for each thing that behaviour can depend on. */
    private final SortedSet<String> lines = new TreeSet<>();

    private final Set<String> touched = new HashSet<>();
    private final Set<String> initialized = new HashSet<>();
    private final Set<String> live = new HashSet<>();
    private final Set<Symbol> followed = new HashSet<>();
    private final Map<String, List<String>> liveUnder = new HashMap<>();
    private final Map<String, List<Symbol>> calledOn = new HashMap<>();

    /** Methods that can start outside any class initializer. */
    private final List<MethodModel> entries = new ArrayList<>();

    public Reach(Catalog catalog, List<MethodModel> functions) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.doubts = new IdentityScopes(catalog.authored);
        this.arrivals = new ArgumentTypes(catalog, this, doubts);
        lines.add("codecs " + catalog.codecs);
        catalog.codecs.forEach(this::useCodec);
        for (MethodModel function : functions) {
            enter(function);
            initialize(Symbol.of(function).owner());
            arrivals.throughParameters(function);
            arrivals.throughResult(function);
        }
        readAll();
        addLibraryOrders();
    }

    private void readAll() {
        while (!unread.isEmpty()) {
            read(unread.remove());
        }
    }

    /**
     * Their code counts, but not their doubts unless they lead back to the authors' code. Guava has one that uses
     * {@code Unsafe}, which would make every edit count for every function that takes a map.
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

    public Key digest() {
        return new Digest().add(lines.toArray()).finish();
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

    private void enter(MethodModel method) {
        if (reach(method)) {
            entries.add(method);
        }
    }

    /** Returns whether the method is the bundle's. */
    private boolean reach(MethodModel method) {
        Symbol member = Symbol.of(method);
        boolean bundled = classes.isBundled(member.owner());
        if (bundled && methods.putIfAbsent(member, method) == null) {
            unread.add(method);
            doubts.reached(member);
        }
        return bundled;
    }

    private void read(MethodModel method) {
        Facts facts = catalog.facts(method);
        if (!Facts.isLambda(method)) {
            lines.add("method " + Symbol.of(method) + " " + facts.digest);
        }
        doubts.read(Symbol.of(method), facts);
        facts.types.forEach(this::touch);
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
     * A logging library finds its parts by reflection, but changes no answer as long as it is only written to. So it is
     * not entered, and {@link #link} doubts any call that asks a logger something.
     */
    private static boolean getsLogger(Symbol call) {
        return call.name().equals("getLogger") && LOGGER_FACTORIES.contains(call.owner());
    }

    /** What a call without dispatch can run. A {@code super} call picks among default methods, so all count. */
    private List<MethodModel> targets(Symbol call) {
        MethodModel nearest = classes.isBundled(call.owner()) ? classes.resolve(call) : null;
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
        if (classes.isBundled(call.owner()) && followed.add(call)) {
            calledOn.computeIfAbsent(call.owner(), _ -> new ArrayList<>()).add(call);
            for (String type : liveUnder.getOrDefault(call.owner(), List.of())) {
                classes.declarations(type, call).forEach(this::enter);
            }
        }
    }

    /** Notes the doubt in a call that ends outside the bundle, as one of an inherited method can. */
    private void link(Symbol call) {
        touch(call.owner());
        if (LOGGERS.contains(call.owner()) && !call.descriptor().endsWith(")V")) {
            doubts.add(IdentityScope.CODE, call::label);
        }
        if (call.owner().equals(IdentityScope.RESOURCE_BUNDLE)) {
            catalog.subtypes(call.owner()).forEach(this::makeByName);
        }
        MethodModel inherited = classes.isBundled(call.owner()) ? classes.resolve(call) : null;
        Symbol target = inherited == null ? call : Symbol.of(inherited);
        if (!classes.isBundled(target.owner())) {
            IdentityScope inCall = IdentityScope.ofCall(target);
            // An optional library that is absent holds no code.
            doubts.add(
                    inCall == IdentityScope.NONE || classes.model(target.owner()) != null ? inCall : IdentityScope.NONE,
                    target::label);
        }
    }

    private void access(Symbol reference) {
        if (!classes.isBundled(reference.owner()) || !followed.add(reference)) {
            return;
        }
        touch(reference.owner());
        FieldModel field = classes.resolveField(reference);
        if (field != null) {
            fields.add(Symbol.of(field));
            lines.add("field " + reference + " " + Shapes.of(field));
            if (field.flags().has(AccessFlag.STATIC)) {
                initialize(Symbol.of(field).owner());
            }
        }
    }

    private void touch(String name) {
        if (!classes.isBundled(name) || !touched.add(name)) {
            return;
        }
        Header header = classes.header(name);
        lines.add("class " + name + " " + header.flags() + " " + header.supertypes());
        header.supertypes().forEach(this::touch);
        if (header.is(ClassFile.ACC_ENUM)) {
            instantiate(name); // The JDK can get an enum's constants from its class alone.
        }
    }

    private void initialize(String name) {
        if (classes.isBundled(name) && initialized.add(name)) {
            touch(name);
            classes.header(name).supertypes().forEach(this::initialize);
            MethodModel initializer = classes.declared(name, CLASS_INIT_NAME, "()V");
            if (initializer != null) {
                reach(initializer);
            }
        }
    }

    /** Objects of this class can exist. */
    void instantiate(String name) {
        if (!classes.isBundled(name) || !live.add(name)) {
            return;
        }
        initialize(name);
        Set<String> ancestors = classes.ancestors(name);
        List<String> outside =
                ancestors.stream().filter(type -> !classes.isBundled(type)).toList();
        boolean copied = ancestors.contains("java/lang/Throwable") || ancestors.contains("java/lang/Record");
        for (String type : ancestors) {
            if (!classes.isBundled(type)) {
                continue;
            }
            liveUnder.computeIfAbsent(type, _ -> new ArrayList<>()).add(name);
            for (Symbol call : calledOn.getOrDefault(type, List.of())) {
                classes.declarations(name, call).forEach(this::enter);
            }
            Shapes shape = new Shapes(classes, type);
            lines.add("shape " + type + " " + shape.digest());
            for (MethodModel method : classes.methods(type)) {
                if (overridesAny(method, outside) || (copied && shape.isUsedToCopy(method))) {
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
        boolean news = classes.isBundled(type) && followed.add(constructor);
        if (news) {
            instantiate(type);
            callDirectly(constructor);
        }
        return news;
    }

    /** Its encode and decode override the API's, so they are reached once it has objects. */
    private void useCodec(String codec) {
        if (!makeByName(codec)) {
            return;
        }
        for (String type : classes.ancestors(codec)) {
            for (MethodModel method : classes.isBundled(type) ? classes.methods(type) : List.<MethodModel>of()) {
                if (method.methodName().equalsString("decode")
                        && !method.flags().has(AccessFlag.BRIDGE)) {
                    lines.add("codec " + Symbol.of(method) + " " + Shapes.genericType(method));
                    arrivals.throughParameters(method);
                }
            }
        }
    }
}

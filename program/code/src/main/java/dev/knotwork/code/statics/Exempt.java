package dev.knotwork.code.statics;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.runtime.Trust;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.guard.weave.LazyConstants;
import java.lang.classfile.Attributes;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields that may differ between two processes. They are those that the barrier lets a function write. */
final class Exempt {
    /** They count changes for iterators, or keep what was worked out from other fields. */
    private static final Set<String> JDK_BOOKKEEPING = Set.of(
            "modCount",
            "expectedModCount",
            "lastRulesCache",
            "numberPrinterParser",
            "cachedTree",
            "cachedTreeCI",
            "parsable");

    /**
     * Libraries fill these from the clock, an identity hash code or the JVM's flags. Jackson's only spread the keys of its tables, or are
     * set before each use. Guava's seed is read only for constants that are compared, and its two comparators give one order. Netty's
     * place and limit its memory, and report leaks. The rest
     * are generators, and the barrier refuses a function that steps one.
     */
    private static final Set<String> SEEDS = Set.of(
            "com.fasterxml.jackson.core.sym.ByteQuadsCanonicalizer._seed",
            "com.fasterxml.jackson.core.sym.CharsToNameCanonicalizer._seed",
            "com.fasterxml.jackson.databind.JavaType._hash",
            "com.fasterxml.jackson.databind.type.TypeBindings._hashCode",
            "com.fasterxml.jackson.databind.util.StdDateFormat.CALENDAR",
            "com.google.common.hash.Hashing.GOOD_FAST_HASH_SEED",
            "com.google.common.primitives.UnsignedBytes$LexicographicalComparatorHolder.BEST_COMPARATOR",
            "io.netty.buffer.EmptyByteBuf.EMPTY_BYTE_BUFFER_ADDRESS",
            "io.netty.util.ResourceLeakDetector.level",
            "io.netty.util.internal.PlatformDependent.BYTE_ARRAY_BASE_OFFSET",
            "io.netty.util.internal.PlatformDependent.DIRECT_MEMORY_LIMIT",
            "com.opengamma.strata.math.impl.cern.AbstractDistribution.randomGenerator",
            "org.apache.commons.math3.distribution.AbstractIntegerDistribution.random",
            "org.apache.commons.math3.distribution.AbstractIntegerDistribution.randomData",
            "org.apache.commons.math3.distribution.AbstractMultivariateRealDistribution.random",
            "org.apache.commons.math3.distribution.AbstractRealDistribution.random",
            "org.apache.commons.math3.distribution.AbstractRealDistribution.randomData",
            "org.apache.commons.math3.distribution.EnumeratedDistribution.random");

    /** Classes that describe the machine or hold its threads, which differ between workers too, and one that a library fills from its own resource. */
    private static final Set<String> OF_THE_PROCESS = Set.of(
            "org.ojalgo.machine.VirtualMachine",
            "org.ojalgo.concurrent.DaemonPoolExecutor",
            "freemarker.ext.beans.DefaultMemberAccessPolicy");

    /** These change an object that BeanUtils keeps in a listed cache. The barrier sees that, but a client has none. */
    private static final String BEAN_UTILS_SETTERS =
            "org/apache/commons/beanutils/(locale/)?\\w*Utils(Bean2?)?\\.((de)?register|set(Instance|Resolver|Default)|addBean).*";

    private static final String UNSAFE = "sun/misc/Unsafe";

    private final Catalog catalog;
    private final Set<String> vouched;
    private final Map<String, Map<String, String>> lazy = new ConcurrentHashMap<>();
    private final Map<String, Set<Symbol>> packagesCalls = new ConcurrentHashMap<>();
    private final Map<String, Boolean> libraryStores = new ConcurrentHashMap<>();
    private final Map<String, Boolean> namedMethods = new ConcurrentHashMap<>();
    private volatile @Nullable Set<Symbol> authorsCalls;
    private volatile @Nullable Boolean setsDefaults;

    @GuardedBy("this")
    private @Nullable LibraryTables tables;

    Exempt(Catalog catalog) {
        this.catalog = catalog;
        this.vouched = Set.copyOf(catalog.classes.listedIn(StaticChecks.VOUCHED));
    }

    /** What lies behind the exempt fields that are libraries' caches. */
    synchronized LibraryTables tables() {
        if (tables == null) {
            tables = new LibraryTables(catalog, this);
        }
        return tables;
    }

    boolean covers(Class<?> type) {
        return vouched.contains(type.getName()) || OF_THE_PROCESS.contains(type.getName());
    }

    boolean covers(Symbol field, Scrutiny scrutiny) {
        String name = StaticReads.nameOf(field);
        FieldModel model = catalog.classes.isBundled(field.owner()) ? catalog.classes.resolveField(field) : null;
        return vouched.contains(name)
                || vouched.contains(field.owner().replace('/', '.'))
                || SEEDS.contains(name)
                || (model != null && describesLayout(model, field))
                || Trust.isHarmless(name)
                || (TrustedTypes.isCache(name) && (scrutiny != Scrutiny.UNWATCHED || !callsSetterOf(field.owner())))
                || (model != null
                        && model.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                                .flatMap(attribute -> attribute.annotations().stream())
                                .anyMatch(mark -> mark.className().equalsString("Ldev/knotwork/Cache;")));
    }

    /** Whether it is a library's constant offset for {@code Unsafe}, which depends on the JVM's flags. */
    private boolean describesLayout(FieldModel model, Symbol field) {
        MethodModel initializer = catalog.classes.declared(field.owner(), CLASS_INIT_NAME, "()V");
        return initializer != null
                && model.flags().has(AccessFlag.STATIC)
                && model.flags().has(AccessFlag.FINAL)
                && field.descriptor().matches("[IJ]")
                && !catalog.authored.contains(field.owner())
                && asksForOffset(initializer, new HashSet<>());
    }

    /** Whether a method asks {@code Unsafe} for an offset, itself or through helpers that return a number. */
    private boolean asksForOffset(MethodModel method, Set<Symbol> seen) {
        return method.code().stream().flatMap(CodeModel::elementStream).anyMatch(element -> switch (element) {
            case FieldInstruction read ->
                read.owner().name().equalsString(UNSAFE)
                        && read.name().stringValue().endsWith("_OFFSET");
            case InvokeInstruction call
            when call.owner().name().equalsString(UNSAFE) ->
                call.name().stringValue().endsWith("Offset");
            case InvokeInstruction call -> {
                Symbol callee = new Symbol(
                        call.owner().asInternalName(),
                        call.name().stringValue(),
                        call.type().stringValue());
                MethodModel helper = callee.descriptor().matches(".*[)][IJ]")
                                && catalog.classes.isBundled(callee.owner())
                                && seen.add(callee)
                        ? catalog.classes.resolve(callee)
                        : null;
                yield helper != null && asksForOffset(helper, seen);
            }
            default -> false;
        });
    }

    /** A client may change what a lazy constant holds, so that counts unless it is a number or a text. */
    boolean covers(Field field, Scrutiny scrutiny) {
        Class<?> owner = field.getDeclaringClass();
        Class<?> type = field.getType();
        if (Contents.isJdk(owner)) {
            String name = owner.getName() + "." + field.getName();
            return JDK_BOOKKEEPING.contains(field.getName()) || Trust.isLazy(name) || TrustedTypes.isUnwatched(name);
        }
        if (owner.isHidden()) {
            return TrustedTypes.isCache(owner.getNestHost().getName() + "$$Lambda." + field.getName());
        }
        Symbol symbol = new Symbol(owner.getName().replace('.', '/'), field.getName(), type.descriptorString());
        boolean isFixed = type.isPrimitive()
                || type == String.class
                || (Contents.isJdk(type) && Number.class.isAssignableFrom(type));
        return covers(symbol, scrutiny) || ((isFixed || scrutiny != Scrutiny.UNWATCHED) && getterOf(symbol) != null);
    }

    /** The name of the method that fills this field on first use, if it is a lazy constant. */
    @Nullable
    String getterOf(Symbol field) {
        return catalog.classes.isBundled(field.owner())
                ? lazy.computeIfAbsent(
                                field.owner(),
                                owner -> LazyConstants.in(Objects.requireNonNull(catalog.classes.bytes(owner))))
                        .get(field.name())
                : null;
    }

    /** Whether the authors' code may have put a setting in one of this class's caches. */
    private boolean callsSetterOf(String type) {
        if (type.equals("org/apache/commons/beanutils/ContextClassLoaderLocal")
                && authorsCalls().stream().anyMatch(call -> call.toString().matches(BEAN_UTILS_SETTERS))) {
            return true;
        }
        String outermost = type.split("\\$", -1)[0];
        return authorsCalls().stream()
                .filter(call -> catalog.classes.isBundled(call.owner()))
                .anyMatch(call -> catalog.classes.ancestors(call.owner()).stream()
                        .anyMatch(owner -> owner.startsWith(outermost)
                                && TrustedTypes.isSetter(owner.replace('/', '.') + "." + call.name())));
    }

    /** Whether the authors' code changes a default or a property, which a loader may have read before. */
    boolean setsDefaults() {
        Boolean known = setsDefaults;
        if (known == null) {
            setsDefaults = known = callsSetterOfDefaults();
        }
        return known;
    }

    private boolean callsSetterOfDefaults() {
        return authorsCalls().stream().anyMatch(call -> switch (call.owner()) {
            case "java/util/Locale", "java/util/TimeZone" -> call.name().equals("setDefault");
            case "java/lang/System" -> call.name().matches("(set|clear)Property|[gs]etProperties");
            default -> false;
        });
    }

    /**
     * Whether they call it, or what finds it by a name.
     *
     * @param method such as {@code org.lib.Table.rows}
     */
    boolean isNamedByAuthors(String method) {
        return namedMethods.computeIfAbsent(
                method,
                _ -> catalog.isKeptAsTrue(
                        "the authors name " + method,
                        () -> authorsCalls().stream()
                                .map(StaticReads::nameOf)
                                .anyMatch(call -> call.equals(method) || StrataTables.mayLeadTo(call, method))));
    }

    /** Whether the authors' code gives any generator a seed after it was made. */
    boolean seedsGenerators() {
        return authorsCalls().stream().anyMatch(call -> call.name().equals("setSeed"));
    }

    /** Whether the authors' code, or that of the package which keeps it, may store entries of its own choice in a cache. */
    boolean storesIn(Class<?> type, String keeper) {
        if (Map.class.isAssignableFrom(type)) {
            return true; // Somebody keeps the cache's view, which any code can fill through the JDK's interfaces.
        }
        String name = type.getName().replace('.', '/');
        return catalog.classes.isBundled(name)
                && Stream.concat(authorsCalls().stream(), callsOfPackage(keeper))
                        .anyMatch(call -> isStore(call, name));
    }

    /** Whether even a client's immutable entries in one of the {@link KeyedCaches} may not be what a worker loads. */
    boolean mayFillOtherwise(Object cache) {
        return setsDefaults() || (Contents.isCache(cache) && letsLibraryStoreIn(cache.getClass()));
    }

    /** Whether the authors' code hands such a cache to another library, or calls a package that stores in one. */
    private boolean letsLibraryStoreIn(Class<?> type) {
        String name = type.getName().replace('.', '/');
        return libraryStores.computeIfAbsent(
                name,
                _ -> catalog.isKeptAsTrue("a library stores in " + name, () -> {
                    List<Symbol> calls = authorsCalls().stream()
                            .filter(call -> catalog.classes.isBundled(call.owner())
                                    && !catalog.authored.contains(call.owner())
                                    && !Domain.of(call.owner()).equals(Domain.of(name)))
                            .toList();
                    return calls.stream()
                                    .flatMap(call -> Classes.namedIn(call.descriptor()).stream())
                                    .anyMatch(given -> isTypeOf(name, given))
                            || calls.stream()
                                    .map(call -> Classes.packageOf(call.owner()))
                                    .distinct()
                                    .flatMap(this::callsOfPackage)
                                    .anyMatch(call -> isStore(call, name));
                }));
    }

    private boolean isStore(Symbol call, String cache) {
        return (call.name().startsWith("put") || call.name().equals("asMap")) && isTypeOf(cache, call.owner());
    }

    private boolean isTypeOf(String cache, String type) {
        return catalog.classes.isBundled(type)
                && catalog.classes.ancestors(cache).contains(type);
    }

    private Stream<Symbol> callsOfPackage(String name) {
        return packagesCalls
                .computeIfAbsent(
                        name,
                        _ -> callsIn(
                                catalog.classes.inDomains(Set.of(Domain.of(name.isEmpty() ? "" : name + "/"))).stream()
                                        .filter(each -> Classes.packageOf(each).equals(name))))
                .stream();
    }

    private Set<Symbol> callsIn(Stream<String> types) {
        return types.flatMap(type -> catalog.classes.methods(type).stream())
                .flatMap(method -> catalog.facts(method).calls())
                .collect(Collectors.toSet());
    }

    private Set<Symbol> authorsCalls() {
        Set<Symbol> known = authorsCalls;
        if (known == null) {
            known = callsIn(catalog.authored.stream());
            authorsCalls = known;
        }
        return known;
    }
}

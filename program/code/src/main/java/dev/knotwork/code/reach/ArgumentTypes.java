package dev.knotwork.code.reach;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodSignature;
import java.lang.classfile.Signature;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the classes whose objects a function can be given, although none of its code makes them. Any plain class can be
 * a value, so those are the subtypes of each declared type, and then the same for the types of their fields.
 */
final class ArgumentTypes {
    private static final Set<String> CONTAINERS =
            Set.of("java/util/Optional", "java/lang/Iterable", "dev/knotwork/Ref", "java/util/Map$Entry");

    /** Any other container can bring a comparator with it. */
    private static final Set<String> NEVER_SORTED =
            Set.of("java/util/List", "java/util/ArrayList", "java/util/Optional", "dev/knotwork/Ref");

    /** What a library's view of a collection keeps, as Guava's {@code transform} and {@code filter} do. */
    private static final String ADAPTER = ".*/(Function|Predicate|Supplier|Transformer|Equivalence)";

    /** The libraries' enums that could sort an argument. */
    final Set<String> libraryOrders = new TreeSet<>();

    private final Catalog catalog;
    private final Classes classes;
    private final Reach reach;
    private final Set<String> seen = new HashSet<>();

    ArgumentTypes(Catalog catalog, Reach reach) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.reach = reach;
    }

    /** The object that a function is called on is its first argument. */
    void throughReceiver(MethodModel function) {
        if (!function.flags().has(AccessFlag.STATIC)) {
            addClass(Symbol.of(function).owner(), false, true);
        }
    }

    void throughParameters(MethodModel method) {
        signature(method).arguments().forEach(type -> add(type, true, false));
    }

    /** What a function returns it has made or been given, but the encoding follows the declared type. */
    void throughResult(MethodModel method) {
        add(signature(method).result(), false, false);
    }

    static Signature signature(FieldModel field) {
        String generic = Shapes.genericType(field);
        return generic.isEmpty() ? Signature.of(field.fieldTypeSymbol()) : Signature.parseFrom(generic);
    }

    static MethodSignature signature(MethodModel method) {
        String generic = Shapes.genericType(method);
        return generic.isEmpty() ? MethodSignature.of(method.methodTypeSymbol()) : MethodSignature.parseFrom(generic);
    }

    /**
     * @param incoming whether a place of unknown type can hold anything
     * @param bound whether type variables stand for type arguments that have been added already
     */
    private void add(Signature type, boolean incoming, boolean bound) {
        switch (type) {
            case Signature.BaseTypeSig _ -> {}
            case Signature.ArrayTypeSig array -> add(array.componentSignature(), incoming, bound);
            case Signature.TypeVarSig _ -> addAnything(incoming && !bound);
            case Signature.ClassTypeSig named -> {
                if (!reach.isFrozen) {
                    named.outerType().ifPresent(outer -> add(outer, incoming, bound));
                }
                for (Signature.TypeArg argument : named.typeArgs()) {
                    if (argument instanceof Signature.TypeArg.Bounded bounded
                            && bounded.wildcardIndicator() != Signature.TypeArg.Bounded.WildcardIndicator.SUPER) {
                        add(bounded.boundType(), incoming, bound);
                    } else {
                        addAnything(incoming);
                    }
                }
                String name =
                        Classes.namedIn(named.classDesc().descriptorString()).getFirst();
                addClass(name, !named.typeArgs().isEmpty(), incoming);
            }
        }
    }

    private void addClass(String name, boolean hasArguments, boolean incoming) {
        if (!seen.add(name + " " + hasArguments + " " + incoming)) {
            return;
        }
        if (catalog.isRead(name)) {
            for (String subtype : catalog.subtypes(name)) {
                addValue(subtype, incoming, hasArguments && subtype.equals(name));
            }
            if (!reach.isFrozen && !catalog.isOwn(name) && classes.header(name).is(ClassFile.ACC_INTERFACE)) {
                addAnything(incoming); // A library's lambda may implement it, and may have captured anything.
            }
            return;
        }
        boolean opaque = catalog.isOpaque(name);
        if (opaque) {
            reach.enterLibrary(
                    name, () -> "an argument or result of type " + Symbol.simple(name.replaceAll(".*/", "")));
        }
        if (!incoming) {
            return;
        }
        if (isContainer(name)) {
            addContainer(name, hasArguments);
        } else if (opaque && isFinal(name)) {
            addFields(name, true, hasArguments);
        } else if (isFinal(name)
                || classes.ancestors(name).contains("java/lang/Number")
                || name.matches("java/time/ZoneId|java/util/\\w+SummaryStatistics")) {
            addSubtypes(name);
        } else {
            addAnything(true);
        }
    }

    private boolean isFinal(String name) {
        return classes.header(name).is(ClassFile.ACC_FINAL)
                || classes.header(name).is(ClassFile.ACC_ENUM);
    }

    private boolean isContainer(String name) {
        Set<String> ancestors = classes.ancestors(name);
        return CONTAINERS.contains(name)
                || ancestors.contains("java/util/Collection")
                || ancestors.contains("java/util/Map");
    }

    /** The collection may be the program's own or a library's, and may have been given a comparator or a function. */
    private void addContainer(String name, boolean hasArguments) {
        addAnything(!hasArguments);
        addSubtypes(name);
        if (!NEVER_SORTED.contains(name)) {
            addComparators();
        }
        if (!reach.isFrozen && !isFinal(name) && !name.equals("dev/knotwork/Ref")) {
            addViewed();
        }
        if (hasLibraries() && !isFinal(name) && seen.add("adapters")) {
            reach.countLibraries();
            catalog.own().stream()
                    .filter(type -> classes.ancestors(type).stream().anyMatch(above -> above.matches(ADAPTER)))
                    .forEach(type -> addValue(type, true, false));
        }
    }

    /** A view, such as a map's {@code values()}, runs the code of a container of another type. */
    private void addViewed() {
        Stream.of("java/lang/Iterable", "java/util/Map")
                .filter(container -> seen.add("viewed " + container))
                .flatMap(container -> catalog.subtypes(container).stream())
                .filter(catalog::isOwn)
                .forEach(type -> addValue(type, true, false));
    }

    /** Whether a library's code can arrive unread, which a small one's does in its lambdas. */
    private boolean hasLibraries() {
        return catalog.libraries.exist()
                || (!reach.isFrozen && catalog.stopsAtLibraries && catalog.libraries.anyLibrary());
    }

    private void addComparators() {
        if (!seen.add("comparators")) {
            return;
        }
        for (String type : catalog.subtypes("java/util/Comparator")) {
            if (catalog.isRead(type)
                    && !catalog.authored.contains(type)
                    && classes.header(type).is(ClassFile.ACC_ENUM)) {
                libraryOrders.add(type);
            } else {
                addValue(type, true, false);
            }
        }
    }

    private void addSubtypes(String name) {
        if (seen.add(name)) {
            catalog.subtypes(name).forEach(subtype -> addValue(subtype, true, false));
        }
    }

    private void addValue(String name, boolean incoming, boolean bound) {
        if (catalog.isRead(name) && isValue(name)) {
            reach.instantiate(name);
            addFields(name, incoming, bound);
        }
    }

    private void addFields(String name, boolean incoming, boolean bound) {
        for (String type : classes.ancestors(name)) {
            ClassModel model = classes.isBundled(type) ? classes.model(type) : null;
            for (FieldModel field : model == null ? List.<FieldModel>of() : model.fields()) {
                if (!field.flags().has(AccessFlag.STATIC)) {
                    add(signature(field), incoming, bound && type.equals(name));
                }
            }
            if (!classes.isBundled(type) && !type.equals("java/lang/Object") && isOpenToAnything(type, name)) {
                addAnything(incoming);
            }
        }
    }

    /** A class that extends one of the JDK's, such as {@code ArrayList}, has contents that no field of its own shows. */
    private boolean isOpenToAnything(String jdkType, String subclass) {
        return !classes.header(jdkType).is(ClassFile.ACC_INTERFACE)
                && !jdkType.matches("java/lang/(Record|Enum|Number)|java/util/Abstract\\w+")
                && !classes.ancestors(subclass).contains("java/lang/Throwable");
    }

    /** Where every library is read, a library's plain classes are left out, or each function would reach them all. */
    private boolean isValue(String name) {
        Header header = classes.header(name);
        return header.is(ClassFile.ACC_ENUM)
                || header.superclass().equals("java/lang/Record")
                || (!header.is(ClassFile.ACC_INTERFACE) && (catalog.stopsAtLibraries || catalog.isOwn(name)));
    }

    private void addAnything(boolean really) {
        if (!really || !reach.takesAnything || !seen.add("anything")) {
            return;
        }
        if (hasLibraries()) {
            reach.enterLibrary("", () -> "a parameter that may hold any type");
        }
        classes.inDomains(catalog.libraries.readDomains()).stream()
                .filter(name -> isValue(name) && hasObjects(name))
                .forEach(reach::instantiate);
    }

    /** A class of static members has no objects worth sending, and neither has one with an instance {@code main}. */
    private boolean hasObjects(String name) {
        ClassModel model = Objects.requireNonNull(classes.model(name));
        List<MethodModel> methods = model.methods().stream()
                .filter(method -> !method.flags().has(AccessFlag.STATIC)
                        && !method.methodName().equalsString(INIT_NAME))
                .toList();
        return methods.stream().noneMatch(this::isEntryPoint)
                && (!methods.isEmpty()
                        || !classes.header(name).supertypes().equals(List.of("java/lang/Object"))
                        || model.fields().stream()
                                .anyMatch(field -> !field.flags().has(AccessFlag.STATIC)));
    }

    private boolean isEntryPoint(MethodModel method) {
        return method.methodName().equalsString("main")
                && (reach.isFrozen || method.methodType().stringValue().endsWith(")V"));
    }
}

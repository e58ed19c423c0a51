package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodSignature;
import java.lang.classfile.Signature;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the classes whose objects a function can be given, although none of its code makes them. */
final class ArgumentTypes {
    /** With more types than this in its libraries, a function that takes anything reaches nearly everything. */
    private static final int MOST_LIBRARY_TYPES = 100;

    private static final Set<String> CONTAINERS =
            Set.of("java/util/Optional", "java/lang/Iterable", "dev/knotwork/Ref", "java/util/Map$Entry");

    /** Any other container can bring a comparator with it. */
    private static final Set<String> NEVER_SORTED =
            Set.of("java/util/List", "java/util/ArrayList", "java/util/Optional", "dev/knotwork/Ref");

    /** The libraries' enums that could sort an argument. */
    final Set<String> libraryOrders = new TreeSet<>();

    private final Catalog catalog;
    private final Classes classes;
    private final Reach reach;
    private final IdentityScopes doubts;
    private final Set<String> seen = new HashSet<>();
    private boolean anything;

    ArgumentTypes(Catalog catalog, Reach reach, IdentityScopes doubts) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.reach = reach;
        this.doubts = doubts;
    }

    void throughParameters(MethodModel method) {
        signature(method).arguments().forEach(type -> add(type, true, false));
    }

    /** What a function returns it has made or been given, but the encoding follows the declared type. */
    void throughResult(MethodModel method) {
        add(signature(method).result(), false, false);
    }

    private static MethodSignature signature(MethodModel method) {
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
        if (classes.isBundled(name)) {
            for (String subtype : catalog.subtypes(name)) {
                addValue(subtype, incoming, hasArguments && subtype.equals(name));
            }
            return;
        }
        Set<String> ancestors = classes.ancestors(name);
        if (CONTAINERS.contains(name)
                || ancestors.contains("java/util/Collection")
                || ancestors.contains("java/util/Map")) {
            addAnything(incoming && !hasArguments);
            if (incoming) {
                addSubtypes(name); // A record, or a type with a codec, can be a collection too.
            }
            if (incoming && !NEVER_SORTED.contains(name)) {
                addComparators();
            }
        } else {
            boolean closed = classes.header(name).is(ClassFile.ACC_FINAL)
                    || ancestors.contains("java/lang/Number")
                    || name.matches("java/time/ZoneId|java/util/\\w+SummaryStatistics");
            if (incoming && closed) {
                addSubtypes(name);
            }
            addAnything(incoming && !closed);
        }
    }

    private void addComparators() {
        if (!seen.add("comparators")) {
            return;
        }
        for (String type : catalog.subtypes("java/util/Comparator")) {
            if (classes.isBundled(type)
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
        if (!classes.isBundled(name) || !isValue(name)) {
            return;
        }
        reach.instantiate(name);
        for (RecordComponentInfo component : new Shapes(classes, name).components()) {
            String generic = Shapes.genericType(component);
            Signature type =
                    generic.isEmpty() ? Signature.of(component.descriptorSymbol()) : Signature.parseFrom(generic);
            add(type, incoming, bound);
        }
    }

    /** Objects of other classes arrive only through a codec that is a service, and that makes them itself. */
    private boolean isValue(String name) {
        Header header = classes.header(name);
        return header.is(ClassFile.ACC_ENUM)
                || header.superclass().equals("java/lang/Record")
                || (catalog.authored.contains(name)
                        && classes.ancestors(name).stream()
                                .filter(type -> classes.header(type).usesKnotwork())
                                .anyMatch(type ->
                                        new Shapes(classes, type).codec().isPresent()));
    }

    private void addAnything(boolean really) {
        if (!really || anything) {
            return;
        }
        anything = true;
        List<String> values = classes.bundled().stream().filter(this::isValue).toList();
        List<String> authored =
                values.stream().filter(catalog.authored::contains).toList();
        boolean tooMany = values.size() - authored.size() > MOST_LIBRARY_TYPES;
        doubts.add(tooMany ? IdentityScope.CODE : IdentityScope.NONE, () -> "a parameter that may be of any type");
        (tooMany ? authored : values).forEach(reach::instantiate);
    }
}

package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.Part;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.Attributes;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The program's own methods that some code can run without naming them. Reflection needs a class to start from, which
 * comes from an object, a literal or a name. An identity covers all of such a class, but here {@code main} is left out.
 */
final class ReflectedCode {
    private static final Pattern LOADS = Pattern.compile("java/lang/.*\\.(forName|loadClass|findClass)");
    private static final Pattern INVOKES =
            Pattern.compile("java/lang/reflect/Method\\.invoke|java/lang/invoke/.*\\.(findStatic|unreflect)");

    /** Looking at a class or at its fields runs none of its methods. */
    private static final Pattern ONLY_LOOKS = Pattern.compile(
            "java/lang/Class\\.(?!forName|newInstance).*|java/lang/reflect/(Field|Modifier|AccessibleObject)\\..*");

    private final Catalog catalog;
    private final Reach reach;
    private final Set<String> literals = new HashSet<>();
    private boolean loads;
    private boolean invokes;
    private boolean reflects;

    ReflectedCode(Catalog catalog, Reach reach) {
        this.catalog = catalog;
        this.reach = reach;
        reflects = reach.callsLibraries();
        for (MethodModel method : reach.methods.values()) {
            Facts facts = catalog.facts(method);
            literals.addAll(facts.literals);
            facts.calls()
                    .filter(call -> !catalog.classes.isBundled(call.owner())
                            && IdentityScope.ofCall(call) == IdentityScope.CODE)
                    .map(call -> call.owner() + "." + call.name())
                    .forEach(call -> {
                        loads |= LOADS.matcher(call).matches();
                        invokes |= INVOKES.matcher(call).matches();
                        reflects |= !ONLY_LOOKS.matcher(call).matches();
                    });
        }
    }

    Stream<MethodModel> methods() {
        return reflects
                ? classes().stream()
                        .flatMap(type -> catalog.classes.methods(type).stream())
                        .filter(this::mayBeFound)
                : Stream.empty();
    }

    private Set<String> classes() {
        if (loads) {
            return catalog.own();
        }
        Set<String> found = new TreeSet<>(reach.callsLibraries() ? catalog.loadableByName() : Set.of());
        // A serializable lambda puts its class's name in a string, which is not there for a library to load.
        found.removeIf(type ->
                catalog.isOwn(type) && catalog.classes.methods(type).stream().anyMatch(this::isCallers));
        for (String literal : literals) {
            if (catalog.isOwn(literal)) {
                found.addAll(catalog.subtypes(literal));
            }
            catalog.classes
                    .listedIn("META-INF/services/" + literal.replace('/', '.'))
                    .forEach(provider -> found.add(provider.replace('.', '/')));
        }
        for (Part part : reach.parts().keySet()) {
            if (part.kind() == Part.Kind.SHAPE) {
                found.add(part.subject());
            }
        }
        for (String type : List.copyOf(found)) {
            if (catalog.isOwn(type)) {
                found.addAll(catalog.classes.ancestors(type));
                Objects.requireNonNull(catalog.classes.model(type)).fields().stream()
                        .filter(field -> !field.flags().has(AccessFlag.STATIC))
                        .flatMap(field -> Classes.namedIn(field.findAttribute(Attributes.signature())
                                        .map(generic -> generic.signature().stringValue())
                                        .orElse(field.fieldType().stringValue()))
                                .stream())
                        .filter(catalog::isOwn)
                        .forEach(held -> found.addAll(catalog.subtypes(held)));
            }
        }
        found.removeIf(type -> !catalog.isOwn(type));
        return found;
    }

    /** Unless the code invokes methods by name, only constructors and what is public or a marked accessor can be found. */
    private boolean mayBeFound(MethodModel method) {
        Symbol name = Symbol.of(method);
        if (method.code().isEmpty()
                || Facts.isLambda(method)
                || name.name().matches("main|<clinit>")
                || isCallers(method)) {
            return false;
        }
        if (invokes || name.name().equals("<init>")) {
            return true;
        }
        boolean isMarked =
                method.findAttribute(Attributes.runtimeVisibleAnnotations()).isPresent()
                        && (!name.descriptor().endsWith(")V") || name.name().startsWith("set"));
        return (method.flags().has(AccessFlag.PUBLIC) || isMarked)
                && !Classes.isKnot(method)
                && (reach.callsLibraries() || !method.flags().has(AccessFlag.STATIC));
    }

    /** No function can use a {@code Cluster}. */
    private boolean isCallers(MethodModel method) {
        return catalog.facts(method).calls().anyMatch(call -> call.owner().equals("dev/knotwork/Cluster"));
    }
}

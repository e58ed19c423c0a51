package dev.knotwork.code.bundle;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.DeclaredTypes;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.FieldInitializer;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.text.DecimalFormat;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds a static format that decoding a result may use with no lock. A format is the one thing that a function may share
 * although it is unsafe for threads, and only the patched JDK makes it safe.
 */
public final class SharedFormats {
    private final Catalog catalog;
    private final Method lambda;
    private final Map<String, List<MethodModel>> reached;
    private final Set<String> made;
    private final List<String> exceptions;
    private final Set<Symbol> followed = new HashSet<>();
    private final Set<Symbol> fields = new HashSet<>();
    private boolean formats;

    private SharedFormats(Catalog catalog, Method lambda) {
        this.catalog = catalog;
        this.lambda = lambda;
        Reach reach =
                new Reach(catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(Symbol.of(lambda)))), false);
        reached = reach.methods.values().stream()
                .collect(Collectors.groupingBy(method -> Symbol.of(method).selector()));
        made = reach.instantiated()
                .flatMap(name -> catalog.classes.ancestors(name).stream())
                .collect(Collectors.toSet());
        exceptions = made.stream()
                .filter(name ->
                        catalog.isOwn(name) && catalog.classes.ancestors(name).contains("java/lang/Throwable"))
                .toList();
    }

    /** The name of the field that leads to it. */
    public static Optional<String> inDecoding(Bundle bundle, Method lambda) {
        SharedFormats search = new SharedFormats(bundle.catalog(), lambda);
        return search.reached.values().stream()
                .flatMap(List::stream)
                .filter(search::decodes)
                .flatMap(method -> search.usedBy(method).stream())
                .findAny();
    }

    private Optional<String> usedBy(MethodModel method) {
        followed.clear();
        fields.clear();
        formats = false;
        follow(method);
        // No other thread can use a class's own fields while it is initialized.
        String hidden =
                method.methodName().equalsString("<clinit>") ? Symbol.of(method).owner() : "";
        return fields.stream()
                .filter(field -> formats && !field.owner().equals(hidden) && holdsFormat(field, new HashSet<>()))
                .map(field -> field.owner().replace('/', '.') + "." + field.name())
                .findAny();
    }

    private boolean decodes(MethodModel method) {
        Symbol member = Symbol.of(method);
        return switch (member.name()) {
            case "decode" -> catalog.classes.ancestors(member.owner()).contains("dev/knotwork/Codec");
            case "<init>" ->
                catalog.classes.ancestors(member.owner()).contains("java/lang/Record") && mayBeReturned(member.owner());
            case "<clinit>", "hashCode", "equals", "compareTo", "compare", "readResolve" ->
                mayBeReturned(member.owner());
            default -> false;
        };
    }

    private Stream<MethodModel> lambdasIn(Symbol field) {
        return FieldInitializer.of(catalog, field).lambdas().flatMap(this::targets);
    }

    private boolean mayBeReturned(String name) {
        try {
            if (!made.contains(name)) {
                return false;
            }
            List<Type> outcomes = new ArrayList<>(List.of(lambda.getGenericReturnType()));
            for (String exception : exceptions) {
                Arrays.stream(load(exception).getDeclaredFields())
                        .map(Field::getGenericType)
                        .forEach(outcomes::add);
            }
            Class<?> type = load(name);
            return outcomes.stream().anyMatch(declared -> DeclaredTypes.mayLeadTo(declared, type));
        } catch (ClassNotFoundException | LinkageError _) {
            return false;
        }
    }

    private void follow(MethodModel method) {
        List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
        if (!followed.add(Symbol.of(method))
                || method.flags().has(AccessFlag.SYNCHRONIZED)
                || code.stream().anyMatch(SharedFormats::locks)) {
            return;
        }
        formats |= usesFormat(code);
        fields.addAll(catalog.facts(method).fields);
        catalog.facts(method).calls().forEach(call -> targets(call).forEach(this::follow));
        catalog.facts(method).fields.stream().flatMap(this::lambdasIn).forEach(this::follow);
    }

    private Stream<MethodModel> targets(Symbol call) {
        return reached.getOrDefault(call.selector(), List.of()).stream()
                .filter(target -> areRelated(call.owner(), Symbol.of(target).owner()));
    }

    private boolean mayMakeFormat(Symbol call, Set<Symbol> seen) {
        return isFormat(call.owner())
                || (seen.add(call)
                        && targets(call).anyMatch(target -> {
                            Facts facts = catalog.facts(target);
                            return Stream.concat(facts.direct.stream(), facts.virtual.stream())
                                            .anyMatch(next -> mayMakeFormat(next, seen))
                                    || facts.fields.stream().anyMatch(field -> holdsFormat(field, seen));
                        }));
    }

    private static boolean isFormat(String name) {
        return name.matches("java/text/\\w*Format");
    }

    private boolean areRelated(String one, String other) {
        return catalog.classes.ancestors(one).contains(other)
                || catalog.classes.ancestors(other).contains(one);
    }

    private static boolean locks(CodeElement step) {
        return step instanceof MonitorInstruction
                || (step instanceof InvokeInstruction call && call.name().equalsString("lock"));
    }

    /** The message of a failed check does not count, since a value that was returned has passed it. */
    private static boolean usesFormat(List<CodeElement> code) {
        boolean hasUsed = false;
        for (CodeElement step : code) {
            if (step instanceof InvokeInstruction call) {
                hasUsed |= isFormat(call.owner().asInternalName());
            } else if (step instanceof ThrowInstruction) {
                hasUsed = false;
            } else if (hasUsed && (step instanceof BranchInstruction || step instanceof ReturnInstruction)) {
                return true;
            }
        }
        return false;
    }

    /** Any interface might, so unless it is declared to, its initializer must make or take one. */
    private boolean holdsFormat(Symbol reference, Set<Symbol> seen) {
        FieldModel model = catalog.classes.resolveField(reference);
        if (model == null || !model.flags().has(AccessFlag.STATIC) || !seen.add(reference)) {
            return false;
        }
        try {
            Field field = load(Symbol.of(model).owner()).getDeclaredField(reference.name());
            FieldInitializer initializer = FieldInitializer.of(catalog, reference);
            return !ThreadLocal.class.isAssignableFrom(field.getType())
                    && (DeclaredTypes.mayLeadTo(field.getGenericType(), SimpleDateFormat.class)
                            || DeclaredTypes.mayLeadTo(field.getGenericType(), DecimalFormat.class))
                    && (field.getGenericType().getTypeName().contains("java.text.")
                            || !model.flags().has(AccessFlag.FINAL)
                            || initializer.calls().anyMatch(call -> mayMakeFormat(call, seen))
                            || initializer.fields().anyMatch(other -> holdsFormat(other, seen)));
        } catch (ReflectiveOperationException | LinkageError _) {
            return true;
        }
    }

    private Class<?> load(String name) throws ClassNotFoundException {
        return Class.forName(
                name.replace('/', '.'), false, lambda.getDeclaringClass().getClassLoader());
    }
}

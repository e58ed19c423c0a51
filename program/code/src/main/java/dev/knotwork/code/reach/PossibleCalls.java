package dev.knotwork.code.reach;

import static dev.knotwork.code.reach.CalledMethods.codeOf;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.code.classfile.IdentityScope;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The methods that a function might call without reflection. That is all that it {@linkplain Reach can reach}, with two
 * exceptions: a {@code toString} if nothing turns an object into text, and an initializer's statement that has no way to
 * a field which is read. It may include too much, since {@code drop} only asks about these.
 */
public final class PossibleCalls {
    private static final String TO_STRING = "toString";

    /** A type whose values can hold no code and never change. */
    private static final String PLAIN = "([ZBCSIJFD]|Ljava/lang/String;)";

    private static final Pattern TAKES_PLAIN = Pattern.compile("\\((\\[*" + PLAIN + ")*\\).*");
    private static final Pattern TAKES_OBJECT = Pattern.compile(".*Ljava/lang/Object;.*\\).*");

    private final Catalog catalog;
    private final Classes classes;
    private final Map<Symbol, MethodModel> reachable;
    private final Set<Symbol> called = new HashSet<>();
    private final Set<Symbol> read = new HashSet<>();
    private final Deque<Instruction> open = new ArrayDeque<>();
    private boolean makesText;

    /** Those of the fields that are read which code outside their initializer can fill. */
    private final Set<Symbol> fillable = new HashSet<>();

    private PossibleCalls(Catalog catalog, Map<Symbol, MethodModel> reachable) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.reachable = reachable;
    }

    public static Set<Symbol> of(MethodModel function, Catalog catalog) {
        PossibleCalls search = new PossibleCalls(catalog, new Reach(catalog, List.of(function), false).methods);
        search.add(function);
        search.addAll(search::mayRunUnnamed);
        search.finish();
        // An argument can be a constant, which the function then has without reading its field.
        if (!function.flags().has(AccessFlag.STATIC)
                || !TAKES_PLAIN.matcher(Symbol.of(function).descriptor()).matches()
                || !Collections.disjoint(search.fillable, search.filledIndirectly())) {
            search.addAll(PossibleCalls::isInitializer);
            search.finish();
        }
        return search.called;
    }

    /** The functions that it might call, by reflection too. */
    public static List<MethodModel> functionsOf(MethodModel method, Catalog catalog) {
        Reach reach = new Reach(catalog, List.of(method));
        Stream<MethodModel> methods = reach.methods.values().stream();
        if (reach.doubt().compareTo(IdentityScope.CODE) >= 0) {
            methods = Stream.concat(methods, catalog.functions().stream());
        } else if (!reach.callsLibraries()) {
            Set<Symbol> possible = of(method, catalog);
            methods = methods.filter(each -> possible.contains(Symbol.of(each)));
        }
        return methods.filter(Classes::isKnot).toList();
    }

    /** Whoever has an object can call its methods, and an enum's constants can be had from its class. */
    private boolean mayRunUnnamed(MethodModel method) {
        String owner = Symbol.of(method).owner();
        return method.flags().has(AccessFlag.STATIC)
                ? isA(owner, "java/lang/Enum")
                : !method.methodName().equalsString(TO_STRING)
                        || isA(owner, "java/lang/CharSequence", "java/lang/Throwable");
    }

    /** The fields that an initializer names through another method, or in another class. */
    private Set<Symbol> filledIndirectly() {
        PossibleCalls helpers = new PossibleCalls(catalog, reachable);
        helpers.addAll(this::mayRunUnnamed);
        reachable.forEach((symbol, method) -> {
            if (isInitializer(method)) {
                codeOf(method).stream()
                        .filter(step -> staticField(step, catalog)
                                .noneMatch(field -> Symbol.of(field).owner().equals(symbol.owner())))
                        .forEach(helpers.open::add);
            }
        });
        helpers.finish();
        return helpers.fillable;
    }

    private void finish() {
        while (!open.isEmpty()) {
            Instruction step = open.remove();
            staticField(step, catalog).forEach(this::read);
            if (step instanceof InvokeInstruction invoke) {
                call(Symbol.of(invoke.method()));
            } else if (step instanceof InvokeDynamicInstruction site) {
                site.invokedynamic().bootstrap().arguments().stream()
                        .filter(MethodHandleEntry.class::isInstance)
                        .forEach(handle -> call(Symbol.of(((MethodHandleEntry) handle).reference())));
                if (site.name().stringValue().startsWith("makeConcat")
                        && !TAKES_PLAIN.matcher(site.type().stringValue()).matches()) {
                    makeText();
                }
            }
        }
    }

    private void call(Symbol call) {
        MethodModel method = catalog.isRead(call.owner()) ? classes.resolve(call) : null;
        if (method != null) {
            add(method);
        }
        String owner = method == null ? call.owner() : Symbol.of(method).owner();
        if (call.name().equals(TO_STRING)
                || catalog.isOpaque(owner)
                || (!catalog.isRead(owner)
                        && TAKES_OBJECT.matcher(call.descriptor()).matches()
                        && !isA(owner, "java/util/Collection", "java/util/Map"))) {
            makeText();
        }
    }

    private void makeText() {
        if (!makesText) {
            makesText = true;
            addAll(method -> method.methodName().equalsString(TO_STRING));
        }
    }

    private void addAll(Predicate<MethodModel> chosen) {
        reachable.values().stream().filter(chosen).forEach(this::add);
    }

    private void add(MethodModel method) {
        if (reachable.containsKey(Symbol.of(method)) && called.add(Symbol.of(method))) {
            open.addAll(codeOf(method));
        }
    }

    private void read(FieldModel field) {
        Symbol declared = Symbol.of(field);
        if (!field.flags().has(AccessFlag.FINAL) || !declared.descriptor().matches(PLAIN)) {
            fillable.add(declared);
        }
        if (read.add(declared)) {
            statementsWith(declared, catalog).forEach(open::addAll);
        }
    }

    /** The statements of a static field's initializer that name it. */
    static Stream<List<Instruction>> statementsWith(Symbol field, Catalog catalog) {
        return Optional.ofNullable(catalog.classes.declared(field.owner(), CLASS_INIT_NAME, "()V")).stream()
                .flatMap(initializer -> statementsOf(codeOf(initializer)).stream())
                .filter(statement -> statement.stream()
                        .flatMap(step -> staticField(step, catalog))
                        .map(Symbol::of)
                        .anyMatch(field::equals));
    }

    /** Parts that only fields connect. A variable, a branch or {@code a = b = c} ties one statement to another. */
    private static List<List<Instruction>> statementsOf(List<Instruction> code) {
        List<List<Instruction>> statements = new ArrayList<>();
        int start = 0;
        for (int i = 0; i < code.size(); i++) {
            Instruction step = code.get(i);
            if (step instanceof StoreInstruction || !Listing.targets(step).isEmpty()) {
                return List.of(code);
            }
            if (step.opcode() == Opcode.PUTSTATIC && !(code.get(i - 1) instanceof StackInstruction)) {
                statements.add(code.subList(start, i + 1));
                start = i + 1;
            }
        }
        statements.add(code.subList(start, code.size()));
        return statements;
    }

    private static Stream<FieldModel> staticField(Instruction step, Catalog catalog) {
        return step instanceof FieldInstruction access
                        && (step.opcode() == Opcode.GETSTATIC || step.opcode() == Opcode.PUTSTATIC)
                        && catalog.isRead(access.owner().asInternalName())
                ? Stream.ofNullable(catalog.classes.resolveField(Symbol.of(access.field())))
                : Stream.empty();
    }

    private boolean isA(String type, String... supertypes) {
        return !Collections.disjoint(classes.ancestors(type), List.of(supertypes));
    }

    private static boolean isInitializer(MethodModel method) {
        return method.methodName().equalsString(CLASS_INIT_NAME);
    }
}

package dev.knotwork.code.reach;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.fields.FieldUse;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The methods that a client's code may call in its own process, which is anywhere but in the lambdas that it sends. */
public final class ClientCalls {
    private static final Pattern THROUGH_MAP =
            Pattern.compile("java/util/Map\\.(keySet|values|entrySet|forEach|toString)\\(.*"
                    + "|java/util/(LinkedHashMap\\.<init>|\\w+\\.putAll)\\(Ljava/util/Map;.*");
    private static final Pattern GIVES_SET =
            Pattern.compile(".*(Ljava/util/Set;|\\.toUnmodifiableSet.*)|java/util/Set\\..*");
    private static final Pattern THROUGH_SET = Pattern.compile(
            "java/\\w+/(Set|Collection|Iterable)\\.(\\w*[iI]terator|\\w*[sS]tream|forEach|toArray|toString)\\(.*"
                    + "|(?!java/util/Set\\.).*\\(.*Ljava/\\w+/(Collection|Iterable);.*\\).*");

    private final Catalog catalog;

    @GuardedBy("this")
    private final Map<Symbol, Boolean> verdicts = new HashMap<>();

    private @Nullable Set<Symbol> called;

    public ClientCalls(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The code of the JDK and of large libraries is not read, so it counts as calling all that it can. */
    public synchronized boolean mayInclude(Symbol getter) {
        return verdicts.computeIfAbsent(getter, _ -> {
            Set<Symbol> found = called();
            if (found.contains(getter) || reflects(found)) {
                return true;
            }
            boolean usesUnread =
                    found.stream().anyMatch(call -> !call.name().startsWith("<") && catalog.isOpaque(call.owner()));
            if (usesUnread && (catalog.isOpaque(getter.owner()) || isBeanGetter(getter))) {
                return true;
            }
            List<MethodModel> callbacks = catalog.classes.methods(getter.owner()).stream()
                    .filter(method -> isCallback(Symbol.of(method)))
                    .toList();
            return callbacks.stream().map(Symbol::of).anyMatch(getter::equals)
                    || calledBy(callbacks).contains(getter);
        });
    }

    /** Whether the client's own calls lead to such a method of the authors'. */
    public synchronized boolean includeAny(Predicate<MethodModel> test) {
        return catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .anyMatch(method -> test.test(method) && called().contains(Symbol.of(method)));
    }

    /** Whether those of the authors' go through a map, or have a set and go through any collection. */
    public boolean mayTraverseTables() {
        return includeAny(method -> uses(method, THROUGH_MAP))
                || (includeAny(method -> uses(method, GIVES_SET)) && includeAny(method -> uses(method, THROUGH_SET)));
    }

    private static boolean uses(MethodModel method, Pattern members) {
        return CalledMethods.codeOf(method).stream()
                .flatMap(step -> Stream.ofNullable(
                        step instanceof FieldInstruction read ? Symbol.of(read.field()) : targetOf(step, false)))
                .anyMatch(used -> members.matcher(used.owner() + "." + used.name() + used.descriptor())
                        .matches());
    }

    private Set<Symbol> called() {
        if (called == null) {
            called = search();
        }
        return called;
    }

    /** Whether the authors' code outside the lambdas may call any method. */
    private boolean reflects(Set<Symbol> found) {
        return found.stream()
                .filter(method -> catalog.authored.contains(method.owner()))
                .flatMap(method -> Stream.ofNullable(catalog.classes.resolve(method)))
                .flatMap(method -> CalledMethods.codeOf(method).stream())
                .anyMatch(step -> step instanceof InvokeInstruction call
                        && (call.owner().name() + "." + call.name())
                                .matches("java/lang/(reflect/Method|invoke/MethodHandle)\\.invoke.*"));
    }

    /** A library may find it by reflection. */
    private boolean isBeanGetter(Symbol getter) {
        MethodModel method = catalog.classes.resolve(getter);
        return method != null
                && method.flags().has(AccessFlag.PUBLIC)
                && getter.name().matches("(get|is)[A-Z].*");
    }

    private Set<Symbol> search() {
        List<MethodModel> authored = catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .toList();
        Set<Symbol> named = new HashSet<>();
        authored.forEach(method -> callsOf(method, true)
                .map(Symbol::of)
                .filter(callee -> !callee.equals(Symbol.of(method)))
                .forEach(named::add));
        // Whatever their own code does not name is called from outside, as main, a test or a toString is.
        List<MethodModel> roots = authored.stream()
                .filter(method -> !named.contains(Symbol.of(method)) || isCallback(Symbol.of(method)))
                .toList();
        Set<Symbol> found = calledBy(roots);
        // A getter that nothing names may be a function's alone, by way of a library.
        roots.stream()
                .filter(root -> !FieldUse.mayFillLazily(root))
                .map(Symbol::of)
                .forEach(found::add);
        return found;
    }

    private Set<Symbol> calledBy(List<MethodModel> roots) {
        Deque<MethodModel> open = new ArrayDeque<>(roots);
        Set<Symbol> found = new HashSet<>();
        while (!open.isEmpty()) {
            callsOf(open.remove(), false)
                    .flatMap(this::withCallbacks)
                    .filter(callee -> found.add(Symbol.of(callee))
                            && catalog.isRead(Symbol.of(callee).owner()))
                    .forEach(open::add);
        }
        return found;
    }

    /** The JDK may call back an object once it is made. */
    private Stream<MethodModel> withCallbacks(MethodModel callee) {
        Symbol made = Symbol.of(callee);
        return made.name().equals("<init>") && catalog.isRead(made.owner())
                ? Stream.concat(
                        Stream.of(callee),
                        catalog.classes.methods(made.owner()).stream().filter(method -> isCallback(Symbol.of(method))))
                : Stream.of(callee);
    }

    /** Whether it overrides a method of the JDK, or of a large library that it is not part of. */
    private boolean isCallback(Symbol method) {
        return !method.name().startsWith("<")
                && catalog.classes.ancestors(method.owner()).stream()
                        .anyMatch(type -> (!catalog.classes.isBundled(type)
                                        || (catalog.isOpaque(type) && !catalog.isOpaque(method.owner())))
                                && catalog.classes.declared(type, method.name(), method.descriptor()) != null);
    }

    private Stream<MethodModel> callsOf(MethodModel method, boolean withSent) {
        return CalledMethods.codeOf(method).stream()
                .flatMap(step -> Stream.ofNullable(targetOf(step, withSent)))
                .filter(call -> !call.owner().startsWith("["))
                .distinct()
                .flatMap(call -> Stream.concat(
                        Stream.ofNullable(catalog.classes.resolve(call)),
                        call.name().startsWith("<")
                                ? Stream.empty()
                                : catalog.subtypes(call.owner()).stream()
                                        .flatMap(type -> catalog.classes.declarations(type, call).stream())))
                .filter(callee -> catalog.classes.isBundled(Symbol.of(callee).owner()));
    }

    private static @Nullable Symbol targetOf(Instruction step, boolean withSent) {
        Lambda lambda = Lambda.of(step);
        if (lambda == null) {
            return step instanceof InvokeInstruction call ? Symbol.of(call.method()) : null;
        }
        boolean isSent =
                lambda.site().typeSymbol().returnType().descriptorString().startsWith("Ldev/knotwork/Cluster$");
        return withSent || !isSent ? lambda.target() : null;
    }
}

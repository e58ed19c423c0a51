package dev.knotwork.code.inputs;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.reach.Catalog;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The authors' classes whose initializers register a security provider or a JDBC driver. A worker has run one only if
 * some call there has used it, so a function may look at what they register only if it has used them itself.
 */
public final class Registrars {
    /** What an initializer may change. */
    public enum Registry {
        PROVIDERS("java/security/Security\\.(addProvider|insertProviderAt|removeProvider)"),
        ORDER_OF_PROVIDERS("java/security/Security\\.(insertProviderAt|removeProvider)"),
        DRIVERS("java/sql/DriverManager\\.(de)?registerDriver");

        private final String calls;

        Registry(String calls) {
            this.calls = calls;
        }
    }

    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);
    private static final String LISTED = "META-INF/services/java.sql.Driver";

    private final Catalog catalog;
    private final Map<Registry, List<String>> found = new ConcurrentHashMap<>();

    public Registrars(Catalog catalog) {
        this.catalog = catalog;
    }

    /** A driver that is listed as a service is left out, since every process loads it. */
    public List<String> of(Registry registry) {
        return found.computeIfAbsent(
                registry,
                _ -> catalog.authored.stream()
                        .filter(type -> changes(initializerOf(type), registry, new HashSet<>()))
                        .filter(type -> !catalog.classes.listedIn(LISTED).contains(type.replace('/', '.')))
                        .sorted()
                        .toList());
    }

    private boolean changes(@Nullable MethodModel method, Registry registry, Set<Symbol> seen) {
        return method != null
                && catalog.facts(method)
                        .calls()
                        .filter(seen::add)
                        .anyMatch(call -> (call.owner() + "." + call.name()).matches(registry.calls)
                                || (catalog.authored.contains(call.owner())
                                        && changes(catalog.classes.resolve(call), registry, seen)));
    }

    /** Whether a class is a driver that is listed as a service, or is in the library of one. */
    public boolean isOfListedDriver(String className) {
        String type = className.replace('.', '/');
        return catalog.classes.listedIn(LISTED).stream()
                .map(driver -> driver.replace('.', '/'))
                .anyMatch(driver -> driver.equals(type)
                        || (!catalog.authored.contains(type)
                                && Domain.of(driver).equals(Domain.of(type))));
    }

    /** The classes whose initializers this thread is in. */
    public static List<String> initializing() {
        return frames().stream()
                .filter(frame -> frame.getMethodName().equals(CLASS_INIT_NAME))
                .map(Registrars::typeOf)
                .toList();
    }

    /** The classes that this call has initialized wherever it runs: those on its stack, and those that their methods begin with. */
    public Set<String> certain() {
        Set<String> started = new HashSet<>();
        String callee = "";
        for (StackFrame frame : frames()) {
            String type = typeOf(frame);
            String name = frame.getMethodName();
            if (catalog.authored.contains(type)) {
                start(type, started);
                // A woven overload has one more parameter than the method that it is made from.
                String compiled = frame.getDescriptor().replaceFirst("Ldev/knotwork/code/[^;]*;\\)", ")");
                addOpening(catalog.classes.declared(type, name, compiled), callee, started);
            }
            callee = name;
        }
        return started;
    }

    private void start(@Nullable String type, Set<String> started) {
        if (type != null && catalog.authored.contains(type) && started.add(type)) {
            Objects.requireNonNull(catalog.classes.model(type))
                    .superclass()
                    .ifPresent(above -> start(above.asInternalName(), started));
            addOpening(initializerOf(type), "", started);
        }
    }

    /** Reads a method up to its first branch, or to the call that it is in. */
    private void addOpening(@Nullable MethodModel method, String callee, Set<String> started) {
        String constant = "";
        for (CodeElement element : method == null
                ? List.<CodeElement>of()
                : method.code().map(CodeModel::elementList).orElse(List.of())) {
            switch (element) {
                case BranchInstruction _, LookupSwitchInstruction _, TableSwitchInstruction _ -> {
                    return;
                }
                case InvokeInstruction call
                when call.name().equalsString(callee) -> {
                    return;
                }
                case InvokeInstruction call ->
                    start(
                            call.name().equalsString("forName")
                                    ? constant
                                    : call.owner().asInternalName(),
                            started);
                case FieldInstruction field -> start(field.owner().asInternalName(), started);
                case ConstantInstruction loaded ->
                    constant = loaded.constantValue().toString().replace('.', '/');
                default -> {}
            }
        }
    }

    private @Nullable MethodModel initializerOf(String type) {
        return catalog.classes.declared(type, CLASS_INIT_NAME, "()V");
    }

    /** A caller's frames may lie beneath its callee's. */
    private static List<StackFrame> frames() {
        return STACK.walk(
                frames -> frames.takeWhile(frame -> !(frame.getMethodName().equals("runBody")
                                && frame.getClassName().startsWith("dev.knotwork.")))
                        .toList());
    }

    private static String typeOf(StackFrame frame) {
        return frame.getClassName().replace('.', '/');
    }
}

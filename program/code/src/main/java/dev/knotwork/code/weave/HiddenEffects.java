package dev.knotwork.code.weave;

import dev.knotwork.code.library.Classes;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the {@link TurnChecks} that only {@code main} needs, since a function may repeat its effects anyway: where a
 * library's logger takes a line, and before each call that may arrive at a native method.
 */
final class HiddenEffects {
    /** The write barrier does not watch a logger's buffers and queues. A name may have a prefix, as in a fat jar. */
    private static final Pattern TAKES_A_LINE = Pattern.compile(".*(logback/classic/Logger\\.callAppenders"
            + "|log4j/Category\\.callAppenders|log4j/spi/AbstractLogger\\.logMessageSafely)");

    private final Classes classes;

    /** For each class, the native methods that it has, inherits, or leaves to the subtypes in its package. */
    private final Map<String, Set<String>> natives = new ConcurrentHashMap<>();

    private volatile @Nullable Map<String, List<String>> packages;

    HiddenEffects(Classes classes) {
        this.classes = classes;
    }

    /** {@code andThen} would join two filtered transforms into one that changes only the methods which pass both filters. */
    ClassTransform checks() {
        CodeTransform atCalls = (code, element) -> {
            if (mayBeNative(element)) {
                TurnChecks.emit(code);
            }
            code.with(element);
        };
        return (out, element) -> {
            if (element instanceof MethodModel method && (takesALine(method) || callsNative(method))) {
                out.transformMethod(
                        method, MethodTransform.transformingCode(takesALine(method) ? TurnChecks.atStart() : atCalls));
            } else {
                out.with(element);
            }
        };
    }

    private static boolean takesALine(MethodModel method) {
        String owner =
                method.parent().map(type -> type.thisClass().asInternalName()).orElse("");
        return owner.contains("log")
                && TAKES_A_LINE.matcher(owner + "." + method.methodName()).matches();
    }

    private boolean callsNative(MethodModel method) {
        return method.code().stream().flatMap(code -> code.elementStream()).anyMatch(this::mayBeNative);
    }

    private boolean mayBeNative(CodeElement element) {
        return element instanceof InvokeInstruction call
                && classes.isBundled(call.owner().asInternalName())
                && natives.computeIfAbsent(call.owner().asInternalName(), this::nativesOf)
                        .contains(call.name().stringValue() + call.type().stringValue());
    }

    private Set<String> nativesOf(String owner) {
        Stream<String> subtypes = inPackageOf(owner).stream()
                .filter(type -> classes.ancestors(type).contains(owner));
        return Stream.concat(classes.ancestors(owner).stream(), subtypes)
                .filter(classes::isBundled)
                .flatMap(type -> Objects.requireNonNull(classes.model(type)).methods().stream())
                .filter(method -> method.flags().has(AccessFlag.NATIVE))
                .map(method ->
                        method.methodName().stringValue() + method.methodType().stringValue())
                .collect(Collectors.toUnmodifiableSet());
    }

    private List<String> inPackageOf(String type) {
        Map<String, List<String>> known = packages;
        if (known == null) {
            packages = known = classes.bundled().stream().collect(Collectors.groupingBy(Classes::packageOf));
        }
        return known.getOrDefault(Classes.packageOf(type), List.of());
    }
}

package dev.knotwork.code.inputs;

import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a function that uses what {@code delete}, {@code mkdir} and their kin return. The change itself makes that
 * value untrue, so no saved result could follow it. Code may drop the value, or throw if it is false.
 */
public final class ChangeOutcomes {
    /** The class loader of a program. */
    public interface Compiled {
        /** A class as it was compiled, by its internal name. */
        @Nullable
        ClassModel compiled(String name);
    }

    private static final Set<String> METHODS =
            Set.of("delete", "deleteIfExists", "mkdir", "mkdirs", "createNewFile", "renameTo");

    private static final Set<String> OWNERS = Set.of("java/io/File", "java/nio/file/Files");

    private record Use(String method, int line) {}

    /** The calls in a class whose value cannot reach a result. */
    private static final ClassValue<Set<Use>> HARMLESS = new ClassValue<>() {
        @Override
        protected Set<Use> computeValue(Class<?> type) {
            ClassModel model = type.getClassLoader() instanceof Compiled program
                    ? program.compiled(type.getName().replace('.', '/'))
                    : null;
            return model == null ? Set.of() : harmlessIn(model);
        }
    };

    private ChangeOutcomes() {}

    /** A library may look after files of its own as it starts. */
    static void requireUnused(Asker asker, Path file) {
        String method = asker.jdkMethod();
        Machine machine = asker.machine();
        if (!METHODS.contains(method) || (!asker.own() && asker.inInitializer()) || !isUsed(asker, method)) {
            return;
        }
        if (!machine.givesWorkersOwn()) {
            throw machine.refuse(
                    asker,
                    "uses what " + method + " returns for " + file,
                    "Its saved result would not follow that file. Claim and remove files in main, or else ignore the"
                            + " value or only throw if it is false.");
        }
        TurnRule.requireTurn(machine);
    }

    private static boolean isUsed(Asker asker, String method) {
        if (asker.jdk().stream()
                .noneMatch(frame -> OWNERS.contains(frame.getClassName().replace('.', '/'))
                        && frame.getMethodName().equals(method)
                        && frame.getDescriptor().endsWith("Z"))) {
            return false;
        }
        StackFrame caller = asker.frame();
        return caller.getDeclaringClass().isHidden()
                ? !caller.getDescriptor().endsWith("V") // A method reference.
                : !HARMLESS.get(caller.getDeclaringClass()).contains(new Use(method, caller.getLineNumber()));
    }

    private static Set<Use> harmlessIn(ClassModel model) {
        Set<Use> harmless = new HashSet<>();
        Set<Use> used = new HashSet<>();
        model.methods().stream().flatMap(method -> method.code().stream()).forEach(body -> {
            List<CodeElement> code = body.elementList();
            int line = -1;
            for (int at = 0; at < code.size(); at++) {
                if (code.get(at) instanceof LineNumber number) {
                    line = number.line();
                } else if (code.get(at) instanceof InvokeInstruction call
                        && METHODS.contains(call.name().stringValue())
                        && call.type().stringValue().endsWith("Z")) {
                    (isHarmless(code, at) ? harmless : used)
                            .add(new Use(call.name().stringValue(), line));
                }
            }
        });
        harmless.removeAll(used);
        return harmless;
    }

    /** @param call where the value is made, or loaded from its variable */
    private static boolean isHarmless(List<CodeElement> code, int call) {
        List<CodeElement> rest = code.subList(call + 1, code.size());
        Instruction next = instructions(rest.stream()).findFirst().orElseThrow();
        if (next instanceof StoreInstruction variable && code.get(call) instanceof InvokeInstruction) {
            return IntStream.range(0, code.size())
                    .filter(at -> code.get(at) instanceof LoadInstruction load
                            && load.slot() == variable.slot()
                            && load.typeKind() == variable.typeKind())
                    .allMatch(at -> isHarmless(code, at));
        }
        return switch (next.opcode()) {
            case POP -> true;
            case IFNE -> endsInThrow(rest.stream().takeWhile(each -> !isTarget(each, next)));
            case IFEQ -> endsInThrow(rest.stream().dropWhile(each -> !isTarget(each, next)));
            default -> false;
        };
    }

    private static boolean isTarget(CodeElement element, Instruction branch) {
        return element instanceof LabelTarget label && label.label().equals(((BranchInstruction) branch).target());
    }

    /** Further tests may come first, as in {@code !dir.mkdirs() && !dir.isDirectory()}, but nothing that leaves a trace. */
    private static boolean endsInThrow(Stream<CodeElement> code) {
        boolean hasLeftTrace = false;
        for (Instruction each : instructions(code).toList()) {
            if (each.opcode() == Opcode.ATHROW) {
                return true;
            }
            if (each instanceof ReturnInstruction
                    || each.opcode() == Opcode.GOTO
                    || (hasLeftTrace && each instanceof BranchInstruction)) {
                return false;
            }
            hasLeftTrace |= endsStatement(each);
        }
        return false;
    }

    private static boolean endsStatement(Instruction instruction) {
        return instruction instanceof InvokeInstruction call
                ? call.type().stringValue().endsWith("V") && !call.name().equalsString("<init>")
                : instruction.opcode().name().matches(".A?STORE.*|IINC.*|PUT.*|POP.*");
    }

    private static Stream<Instruction> instructions(Stream<CodeElement> code) {
        return code.filter(Instruction.class::isInstance).map(Instruction.class::cast);
    }
}

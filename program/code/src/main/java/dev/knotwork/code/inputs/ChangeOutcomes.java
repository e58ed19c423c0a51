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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    /** What becomes of a value, from the most harmless on. */
    private enum Fate {
        DROPPED,
        THROWS_IF_FALSE,
        USED
    }

    private static final ClassValue<Map<Use, Fate>> FATES = new ClassValue<>() {
        @Override
        protected Map<Use, Fate> computeValue(Class<?> type) {
            ClassModel model = type.getClassLoader() instanceof Compiled program
                    ? program.compiled(type.getName().replace('.', '/'))
                    : null;
            return model == null ? Map.of() : fatesIn(model);
        }
    };

    private ChangeOutcomes() {}

    static boolean isLookedAt(Asker asker) {
        return fateFor(asker) != Fate.DROPPED;
    }

    /** Whether the code throws if the value is false. Any other use is refused. */
    static boolean isTested(Asker asker, Path file) {
        Machine machine = asker.machine();
        Fate fate = fateFor(asker);
        if (fate != Fate.USED) {
            return fate == Fate.THROWS_IF_FALSE && !machine.givesWorkersOwn();
        }
        if (!machine.givesWorkersOwn()) {
            throw machine.refuse(
                    asker,
                    "uses what " + asker.jdkMethod() + " returns for " + file,
                    "Its saved result would not follow that file. Claim and remove files in main, or else ignore the"
                            + " value.");
        }
        TurnRule.requireTurn(machine);
        return false;
    }

    /** A library may look after files of its own as it starts. */
    private static Fate fateFor(Asker asker) {
        String method = asker.jdkMethod();
        if (!METHODS.contains(method)
                || (!asker.own() && asker.inInitializer())
                || asker.jdk().stream()
                        .noneMatch(frame -> OWNERS.contains(frame.getClassName().replace('.', '/'))
                                && frame.getMethodName().equals(method)
                                && frame.getDescriptor().endsWith("Z"))) {
            return Fate.DROPPED;
        }
        StackFrame caller = asker.frame();
        if (caller.getDeclaringClass().isHidden()) { // A method reference.
            return caller.getDescriptor().endsWith("V") ? Fate.DROPPED : Fate.USED;
        }
        return FATES.get(caller.getDeclaringClass()).getOrDefault(new Use(method, caller.getLineNumber()), Fate.USED);
    }

    private static Map<Use, Fate> fatesIn(ClassModel model) {
        Map<Use, Fate> fates = new HashMap<>();
        model.methods().stream().flatMap(method -> method.code().stream()).forEach(body -> {
            List<CodeElement> code = body.elementList();
            int line = -1;
            for (int at = 0; at < code.size(); at++) {
                if (code.get(at) instanceof LineNumber number) {
                    line = number.line();
                } else if (code.get(at) instanceof InvokeInstruction call
                        && METHODS.contains(call.name().stringValue())
                        && call.type().stringValue().endsWith("Z")) {
                    fates.merge(new Use(call.name().stringValue(), line), fateAt(code, at), ChangeOutcomes::worse);
                }
            }
        });
        return fates;
    }

    private static Fate worse(Fate one, Fate other) {
        return one.compareTo(other) > 0 ? one : other;
    }

    /** @param call where the value is made, or loaded from its variable */
    private static Fate fateAt(List<CodeElement> code, int call) {
        List<CodeElement> rest = code.subList(call + 1, code.size());
        Instruction next = instructions(rest.stream()).findFirst().orElseThrow();
        if (next instanceof StoreInstruction variable && code.get(call) instanceof InvokeInstruction) {
            return IntStream.range(0, code.size())
                    .filter(at -> code.get(at) instanceof LoadInstruction load
                            && load.slot() == variable.slot()
                            && load.typeKind() == variable.typeKind())
                    .mapToObj(at -> fateAt(code, at))
                    .reduce(Fate.DROPPED, ChangeOutcomes::worse);
        }
        return switch (next.opcode()) {
            case POP -> Fate.DROPPED;
            case IFNE -> fateIfFalse(rest.stream().takeWhile(each -> !isTarget(each, next)));
            case IFEQ -> fateIfFalse(rest.stream().dropWhile(each -> !isTarget(each, next)));
            default -> Fate.USED;
        };
    }

    private static Fate fateIfFalse(Stream<CodeElement> code) {
        return endsInThrow(code) ? Fate.THROWS_IF_FALSE : Fate.USED;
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

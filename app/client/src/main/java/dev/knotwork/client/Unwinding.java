package dev.knotwork.client;

import java.io.IOException;
import java.io.InputStream;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells whether a resource is being closed by an exception on its way out. Java does not tell {@code close}, but a
 * compiler gives that case a call of its own: one that only a handler leads to, and after which the method cannot return.
 */
public final class Unwinding {
    private final CodeAttribute code;
    private final Map<Integer, Instruction> instructions = new HashMap<>();

    private Unwinding(CodeAttribute code) {
        this.code = code;
        int offset = 0;
        for (CodeElement element : code) {
            if (element instanceof Instruction instruction) {
                instructions.put(offset, instruction);
                offset += instruction.sizeInBytes();
            }
        }
    }

    /** Looks at the resource's caller, and on through the methods that close it for theirs. It says no where it cannot tell. */
    public static boolean closes(Class<?> resource) {
        List<StackFrame> frames = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(all -> all.skip(1).toList());
        for (int i = 1; i < frames.size(); i++) {
            StackFrame callee = frames.get(i - 1);
            String name = callee.getMethodName();
            if (callee.getDeclaringClass() != resource
                    && !name.toLowerCase(Locale.ROOT).contains("close")) {
                break;
            }
            StackFrame caller = frames.get(i);
            if (codeOf(caller)
                    .filter(code -> new Unwinding(code).unwindsAt(caller.getByteCodeIndex(), name))
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    private static Optional<CodeAttribute> codeOf(StackFrame frame) {
        String file = "/" + frame.getClassName().replace('.', '/') + ".class";
        try (InputStream in = frame.getDeclaringClass().getResourceAsStream(file)) {
            return in == null
                    ? Optional.empty()
                    : ClassFile.of().parse(in.readAllBytes()).methods().stream()
                            .filter(method -> method.methodName().equalsString(frame.getMethodName())
                                    && method.methodType().equalsString(frame.getDescriptor()))
                            .findFirst()
                            .flatMap(method -> method.code().map(CodeAttribute.class::cast));
        } catch (IOException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }

    /** The call is not at that offset if the class was rewritten as it loaded. */
    private boolean unwindsAt(int offset, String callee) {
        return instructions.get(offset) instanceof InvokeInstruction call
                && call.name().equalsString(callee)
                && !reachedFrom(0).contains(offset)
                && reachedFrom(offset).stream().noneMatch(each -> instructions.get(each) instanceof ReturnInstruction);
    }

    /** The offsets that can follow if nothing is caught. */
    private Set<Integer> reachedFrom(int start) {
        Set<Integer> reached = new HashSet<>();
        Deque<Integer> next = new ArrayDeque<>(List.of(start));
        while (!next.isEmpty()) {
            int offset = next.pop();
            if (instructions.containsKey(offset) && reached.add(offset)) {
                successors(offset).forEach(next::push);
            }
        }
        return reached;
    }

    private Stream<Integer> successors(int offset) {
        Instruction instruction = Objects.requireNonNull(instructions.get(offset));
        int following = offset + instruction.sizeInBytes();
        return switch (instruction) {
            case ReturnInstruction _, ThrowInstruction _ -> Stream.empty();
            case BranchInstruction jump
            when jump.opcode() == Opcode.GOTO || jump.opcode() == Opcode.GOTO_W ->
                Stream.of(code.labelToBci(jump.target()));
            case BranchInstruction branch -> Stream.of(code.labelToBci(branch.target()), following);
            case TableSwitchInstruction table -> targets(table.cases(), table.defaultTarget());
            case LookupSwitchInstruction lookup -> targets(lookup.cases(), lookup.defaultTarget());
            default -> Stream.of(following);
        };
    }

    private Stream<Integer> targets(List<SwitchCase> cases, Label otherwise) {
        return Stream.concat(cases.stream().map(SwitchCase::target), Stream.of(otherwise))
                .map(code::labelToBci);
    }
}

package dev.knotwork.guard.caches;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.IntInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/** The expressions that one method computes, without its casts, its boxing and its variables that have one value. */
final class Terms extends SourceInterpreter {
    /** Two with the same text are the same expression. The maker is null for a variable. */
    record Term(String text, @Nullable AbstractInsnNode maker, List<Term> parts, Type type) {}

    private static final Type UNKNOWN = Type.getType(Object.class);
    private static final int LONGEST_TEXT = 10_000;
    private static final String BOXING =
            "java/lang/(?!String)\\w+\\.valueOf\\(.\\).*|java/lang/(Integer\\.int|Long\\.long"
                    + "|Double\\.double|Float\\.float|Short\\.short|Byte\\.byte|Character\\.char|Boolean\\.boolean)Value.*";

    final MethodNode method;

    private final String owner;
    private final Frame<SourceValue>[] frames;
    private final Map<AbstractInsnNode, List<SourceValue>> operands = new HashMap<>();
    private final Map<AbstractInsnNode, Term> terms = new HashMap<>();
    private final List<Term> captured;
    private int parameters;

    /** @param captured what the first parameters stand for, if it is a lambda's body */
    Terms(String owner, MethodNode method, List<Term> captured) {
        super(ASM9);
        this.owner = owner;
        this.method = method;
        this.captured = captured;
        try {
            frames = new Analyzer<>(this).analyze(owner, method);
        } catch (AnalyzerException e) {
            throw new IllegalArgumentException(e);
        }
    }

    Terms given(List<Term> arguments) {
        return new Terms(owner, method, arguments);
    }

    List<Term> operandsOf(AbstractInsnNode instruction) {
        return operands.getOrDefault(instruction, List.of()).stream()
                .map(this::of)
                .toList();
    }

    int indexOf(AbstractInsnNode instruction) {
        return method.instructions.indexOf(instruction);
    }

    /** The assignments that a variable's value may come from. A parameter's has the index -1. */
    SourceValue variableAt(AbstractInsnNode instruction, int variable) {
        Frame<SourceValue> frame = frames[indexOf(instruction)];
        return frame == null ? new SourceValue(1) : frame.getLocal(variable);
    }

    /** The instructions that take this one's value from the stack, in order. */
    List<AbstractInsnNode> usersOf(AbstractInsnNode maker) {
        List<AbstractInsnNode> users = new ArrayList<>();
        for (AbstractInsnNode next = maker.getNext(); next != null; next = next.getNext()) {
            if (operands.getOrDefault(next, List.of()).stream().anyMatch(value -> value.insns.equals(Set.of(maker)))) {
                users.add(next);
            }
        }
        return users;
    }

    /** What a variable holds before an instruction. It is another term once one of its assignments has been passed. */
    Term valueAt(AbstractInsnNode instruction, int variable) {
        SourceValue value = variableAt(instruction, variable);
        long passed = value.insns.stream()
                .filter(each -> indexOf(each) < indexOf(instruction))
                .count();
        return value.insns.size() == 1 ? of(value) : variable(List.of(of(value).text, passed), UNKNOWN);
    }

    private Term of(SourceValue value) {
        return value.insns.size() == 1
                ? of(value.insns.iterator().next())
                : variable(value.insns.stream().map(this::indexOf).sorted().toList(), UNKNOWN);
    }

    Term of(AbstractInsnNode maker) {
        Term term = terms.get(maker);
        if (term == null) {
            Term opaque = variable(List.of(indexOf(maker)), UNKNOWN);
            terms.put(maker, opaque);
            term = describe(maker);
            term = term.text.length() > LONGEST_TEXT ? opaque : term;
            terms.put(maker, term);
        }
        return term;
    }

    private Term variable(Object which, Type type) {
        return new Term(owner + "." + method.name + method.desc + " " + which, null, List.of(), type);
    }

    private Term describe(AbstractInsnNode maker) {
        if (maker instanceof VarInsnNode read && read.getOpcode() <= ALOAD) {
            return valueAt(read, read.var);
        }
        List<Term> parts = new ArrayList<>(operandsOf(maker));
        int opcode = maker.getOpcode();
        if (maker instanceof VarInsnNode || opcode == CHECKCAST || calls(maker, BOXING)) {
            return parts.getFirst();
        }
        if (opcode == NEWARRAY) {
            return variable(List.of(indexOf(maker)), UNKNOWN);
        }
        if (opcode == NEW || opcode == ANEWARRAY) {
            for (AbstractInsnNode user : usersOf(maker)) {
                List<SourceValue> given = operands.getOrDefault(user, List.of());
                if (given.getFirst().insns.contains(maker)
                        && user.getOpcode() == (opcode == NEW ? INVOKESPECIAL : AASTORE)) {
                    given.stream().skip(opcode == NEW ? 1 : 2).map(this::of).forEach(parts::add);
                    if (opcode == NEW) {
                        // An empty collection may be filled with anything.
                        return calls(user, "java/(util|lang)/.*")
                                ? variable(List.of(indexOf(maker)), UNKNOWN)
                                : term(user, parts);
                    }
                }
            }
        }
        return term(maker, parts);
    }

    private static Term term(AbstractInsnNode maker, List<Term> parts) {
        Type type = switch (maker) {
            case MethodInsnNode call ->
                call.name.equals("<init>") ? Type.getObjectType(call.owner) : Type.getReturnType(call.desc);
            case InvokeDynamicInsnNode call -> Type.getReturnType(call.desc);
            case FieldInsnNode field -> Type.getType(field.desc);
            default -> maker.getOpcode() >= IADD && maker.getOpcode() <= DCMPG ? Type.INT_TYPE : UNKNOWN;
        };
        return new Term(textOf(maker) + parts.stream().map(Term::text).toList(), maker, parts, type);
    }

    /** Whether it calls a method that matches, as in {@code java/util/List.size()I}. */
    static boolean calls(@Nullable AbstractInsnNode instruction, String pattern) {
        return instruction instanceof MethodInsnNode call
                && (call.owner + "." + call.name + call.desc).matches(pattern);
    }

    /** A jump's text equals no other's. */
    static String textOf(AbstractInsnNode instruction) {
        Object detail = switch (instruction) {
            case MethodInsnNode call -> call.owner + "." + call.name + call.desc;
            case FieldInsnNode field -> field.owner + "." + field.name;
            case InvokeDynamicInsnNode call -> call.desc + List.of(call.bsmArgs);
            case LdcInsnNode constant -> List.of(constant.cst.getClass(), constant.cst);
            case IntInsnNode number -> number.operand;
            case IincInsnNode step -> List.of(step.var, step.incr);
            case VarInsnNode variable -> variable.var;
            case TypeInsnNode type -> type.desc;
            default -> instruction.getType() == AbstractInsnNode.INSN ? "" : System.identityHashCode(instruction);
        };
        return instruction.getOpcode() + " " + detail;
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
        AbstractInsnNode given = new VarInsnNode(Opcodes.ASTORE, local);
        terms.put(given, parameters < captured.size() ? captured.get(parameters) : variable(local, type));
        parameters++;
        return new SourceValue(type.getSize(), given);
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode instruction, SourceValue value) {
        if (!(instruction instanceof VarInsnNode)) {
            return value;
        }
        operands.put(instruction, List.of(value));
        return super.copyOperation(instruction, value);
    }

    @Override
    public SourceValue unaryOperation(AbstractInsnNode instruction, SourceValue value) {
        operands.put(instruction, List.of(value));
        return super.unaryOperation(instruction, value);
    }

    @Override
    public SourceValue binaryOperation(AbstractInsnNode instruction, SourceValue first, SourceValue second) {
        operands.put(instruction, List.of(first, second));
        return super.binaryOperation(instruction, first, second);
    }

    @Override
    public SourceValue ternaryOperation(
            AbstractInsnNode instruction, SourceValue first, SourceValue second, SourceValue third) {
        operands.put(instruction, List.of(first, second, third));
        return super.ternaryOperation(instruction, first, second, third);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode instruction, List<? extends SourceValue> values) {
        operands.put(instruction, List.copyOf(values));
        return super.naryOperation(instruction, values);
    }
}

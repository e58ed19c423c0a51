package dev.knotwork.code.reads;

import static org.objectweb.asm.Opcodes.AALOAD;
import static org.objectweb.asm.Opcodes.ARRAYLENGTH;
import static org.objectweb.asm.Opcodes.ASM9;
import static org.objectweb.asm.Opcodes.CHECKCAST;
import static org.objectweb.asm.Opcodes.GETFIELD;
import static org.objectweb.asm.Opcodes.IALOAD;
import static org.objectweb.asm.Opcodes.IFNONNULL;
import static org.objectweb.asm.Opcodes.IFNULL;
import static org.objectweb.asm.Opcodes.INSTANCEOF;
import static org.objectweb.asm.Opcodes.SALOAD;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/** Follows the parts of a shared value through one method. */
final class PartFlow extends Interpreter<PartFlow.Item> {
    private static final Type OBJECT = Type.getType(Object.class);

    private static final Map<Integer, Integer> OPCODES = Map.of(
            Opcodes.H_INVOKESTATIC, Opcodes.INVOKESTATIC,
            Opcodes.H_INVOKESPECIAL, Opcodes.INVOKESPECIAL,
            Opcodes.H_INVOKEVIRTUAL, Opcodes.INVOKEVIRTUAL,
            Opcodes.H_INVOKEINTERFACE, Opcodes.INVOKEINTERFACE);

    /**
     * @param part its type if it may be a part, or a view, an iterator or a stream of one, and otherwise null
     * @param isBlind it is a lambda whose parameters' types show that no part can be passed to it
     */
    record Item(BasicValue basic, @Nullable Type part, boolean isBlind) implements Value {
        @Override
        public int getSize() {
            return basic.getSize();
        }

        boolean isPart() {
            return part != null;
        }
    }

    private final BasicInterpreter basic = new BasicInterpreter();
    private final Proof proof;
    private final String owner;
    private final List<Boolean> parameters;
    private final @Nullable String source;
    private int nextParameter;

    PartUse use = PartUse.READS;

    boolean hasMetSource;

    /**
     * @param parameters which of them may be parts, the receiver first. Any further ones are not.
     * @param source the name and descriptor of the methods that return the value, if it calls any
     */
    PartFlow(Proof proof, String owner, List<Boolean> parameters, @Nullable String source) {
        super(ASM9);
        this.proof = proof;
        this.owner = owner;
        this.parameters = parameters;
        this.source = source;
    }

    private @Nullable Item item(@Nullable BasicValue value, @Nullable Type part) {
        return value == null ? null : new Item(value, part != null && proof.parts.mayBe(part) ? part : null, false);
    }

    private void keepIf(boolean isPart) {
        use = isPart ? PartUse.KEEPS : use;
    }

    @Override
    public @Nullable Item newValue(@Nullable Type type) {
        return item(basic.newValue(type), null);
    }

    @Override
    public @Nullable Item newParameterValue(boolean isInstanceMethod, int local, Type type) {
        int index = nextParameter++;
        return item(basic.newValue(type), index < parameters.size() && parameters.get(index) ? type : null);
    }

    @Override
    public @Nullable Item newOperation(AbstractInsnNode step) throws AnalyzerException {
        return item(basic.newOperation(step), null);
    }

    @Override
    public Item copyOperation(AbstractInsnNode step, Item value) {
        return value;
    }

    @Override
    public @Nullable Item unaryOperation(AbstractInsnNode step, Item value) throws AnalyzerException {
        Type part = null;
        if (value.isPart()) {
            switch (step.getOpcode()) {
                case CHECKCAST -> part = Type.getObjectType(((TypeInsnNode) step).desc);
                case GETFIELD -> part = Type.getType(((FieldInsnNode) step).desc);
                case Opcodes.ARETURN -> use = use.or(PartUse.RETURNS);
                case ARRAYLENGTH, INSTANCEOF, IFNULL, IFNONNULL -> {}
                default -> use = PartUse.KEEPS;
            }
        }
        return item(basic.unaryOperation(step, value.basic), part);
    }

    @Override
    public @Nullable Item binaryOperation(AbstractInsnNode step, Item first, Item second) throws AnalyzerException {
        Type part = null;
        if (step.getOpcode() == AALOAD && first.part != null) {
            part = first.part.getSort() == Type.ARRAY
                    ? Type.getType(first.part.getDescriptor().substring(1))
                    : OBJECT;
        } else if (step.getOpcode() < IALOAD || step.getOpcode() > SALOAD) {
            keepIf(first.isPart() || second.isPart());
        }
        return item(basic.binaryOperation(step, first.basic, second.basic), part);
    }

    @Override
    public @Nullable Item ternaryOperation(AbstractInsnNode step, Item array, Item index, Item value) {
        keepIf(array.isPart() || value.isPart());
        return null;
    }

    @Override
    public @Nullable Item naryOperation(AbstractInsnNode step, List<? extends Item> values) throws AnalyzerException {
        List<Boolean> given = values.stream().map(Item::isPart).toList();
        Type part = null;
        if (step instanceof MethodInsnNode call) {
            PartUse called = given.contains(true) ? useIn(call, values, given) : PartUse.READS;
            boolean isSource = (call.name + call.desc).equals(source);
            hasMetSource |= isSource;
            keepIf(called == PartUse.KEEPS);
            part = isSource || called == PartUse.RETURNS ? Type.getReturnType(call.desc) : null;
        } else if (step instanceof InvokeDynamicInsnNode site) {
            keepIf(given.contains(true) && !onlyReads(site, given));
            if (isLambda(site)
                    && Arrays.stream(((Type) site.bsmArgs[2]).getArgumentTypes())
                            .noneMatch(proof.parts::mayBe)) {
                return new Item(BasicValue.REFERENCE_VALUE, null, true);
            }
        }
        return item(basic.naryOperation(step, values.stream().map(Item::basic).toList()), part);
    }

    private PartUse useIn(MethodInsnNode call, List<? extends Item> values, List<Boolean> given) {
        if (isCopyOfNumbers(call, values)) {
            return PartUse.READS;
        }
        PartUse ofLambda =
                values.size() == 2 && values.get(1).isBlind() ? JdkReads.withBlindLambda(call.owner, call.name) : null;
        return ofLambda != null ? ofLambda : proof.ofCall(call, given);
    }

    private static boolean isLambda(InvokeDynamicInsnNode site) {
        return site.bsm.getOwner().equals("java/lang/invoke/LambdaMetafactory")
                && site.bsm.getName().equals("metafactory");
    }

    private static boolean isCopyOfNumbers(MethodInsnNode call, List<? extends Item> values) {
        Type from = values.getFirst().part();
        return from != null
                && JdkReads.isNumbers(from)
                && (call.owner.startsWith("[")
                        ? call.name.equals("clone")
                        : call.owner.equals("java/lang/System")
                                && call.name.equals("arraycopy")
                                && !values.get(2).isPart());
    }

    /** A lambda hides what it has captured, so it may go anywhere if its own code only reads that. */
    private boolean onlyReads(InvokeDynamicInsnNode site, List<Boolean> captured) {
        if (site.bsm.getOwner().equals("java/lang/runtime/SwitchBootstraps")) {
            return site.bsm.getName().equals("typeSwitch");
        }
        if (!isLambda(site)
                || !proof.hidesCaptures(owner, Type.getReturnType(site.desc))
                || !(site.bsmArgs[1] instanceof Handle target)) {
            return false;
        }
        Integer opcode = OPCODES.get(target.getTag());
        return opcode != null
                && proof.ofCall(
                                new MethodInsnNode(opcode, target.getOwner(), target.getName(), target.getDesc()),
                                captured)
                        == PartUse.READS;
    }

    @Override
    public void returnOperation(AbstractInsnNode step, Item value, Item expected) {}

    @Override
    public Item merge(Item some, Item other) {
        Type part = some.part == null || some.part.equals(other.part)
                ? other.part
                : other.part == null ? some.part : OBJECT;
        return new Item(basic.merge(some.basic, other.basic), part, some.isBlind && other.isBlind);
    }
}

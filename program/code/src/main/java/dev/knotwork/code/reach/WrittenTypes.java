package dev.knotwork.code.reach;

import dev.knotwork.code.reach.ComparedTypes.By;
import dev.knotwork.code.reach.ComparedTypes.Site;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * Finds the arrays and collections that one method may write to and has not made itself. A change to an argument is
 * refused unless it is undone, so merely adding to a collection does not count.
 */
final class WrittenTypes extends SourceInterpreter {
    /** In the order of the instructions that store in them. One instruction serves both bytes and booleans. */
    private static final List<String> ARRAYS = List.of("[I", "[J", "[F", "[D", "[Ljava/lang/Object;", "[B", "[C", "[S");

    private static final Pattern REWRITES = Pattern.compile("remove.*|retainAll|clear|poll.*|pop|set(All|Value)?"
            + "|replace.*|put(All)?|merge|compute(IfPresent)?|fill|sort|parallel[A-Z].*|swap|reverse|rotate|copy");

    private final Set<Site> sites = new HashSet<>();

    private WrittenTypes() {
        super(ASM9);
    }

    static Set<Site> in(String owner, MethodNode method) throws AnalyzerException {
        WrittenTypes types = new WrittenTypes();
        new Analyzer<>(types).analyze(owner, method);
        return types.sites;
    }

    @Override
    public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
        return new SourceValue(type.getSize(), new InsnNode(NOP));
    }

    @Override
    public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
        return value;
    }

    @Override
    public SourceValue ternaryOperation(AbstractInsnNode step, SourceValue array, SourceValue index, SourceValue item) {
        if (!isNew(array)) {
            note(Type.getType(ARRAYS.get(step.getOpcode() - IASTORE)));
        }
        return super.ternaryOperation(step, array, index, item);
    }

    @Override
    public SourceValue naryOperation(AbstractInsnNode step, List<? extends SourceValue> values) {
        if (step instanceof MethodInsnNode call && !values.isEmpty()) {
            if (!isNew(values.get(call.name.equals("arraycopy") && values.size() > 2 ? 2 : 0))) {
                noteCall(call.owner, call.name, call.desc);
            }
        } else if (step instanceof InvokeDynamicInsnNode lambda
                && lambda.bsmArgs.length > 2
                && lambda.bsmArgs[1] instanceof Handle target) {
            noteCall(target.getOwner(), target.getName(), target.getDesc());
        }
        return super.naryOperation(step, values);
    }

    private void noteCall(String owner, String name, String descriptor) {
        if (name.equals("arraycopy")) {
            ARRAYS.forEach(array -> note(Type.getType(array)));
        } else if (owner.startsWith("java/util/") && REWRITES.matcher(name).matches()) {
            if (owner.equals("java/util/Arrays")) {
                note(Type.getArgumentTypes(descriptor)[0]);
            } else if (name.matches("put.*|merge|compute.*") && owner.endsWith("Map")) {
                note(Type.getType(Map.class));
            } else {
                Stream.of(Map.class, Collection.class).map(Type::getType).forEach(this::note);
            }
        }
    }

    private void note(Type type) {
        sites.add(new Site(By.WRITE, List.of(type)));
        if (type.getDescriptor().equals("[B")) {
            note(Type.getType(boolean[].class));
        }
    }

    private static boolean isNew(SourceValue value) {
        return value.insns.stream().allMatch(source -> switch (source.getOpcode()) {
            case Opcodes.NEW, Opcodes.NEWARRAY, Opcodes.ANEWARRAY, Opcodes.MULTIANEWARRAY -> true;
            default -> false;
        });
    }
}

package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.fields.Repeatability;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/** Tells whether some methods, and all that they can call, change nothing but iterators and the objects that they make. */
final class QuietCode extends BasicInterpreter {
    private static final int MOST_METHODS = 500;

    /** An object that nobody else has yet. */
    private static final BasicValue OWN = new BasicValue(Type.getObjectType("own"));

    /** The same for an array whose rows came with it. */
    private static final BasicValue GRID = new BasicValue(Type.getObjectType("grid"));

    private static final Pattern READS_FILE = Pattern.compile("java/nio/file/(Paths?\\.(?!register).*|Files\\.read.*)");

    /** What the code that is not read does follows from its names. These change none of their operands. */
    private static final Pattern READS =
            Pattern.compile("java/(time/|math/|util/(stream/|Optional|Objects|regex/Pattern)"
                    + "|lang/(String|(Strict)?Math|Integer|Long|Double|Float|Character|Boolean)\\.).*"
                    + "|.*\\.((get(?!And)|is|has|to|as|with|contains|compare|of|copyOf|index|plus|minus)([A-Z]\\w*)?|\\w+Value(?<!setValue)"
                    + "|size|length|charAt|equals|hashCode|clone|name|ordinal|valueOf|values|keySet|entrySet|entry|subList|nCopies"
                    + "|(unmodifiable|empty|singleton)\\w*|stream|iterator|listIterator|<init>)");

    private static final Pattern MAKES = Pattern.compile("clone|copyOf(Range)?|to(Char)?Array|builder");

    /** @param own which of its operands are new */
    private record Visit(Symbol method, BitSet own) {}

    private final Catalog catalog;
    private final Set<Visit> seen = new HashSet<>();
    private final Queue<Visit> open = new ArrayDeque<>();
    private final Set<String> interfaces = new HashSet<>();
    private BitSet ownParameters = new BitSet();
    private int parameters;
    private boolean hasEffect;

    QuietCode(Catalog catalog) {
        super(ASM9);
        this.catalog = catalog;
    }

    /** Adds a method, if its code is read. */
    void add(Symbol method) {
        add(method, new BitSet());
    }

    /** The methods of a class that override those of code which is not read, and which that code may therefore call. */
    List<Symbol> callbacksOf(String type) {
        if (!catalog.isRead(type)) {
            return List.of();
        }
        return catalog.classes.ancestors(type).stream()
                .filter(above -> !catalog.isRead(above) && !above.matches("java/lang/(Object|Record)"))
                .flatMap(above -> catalog.classes.methods(above).stream())
                .map(Symbol::of)
                .filter(method -> !method.name().matches("<.*|remove.*|set|add"))
                .map(method -> new Symbol(type, method.name(), method.descriptor()))
                .toList();
    }

    /** Adds the program's lambdas of an interface. */
    void addLambdas(String type) {
        if (!interfaces.add(type)) {
            return;
        }
        catalog.own().stream()
                .flatMap(maker -> catalog.classes.methods(maker).stream())
                .flatMap(method -> method.code().stream())
                .flatMap(code -> new Listing(code).instructions.stream())
                .gather(Gatherers.windowSliding(2))
                .flatMap(pair -> Stream.ofNullable(Lambda.of(pair.getFirst())).filter(_ -> !usesUp(pair.getLast())))
                .filter(lambda -> isA(Symbol.typeOf(lambda.site().typeSymbol().returnType()), type))
                .forEach(lambda -> callLater(lambda.target(), lambda.kind()));
    }

    /** Whether no view can get hold of the lambda that comes just before. */
    private static boolean usesUp(Instruction next) {
        return next instanceof InvokeInstruction call
                && (call.owner().asInternalName() + "." + call.name())
                        .matches(
                                "java/util/(stream/.*|Optional.*|.*\\.(compute\\w*|merge|setAll|toArray|forEach|removeIf))|dev/knotwork/\\w+\\..*");
    }

    boolean isQuiet() {
        while (!open.isEmpty() && !hasEffect) {
            read(open.remove());
            hasEffect |= seen.size() > MOST_METHODS;
        }
        return !hasEffect;
    }

    /** Returns false if its code is not read. */
    private boolean add(Symbol method, BitSet own) {
        MethodModel target = catalog.classes.resolve(method);
        if (target == null || !catalog.isRead(Symbol.of(target).owner())) {
            return false;
        }
        hasEffect |= target.flags().has(AccessFlag.NATIVE) || Classes.acceptsFirstAnswer(target);
        Visit visit = new Visit(Symbol.of(target), own);
        if (target.code().isPresent() && seen.add(visit)) {
            open.add(visit);
        }
        return true;
    }

    private void read(Visit visit) {
        ClassNode owner = new ClassNode();
        new ClassReader(catalog.classes.bytes(visit.method.owner())).accept(owner, ClassReader.SKIP_DEBUG);
        ownParameters = visit.own;
        parameters = 0;
        for (MethodNode node : owner.methods) {
            if (node.name.equals(visit.method.name()) && node.desc.equals(visit.method.descriptor())) {
                try {
                    new Analyzer<>(this).analyze(owner.name, node);
                } catch (AnalyzerException _) {
                    hasEffect = true;
                }
            }
        }
    }

    @Override
    public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
        return ownParameters.get(parameters++) ? OWN : newValue(type);
    }

    @Override
    public BasicValue merge(BasicValue one, BasicValue other) {
        return !one.equals(other) && one.isReference() && other.isReference()
                ? BasicValue.REFERENCE_VALUE
                : super.merge(one, other);
    }

    @Override
    public @Nullable BasicValue newOperation(AbstractInsnNode step) throws AnalyzerException {
        return step.getOpcode() == NEW ? OWN : super.newOperation(step);
    }

    @Override
    public @Nullable BasicValue unaryOperation(AbstractInsnNode step, BasicValue value) throws AnalyzerException {
        hasEffect |= step.getOpcode() == PUTSTATIC;
        return switch (step.getOpcode()) {
            case NEWARRAY, ANEWARRAY -> OWN;
            case CHECKCAST -> value;
            default -> super.unaryOperation(step, value);
        };
    }

    @Override
    public @Nullable BasicValue binaryOperation(AbstractInsnNode step, BasicValue one, BasicValue other)
            throws AnalyzerException {
        hasEffect |= step.getOpcode() == PUTFIELD && !isOwn(one);
        return step.getOpcode() == AALOAD && one.equals(GRID) ? GRID : super.binaryOperation(step, one, other);
    }

    @Override
    public @Nullable BasicValue ternaryOperation(
            AbstractInsnNode store, BasicValue array, BasicValue index, BasicValue value) {
        hasEffect |= !isOwn(array) || (array.equals(GRID) && value.isReference() && !isOwn(value));
        return null;
    }

    @Override
    public @Nullable BasicValue naryOperation(AbstractInsnNode step, List<? extends BasicValue> values)
            throws AnalyzerException {
        BasicValue result = super.naryOperation(step, values);
        if (step instanceof MethodInsnNode call) {
            BitSet own = new BitSet();
            for (int i = 0; i < values.size(); i++) {
                own.set(i, isOwn(values.get(i)));
            }
            boolean isNew = call(new Symbol(call.owner, call.name, call.desc), call.getOpcode(), own);
            return isNew && result != null && result.isReference() ? OWN : result;
        }
        if (step instanceof InvokeDynamicInsnNode lambda
                && lambda.bsmArgs.length > 2
                && lambda.bsmArgs[1] instanceof Handle target) {
            callLater(new Symbol(target.getOwner(), target.getName(), target.getDesc()), target.getTag());
        }
        return step.getOpcode() == MULTIANEWARRAY ? GRID : result;
    }

    private static boolean isOwn(BasicValue value) {
        return value.equals(OWN) || value.equals(GRID);
    }

    private void callLater(Symbol target, int kind) {
        BitSet own = new BitSet();
        own.set(0, kind == H_NEWINVOKESPECIAL);
        var _ = call(target, kind == H_INVOKEVIRTUAL || kind == H_INVOKEINTERFACE ? INVOKEVIRTUAL : INVOKESTATIC, own);
    }

    /** Returns whether its result is new. */
    private boolean call(Symbol callee, int opcode, BitSet own) {
        if (callee.owner().startsWith("[")) {
            return true;
        }
        own.set(0, own.get(0) || (callee.name().matches("next|hasNext") && isCursor(callee.owner())));
        if (opcode == INVOKEVIRTUAL || opcode == INVOKEINTERFACE) {
            catalog.subtypes(callee.owner()).stream()
                    .filter(type -> catalog.isOwn(type) || catalog.isRead(callee.owner()))
                    .forEach(type -> add(new Symbol(type, callee.name(), callee.descriptor()), own));
            if (mayBeLambda(callee)) {
                addLambdas(callee.owner());
            }
        } else if (callee.name().equals("<init>")) {
            callbacksOf(callee.owner()).forEach(method -> add(method, own.get(0, 1)));
        }
        String name = callee.owner() + "." + callee.name();
        if (add(callee, own)
                || name.startsWith("java/util/function/")
                || READS_FILE.matcher(name).matches()) {
            return false;
        }
        boolean movesBuffer = name.matches("java/nio/\\w*Buffer\\.get.*")
                && !callee.descriptor().startsWith("(I");
        boolean reads = !movesBuffer && READS.matcher(name).matches();
        boolean isSeeded = own.get(0)
                && callee.owner().matches("java/util/\\w*Random")
                && !callee.selector().equals("<init>()V");
        hasEffect |= (Repeatability.isOutside(name) && !isSeeded)
                || !(reads || own.get(name.equals("java/lang/System.arraycopy") ? 2 : 0));
        boolean isBuilder = !reads && callee.descriptor().endsWith(")L" + callee.owner() + ";");
        return isBuilder || MAKES.matcher(callee.name()).matches();
    }

    private boolean mayBeLambda(Symbol callee) {
        MethodModel target = catalog.classes.isBundled(callee.owner()) ? catalog.classes.resolve(callee) : null;
        return callee.owner().startsWith("java/util/function/")
                || (target != null && target.code().isEmpty());
    }

    private boolean isCursor(String type) {
        return isA(type, "java/util/Iterator") && !isA(type, "java/lang/Iterable");
    }

    private boolean isA(String type, String ancestor) {
        return catalog.classes.ancestors(type).contains(ancestor);
    }
}

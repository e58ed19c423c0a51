package dev.knotwork.code.reads;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;

/** One search through a method and all that it hands a shared value's parts to. */
final class Proof {
    private static final int MOST_VISITS = 200;

    private record Visit(Symbol method, List<Boolean> parameters) {}

    final PartTypes parts;
    private final Classes classes;
    private final Map<String, ClassNode> parsed = new HashMap<>();
    private final Map<Visit, PartUse> visited = new HashMap<>();

    /** Two results that are one copy would make another key when passed together. A body's arguments are never that. */
    private final boolean mayPassOn;

    Proof(Classes classes, PartTypes parts, boolean mayPassOn) {
        this.mayPassOn = mayPassOn;
        this.classes = classes;
        this.parts = parts;
    }

    /**
     * What the methods of one name do with the results of their calls of another.
     *
     * @param called its name and descriptor
     */
    PartUse ofCaller(String owner, String name, String called) {
        PartUse use = PartUse.READS;
        boolean hasCall = false;
        for (MethodNode method : methodsOf(owner)) {
            if (method.name.equals(name)) {
                PartFlow flow = follow(owner, method, List.of(), called);
                use = use.or(flow.use);
                hasCall |= flow.hasMetSource;
            }
        }
        return hasCall ? use : PartUse.KEEPS;
    }

    PartUse ofParameter(Symbol function, int argument) {
        MethodModel method = classes.declared(function.owner(), function.name(), function.descriptor());
        return method == null
                ? PartUse.KEEPS
                : ofMethod(
                        method,
                        IntStream.rangeClosed(0, argument)
                                .mapToObj(each -> each == argument)
                                .toList());
    }

    /** What a lambda has captured is encoded if it is a library's and is passed to a function, or if it is contained. */
    boolean hidesCaptures(String owner, Type lambda) {
        return classes.authored().contains(owner) && (mayPassOn || !lambda.equals(Type.getType(Supplier.class)));
    }

    /** @param given which of the arguments may be parts, the receiver first. Any further ones are not. */
    PartUse ofCall(MethodInsnNode call, List<Boolean> given) {
        Symbol called = new Symbol(call.owner, call.name, call.desc);
        if (call.getOpcode() == Opcodes.INVOKESTATIC && !classes.isBundled(call.owner)) {
            boolean isCheck = call.owner.equals("java/util/Objects")
                    && call.name.equals("requireNonNull")
                    && given.lastIndexOf(true) == 0;
            return isCheck
                    ? PartUse.RETURNS
                    : JdkReads.readsNumbers(call.owner, call.name, call.desc) ? PartUse.READS : PartUse.KEEPS;
        }
        MethodModel named = classes.isBundled(call.owner) ? classes.resolve(called) : null;
        if (named != null && isOnlyTarget(call, named)) {
            return ofMethod(named, given);
        }
        // Any other receiver's class is unknown, and so is the code that would get the arguments.
        if (given.lastIndexOf(true) != 0
                || call.getOpcode() == Opcodes.INVOKESPECIAL
                || call.getOpcode() == Opcodes.INVOKESTATIC) {
            return PartUse.KEEPS;
        }
        PartUse use = classes.isBundled(call.owner)
                ? PartUse.READS
                : JdkReads.readsContainer(call.name) ? PartUse.RETURNS : PartUse.KEEPS;
        for (String type : parts.own()) {
            if (classes.ancestors(type).contains(call.owner)) {
                for (MethodModel method : classes.declarations(type, called)) {
                    use = method.flags().has(AccessFlag.ABSTRACT) ? use : use.or(ofMethod(method, given));
                }
            }
        }
        return use;
    }

    /** The nearest declaration in an interface need not be the one that the JVM selects. */
    private boolean isOnlyTarget(MethodInsnNode call, MethodModel named) {
        if (!Symbol.of(named).owner().equals(call.owner)
                && classes.header(Symbol.of(named).owner()).is(Opcodes.ACC_INTERFACE)) {
            return false;
        }
        return call.getOpcode() == Opcodes.INVOKESTATIC
                || named.flags().has(AccessFlag.PRIVATE)
                || named.flags().has(AccessFlag.FINAL)
                || (call.getOpcode() == Opcodes.INVOKEVIRTUAL
                        && classes.header(call.owner).is(Opcodes.ACC_FINAL));
    }

    private PartUse ofMethod(MethodModel method, List<Boolean> given) {
        Symbol symbol = Symbol.of(method);
        if (!classes.isBundled(symbol.owner())
                || method.code().isEmpty()
                || method.flags().has(AccessFlag.SYNCHRONIZED)
                || (Classes.isKnot(method) && (!mayPassOn || Classes.acceptsFirstAnswer(method)))) {
            return PartUse.KEEPS;
        }
        // A method that comes round to itself is taken to return a part. If it keeps one, its first visit says so.
        Visit visit = new Visit(symbol, given);
        PartUse use = visited.putIfAbsent(visit, PartUse.RETURNS);
        if (use == null) {
            use = visited.size() > MOST_VISITS
                    ? PartUse.KEEPS
                    : follow(symbol.owner(), codeOf(symbol), given, null).use;
            visited.put(visit, use);
        }
        return use;
    }

    private PartFlow follow(String owner, MethodNode method, List<Boolean> given, @Nullable String source) {
        PartFlow flow = new PartFlow(this, owner, given, source);
        try {
            new Analyzer<>(flow).analyze(owner, method);
        } catch (AnalyzerException _) {
            flow.use = PartUse.KEEPS;
        }
        return flow;
    }

    private MethodNode codeOf(Symbol method) {
        return methodsOf(method.owner()).stream()
                .filter(node -> node.name.equals(method.name()) && node.desc.equals(method.descriptor()))
                .findFirst()
                .orElseThrow();
    }

    private List<MethodNode> methodsOf(String owner) {
        return parsed.computeIfAbsent(owner, _ -> {
                    ClassNode node = new ClassNode();
                    new ClassReader(Objects.requireNonNull(classes.bytes(owner)))
                            .accept(node, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
                    return node;
                })
                .methods;
    }
}

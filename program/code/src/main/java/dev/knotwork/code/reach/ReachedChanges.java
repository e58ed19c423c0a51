package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.fields.FieldUse;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.Frame;
import org.objectweb.asm.tree.analysis.SourceInterpreter;
import org.objectweb.asm.tree.analysis.SourceValue;

/**
 * The static fields that a method of the authors' assigns, or in whose objects it changes anything. Unlike {@link VisibleChanges}
 * it follows fields, elements, and the parameters and results of their other methods. Only one thread may use it.
 */
public final class ReachedChanges {
    /** Each gives a part or a view of its receiver, or else of its first argument. */
    private static final Pattern GIVES_PART = Pattern.compile("java/(util/.*|lang/Iterable)"
            + "\\.(get.*|peek.*|next|\\w*[iI]terator|values|\\w+Set|sub(List|Map)|asList|requireNonNull|orElse.*)");

    /** Both have static fields, and the indexes of parameters. */
    private record Summary(Set<Object> changed, Set<Object> returned) {}

    private final Catalog catalog;
    private final Map<Symbol, Summary> summaries = new HashMap<>();
    private final Map<String, List<MethodNode>> code = new HashMap<>();

    public ReachedChanges(Catalog catalog) {
        this.catalog = catalog;
    }

    /** The fields are as its code names them. What a callee does without being given them counts for that callee. */
    public Stream<Symbol> by(MethodModel method) {
        return summaryOf(Symbol.of(method)).changed.stream()
                .filter(Symbol.class::isInstance)
                .map(Symbol.class::cast);
    }

    private Summary summaryOf(Symbol method) {
        Summary summary = summaries.get(method);
        if (summary == null) {
            summary = new Summary(new HashSet<>(), new HashSet<>());
            summaries.put(method, summary);
            for (MethodNode node : code.computeIfAbsent(method.owner(), this::methodsOf)) {
                if (node.name.equals(method.name()) && node.desc.equals(method.descriptor())) {
                    new Flow(method, node, summary).follow();
                }
            }
        }
        return summary;
    }

    private List<MethodNode> methodsOf(String type) {
        ClassNode node = new ClassNode();
        new ClassReader(Objects.requireNonNull(catalog.classes.bytes(type))).accept(node, ClassReader.SKIP_DEBUG);
        return node.methods;
    }

    private Stream<Summary> summariesOf(Symbol call) {
        Stream<MethodModel> overrides = call.name().startsWith("<") || !catalog.authored.contains(call.owner())
                ? Stream.empty()
                : catalog.subtypes(call.owner()).stream()
                        .flatMap(type -> catalog.classes.declarations(type, call).stream());
        return Stream.concat(
                        Stream.ofNullable(
                                catalog.authored.contains(call.owner()) ? catalog.classes.resolve(call) : null),
                        overrides)
                .map(Symbol::of)
                .filter(callee -> catalog.authored.contains(callee.owner()))
                .distinct()
                .map(this::summaryOf);
    }

    /** A parameter's value comes of a {@code VarInsnNode} that has its index. */
    private final class Flow extends SourceInterpreter {
        private final Symbol method;
        private final MethodNode node;
        private final Summary summary;
        private List<Frame<SourceValue>> frames = List.of();
        private int parameters;

        Flow(Symbol method, MethodNode node, Summary summary) {
            super(Opcodes.ASM9);
            this.method = method;
            this.node = node;
            this.summary = summary;
        }

        @Override
        public SourceValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
            return new SourceValue(type.getSize(), new VarInsnNode(ALOAD, parameters++));
        }

        @Override
        public SourceValue copyOperation(AbstractInsnNode step, SourceValue value) {
            return value;
        }

        void follow() {
            try {
                frames = Arrays.asList(new Analyzer<>(this).analyze(method.owner(), node));
            } catch (AnalyzerException malformed) {
                return;
            }
            for (int at = 0; at < frames.size(); at++) {
                if (frames.get(at) != null) {
                    note(node.instructions.get(at));
                }
            }
        }

        private void note(AbstractInsnNode step) {
            Set<Integer> depths = new HashSet<>(Set.of(VisibleChanges.depthOfTarget(step)));
            switch (step) {
                case FieldInsnNode field when field.getOpcode() == PUTSTATIC -> summary.changed.add(symbolOf(field));
                case FieldInsnNode field when field.getOpcode() == PUTFIELD && isState(field) -> depths.add(2);
                case MethodInsnNode call when call.name.equals("arraycopy") -> depths.add(3);
                case MethodInsnNode call ->
                    depths.addAll(depthsOf(summariesOf(symbolOf(call)).map(Summary::changed), countOf(call)));
                // A lambda's first parameters are what it has captured.
                case InvokeDynamicInsnNode site
                when site.bsmArgs.length > 1
                        && site.bsmArgs[1] instanceof Handle target
                        && target.getTag() != H_NEWINVOKESPECIAL ->
                    depths.addAll(depthsOf(
                            summariesOf(new Symbol(target.getOwner(), target.getName(), target.getDesc()))
                                    .map(Summary::changed),
                            Type.getArgumentCount(site.desc)));
                default -> {}
            }
            depths.stream()
                    .filter(depth -> depth > 0)
                    .forEach(depth -> addRoots(step, depth, summary.changed, new HashSet<>()));
            if (step.getOpcode() == ARETURN) {
                addRoots(step, 1, summary.returned, new HashSet<>());
            }
        }

        private boolean isState(FieldInsnNode written) {
            return !isCache(written)
                    && !FieldUse.mayFillLazily(Objects.requireNonNull(catalog.classes.resolve(method)));
        }

        private boolean isCache(FieldInsnNode named) {
            FieldModel field =
                    catalog.classes.isBundled(named.owner) ? catalog.classes.resolveField(symbolOf(named)) : null;
            return field != null && catalog.classes.isCache(Symbol.of(field));
        }

        /** Adds where the object comes from that lies so far down the stack before an instruction. */
        private void addRoots(AbstractInsnNode user, int depth, Set<Object> roots, Set<AbstractInsnNode> seen) {
            Frame<SourceValue> frame = frames.get(node.instructions.indexOf(user));
            for (AbstractInsnNode maker : frame.getStack(frame.getStackSize() - depth).insns) {
                List<Integer> depths = new ArrayList<>();
                if (maker instanceof VarInsnNode parameter) {
                    roots.add(parameter.var);
                } else if (maker.getOpcode() == GETSTATIC) {
                    roots.add(symbolOf((FieldInsnNode) maker));
                } else if (maker.getOpcode() == GETFIELD
                        ? !isCache((FieldInsnNode) maker)
                        : maker.getOpcode() == CHECKCAST) {
                    depths.add(1);
                } else if (maker.getOpcode() == AALOAD) {
                    depths.add(2);
                } else if (maker instanceof MethodInsnNode call) {
                    List<Set<Object>> returned =
                            summariesOf(symbolOf(call)).map(Summary::returned).toList();
                    returned.stream()
                            .flatMap(Set::stream)
                            .filter(Symbol.class::isInstance)
                            .forEach(roots::add);
                    depths.addAll(depthsOf(returned.stream(), countOf(call)));
                    if (GIVES_PART.matcher(call.owner + "." + call.name).matches()) {
                        depths.add(countOf(call));
                    }
                }
                if (seen.add(maker)) {
                    depths.stream().filter(each -> each > 0).forEach(each -> addRoots(maker, each, roots, seen));
                }
            }
        }
    }

    /** Where on a caller's stack, with so many arguments, lie the parameters among these. */
    private static Set<Integer> depthsOf(Stream<Set<Object>> roots, int arguments) {
        return roots.flatMap(Set::stream)
                .filter(Integer.class::isInstance)
                .map(index -> arguments - (Integer) index)
                .collect(Collectors.toSet());
    }

    private static int countOf(MethodInsnNode call) {
        return Type.getArgumentCount(call.desc) + (call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1);
    }

    private static Symbol symbolOf(FieldInsnNode field) {
        return new Symbol(field.owner, field.name, field.desc);
    }

    private static Symbol symbolOf(MethodInsnNode call) {
        return new Symbol(call.owner, call.name, call.desc);
    }
}

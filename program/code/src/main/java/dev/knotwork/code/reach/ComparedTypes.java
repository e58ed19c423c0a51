package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodSignature;
import java.lang.classfile.Signature;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;

/**
 * Finds where one method could tell an object from its copy, and the static types of the operands there. A lambda has
 * the type that it returns, and so has a stream that it maps.
 */
public final class ComparedTypes extends BasicInterpreter {
    /** How operands are compared. */
    public enum By {
        /** By {@code ==}, or by a write that shows in the other. */
        IDENTITY,
        EQUALS,
        /** By {@code equals}, but only if it is already the key of a map or the element of a set. */
        KEY,
        /** By whatever an opaque library does with them. */
        LIBRARY,
        /** By a write to an array or a collection, which is undone later. */
        WRITE
    }

    /** An object is compared there only if it fits every operand. */
    public record Site(By by, List<Type> operands) {}

    private static final Type OBJECT = Type.getType(Object.class);

    /** Stands for a collector that fills a set. */
    private static final Type TO_SET = Type.getObjectType("toSet");

    /** Begins the name of a type whose values are, or hold, only a map's keys or the JDK's plain values. */
    private static final String KEYS = "keys:";

    private static final Pattern OF_PLAIN =
            Pattern.compile("Ljava/util/\\w+<(Ljava/(lang/(String|Integer|Long|Double)|(math|time)/\\w+);)+>;");
    private static final Pattern GIVES_OWN_ITEMS =
            Pattern.compile("get(First|Last)?|values|subList|iterator|next|stream|toList|concat");
    private static final Pattern LOOKS_UP = Pattern.compile("get|getOrDefault|containsKey|contains|remove");
    private static final Pattern BY_IDENTITY = Pattern.compile(
            ".*(IdentityHash|identityHashCode|Equivalence\\.identity|weakKeys|Reference\\w*\\.\\w*ompareAnd).*");
    private static final Pattern OF_LAST = Pattern.compile("contains(Key|Value|All)?|(i|lastI)ndexOf(SubList)?|search"
            + "|remove(All|\\w+Occurrence)?|retainAll|frequency|disjoint|isEqual|distinct");
    private static final Pattern OF_KEY = Pattern.compile("get|getOrDefault|put\\w*|compute\\w*|merge|replace|remove");

    private final Catalog catalog;
    private final Symbol method;
    private final Set<Site> sites = new HashSet<>();
    private int parameters;

    private ComparedTypes(Catalog catalog, Symbol method) {
        super(ASM9);
        this.catalog = catalog;
        this.method = method;
    }

    public static Set<Site> in(Catalog catalog, Symbol method) {
        ClassNode owner = new ClassNode();
        new ClassReader(catalog.classes.bytes(method.owner())).accept(owner, ClassReader.SKIP_DEBUG);
        ComparedTypes types = new ComparedTypes(catalog, method);
        for (MethodNode node : owner.methods) {
            if (node.name.equals(method.name()) && node.desc.equals(method.descriptor())) {
                try {
                    new Analyzer<>(types).analyze(owner.name, node);
                    types.sites.addAll(WrittenTypes.in(owner.name, node));
                } catch (AnalyzerException _) {
                    types.note(By.IDENTITY, OBJECT);
                }
            }
        }
        return types.sites;
    }

    private void note(By by, Type... operands) {
        sites.add(new Site(
                by == By.EQUALS && Stream.of(operands).anyMatch(ComparedTypes::hasOnlyKeys) ? By.KEY : by,
                Stream.of(operands)
                        .map(type -> Type.getType(type.getDescriptor().replace(KEYS, "")))
                        .toList()));
    }

    private static boolean hasOnlyKeys(Type type) {
        return type.getDescriptor().startsWith("L" + KEYS);
    }

    private static Type ofKeys(Type type) {
        return type.getSort() == Type.OBJECT ? Type.getObjectType(KEYS + type.getInternalName()) : type;
    }

    /** The type of a field or of a method's result. */
    private static Type declaredBy(@Nullable AttributedElement member, Type erased) {
        String generic = signatureOf(member).orElse("");
        return OF_PLAIN.matcher(generic.substring(generic.indexOf(')') + 1)).matches() ? ofKeys(erased) : erased;
    }

    private static Optional<String> signatureOf(@Nullable AttributedElement member) {
        return Optional.ofNullable(member)
                .flatMap(found -> found.findAttribute(Attributes.signature()))
                .map(generic -> generic.signature().stringValue());
    }

    @Override
    public @Nullable BasicValue newParameterValue(boolean isInstanceMethod, int local, Type type) {
        if (isInstanceMethod && local == 0) {
            return newValue(type);
        }
        List<Signature> declared = signatureOf(catalog.classes.resolve(method))
                .map(generic -> MethodSignature.parseFrom(generic).arguments())
                .orElse(List.of());
        boolean isPlain = declared.size() == Type.getArgumentCount(method.descriptor())
                && OF_PLAIN.matcher(declared.get(parameters++).signatureString())
                        .matches();
        return newValue(isPlain ? ofKeys(type) : type);
    }

    @Override
    public @Nullable BasicValue newOperation(AbstractInsnNode step) throws AnalyzerException {
        return step.getOpcode() == GETSTATIC ? read((FieldInsnNode) step) : super.newOperation(step);
    }

    @Override
    public @Nullable BasicValue unaryOperation(AbstractInsnNode step, BasicValue value) throws AnalyzerException {
        return step.getOpcode() == GETFIELD ? read((FieldInsnNode) step) : super.unaryOperation(step, value);
    }

    private @Nullable BasicValue read(FieldInsnNode field) {
        return newValue(declaredBy(
                catalog.classes.resolveField(new Symbol(field.owner, field.name, field.desc)),
                Type.getType(field.desc)));
    }

    @Override
    public @Nullable BasicValue newValue(@Nullable Type type) {
        return type != null && type.getSort() >= Type.ARRAY ? new BasicValue(type) : super.newValue(type);
    }

    @Override
    public BasicValue merge(BasicValue one, BasicValue other) {
        if (one.equals(other) || !one.isReference() || !other.isReference()) {
            return super.merge(one, other);
        }
        return one.getType().equals(NULL_TYPE)
                ? other
                : other.getType().equals(NULL_TYPE) ? one : BasicValue.REFERENCE_VALUE;
    }

    @Override
    public @Nullable BasicValue binaryOperation(AbstractInsnNode step, BasicValue one, BasicValue other)
            throws AnalyzerException {
        if (step.getOpcode() == AALOAD && one.getType().getSort() == Type.ARRAY) {
            return newValue(Type.getType(one.getType().getDescriptor().substring(1)));
        }
        if (step.getOpcode() == IF_ACMPEQ || step.getOpcode() == IF_ACMPNE) {
            // An equals that goes on to test the class has only taken a shortcut.
            boolean isShortcut = method.name().equals("equals")
                    && Set.of(OBJECT, Type.getObjectType(method.owner()))
                            .equals(Set.copyOf(List.of(one.getType(), other.getType())))
                    && !catalog.facts(Objects.requireNonNull(catalog.classes.resolve(method)))
                            .types
                            .isEmpty();
            if (!isShortcut) {
                note(By.IDENTITY, one.getType(), other.getType());
            }
        } else if (step instanceof FieldInsnNode field && !method.name().equals("<init>")) {
            note(By.IDENTITY, Type.getObjectType(field.owner));
        }
        return super.binaryOperation(step, one, other);
    }

    @Override
    public @Nullable BasicValue naryOperation(AbstractInsnNode step, List<? extends BasicValue> values)
            throws AnalyzerException {
        List<Type> operands =
                new ArrayList<>(values.stream().map(BasicValue::getType).toList());
        if (step instanceof MethodInsnNode call) {
            return newValue(call(new Symbol(call.owner, call.name, call.desc), operands));
        }
        if (step instanceof InvokeDynamicInsnNode lambda
                && lambda.bsmArgs.length > 2
                && lambda.bsmArgs[1] instanceof Handle target
                && lambda.bsmArgs[2] instanceof Type shape) {
            operands.addAll(List.of(shape.getArgumentTypes()));
            if (target.getTag() == H_NEWINVOKESPECIAL) {
                operands.addFirst(Type.getObjectType(target.getOwner()));
            }
            var _ = call(new Symbol(target.getOwner(), target.getName(), target.getDesc()), operands);
            return new BasicValue(shape.getReturnType().getSort() >= Type.ARRAY ? shape.getReturnType() : NULL_TYPE);
        }
        return super.naryOperation(step, values);
    }

    /** Returns the type of its result. */
    private Type call(Symbol call, List<Type> operands) {
        if (BY_IDENTITY.matcher(call.owner() + "." + call.name()).matches()) {
            note(By.IDENTITY, OBJECT);
        }
        Type result = Type.getReturnType(call.descriptor());
        if (call.owner().startsWith("[")) {
            return result;
        }
        if (!operands.isEmpty()) {
            MethodModel target = catalog.classes.resolve(call);
            String owner = target == null ? call.owner() : Symbol.of(target).owner();
            if (!catalog.isRead(owner) || call.name().equals("equals")) {
                noteUnread(call, operands);
            }
            if (owner.equals(OBJECT.getInternalName()) && call.name().equals("hashCode")) {
                note(By.EQUALS, operands.getFirst());
            }
            if (catalog.isOpaque(owner)) {
                operands.forEach(operand -> note(By.LIBRARY, operand));
            }
        }
        return switch (call.owner().startsWith("java/util/stream/") ? call.name() : "") {
            case "map", "mapToObj" -> operands.getLast();
            case "filter", "sorted", "distinct", "limit", "skip" -> operands.getFirst();
            case "toSet", "toUnmodifiableSet", "toCollection" -> TO_SET;
            default ->
                givesOnlyKeys(call, operands) ? ofKeys(result) : declaredBy(catalog.classes.resolve(call), result);
        };
    }

    private static boolean givesOnlyKeys(Symbol call, List<Type> operands) {
        List<Type> objects =
                operands.stream().filter(type -> type.getSort() >= Type.ARRAY).toList();
        return call.owner().startsWith("java/util/")
                && (call.name().equals("keySet")
                        || (GIVES_OWN_ITEMS.matcher(call.name()).matches()
                                && !objects.isEmpty()
                                && objects.stream().allMatch(ComparedTypes::hasOnlyKeys)));
    }

    /** What the code that is not read compares follows from the names that Java's collections use. */
    private void noteUnread(Symbol call, List<Type> operands) {
        String name = call.name();
        List<Type> given =
                operands.subList(operands.size() - Type.getArgumentCount(call.descriptor()), operands.size());
        Set<String> owners = catalog.classes.ancestors(call.owner());
        // The compiler casts nothing that is only looked up, as in other.get(entry.getKey()).
        if ((owners.contains("java/util/Map") || owners.contains("java/util/Set"))
                && LOOKS_UP.matcher(name).matches()
                && given.indexOf(OBJECT) == 0) {
            note(By.KEY, OBJECT);
            return;
        }
        if (operands.contains(TO_SET)) {
            note(By.EQUALS, name.matches("collect|mapping") ? operands.getFirst() : OBJECT);
        }
        if (name.matches("equals|deepEquals|mismatch") && !call.descriptor().matches("\\(\\[[^L].*")) {
            note(
                    By.EQUALS,
                    operands.stream()
                            .filter(type -> type.getSort() >= Type.ARRAY)
                            .limit(2)
                            .toArray(Type[]::new));
        } else if (OF_LAST.matcher(name).matches()) {
            note(By.EQUALS, operands.getLast());
        } else if (name.matches("to\\w*Map|groupingBy\\w*")) {
            note(By.EQUALS, operands.getFirst());
        } else if (name.matches("add\\w*|of|copyOf|<init>")
                && (owners.contains("java/util/Set") || call.owner().matches("java/util/Collections?"))) {
            given.forEach(item -> note(By.EQUALS, item));
        }
        if (owners.contains("java/util/Map") && !given.isEmpty()) {
            int keys =
                    name.startsWith("of") ? given.size() : OF_KEY.matcher(name).matches() ? 1 : 0;
            for (int i = 0; i < keys; i += 2) {
                note(By.EQUALS, given.get(i));
            }
        }
    }
}

package dev.knotwork.values.fields;

import dev.knotwork.values.content.Refusal;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the code of one class, and of the classes nested with it, does with the fields that it declares. */
public final class FieldUse {
    private static final Set<Opcode> TESTS =
            Set.of(Opcode.IF_ACMPEQ, Opcode.IF_ACMPNE, Opcode.IFNULL, Opcode.IFNONNULL, Opcode.IFEQ, Opcode.IFNE);
    private static final Set<String> CACHE_MARKS =
            Set.of("Ldev/knotwork/Cache;", "Lcom/google/errorprone/annotations/concurrent/LazyInit;");

    /** Finds a type in a descriptor that can hold an array. */
    private static final Pattern ARRAY = Pattern.compile("\\[|Ljava/lang/Object;");

    private record Code(MethodModel method, boolean own, List<Instruction> instructions) {
        boolean isNamed(String name) {
            return own && method.methodName().equalsString(name);
        }

        boolean isPrivate() {
            return own
                    && method.flags().has(AccessFlag.PRIVATE)
                    && !method.flags().has(AccessFlag.STATIC);
        }

        boolean takesNothing() {
            return method.methodTypeSymbol().parameterCount() == 0;
        }

        boolean calls(Code other) {
            return instructions.stream()
                    .anyMatch(step -> step instanceof InvokeInstruction call
                            && call.name()
                                    .equalsString(other.method.methodName().stringValue())
                            && call.typeSymbol().equals(other.method.methodTypeSymbol()));
        }
    }

    private final String owner;
    private final List<FieldModel> fields;
    private final List<Code> methods = new ArrayList<>();

    public FieldUse(Class<?> type) {
        this(type, ClassFiles.seenFrom(type));
    }

    FieldUse(Class<?> type, ClassFiles files) {
        owner = type.getName().replace('.', '/');
        fields = classFile(type, files).orElseThrow(() -> missing(type)).fields();
        for (Class<?> member : type.getNestMembers()) {
            for (MethodModel method :
                    classFile(member, files).map(ClassModel::methods).orElseThrow(() -> missing(member))) {
                method.code().ifPresent(code -> methods.add(new Code(method, member == type, instructions(code))));
            }
        }
    }

    private static Refusal missing(Class<?> type) {
        return new Refusal(type.getTypeName() + " is not a supported type, since it was generated and has no class"
                + " file. Copy its data into a record");
    }

    public static Optional<ClassModel> classFile(Class<?> type) {
        return classFile(type, ClassFiles.seenFrom(type));
    }

    private static Optional<ClassModel> classFile(Class<?> type, ClassFiles files) {
        return files.read(MethodCode.nameOf(type)).map(SharedModels::parse);
    }

    public static Optional<byte[]> bytesOf(Class<?> type) {
        return ClassFiles.seenFrom(type).read(MethodCode.nameOf(type));
    }

    public boolean isMarkedAsCache(Field field) {
        return fields.stream()
                .anyMatch(each -> each.fieldName().equalsString(field.getName()) && isMarkedAsCache(each));
    }

    /** Read from the class file, since reflection hides an annotation whose own class is not there. */
    public static boolean isMarkedAsCache(FieldModel field) {
        return field.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                .flatMap(attribute -> attribute.annotations().stream())
                .anyMatch(annotation ->
                        CACHE_MARKS.contains(annotation.className().stringValue()));
    }

    /** Whether the field is final, or only constructors assign it. Reflection may still change the latter. */
    public boolean isFixed(Field field) {
        return Modifier.isFinal(field.getModifiers())
                || (Modifier.isPrivate(field.getModifiers())
                        && writers(field).allMatch(code -> code.isNamed(ConstantDescs.INIT_NAME)));
    }

    /**
     * The name of the getter that fills this field at its first call and returns it ever after, provided that no other
     * code can tell whether it has been filled.
     */
    public Optional<String> lazyGetter(Field field) {
        List<Code> users = methods.stream()
                .filter(code -> code.instructions.stream().anyMatch(step -> touches(step, field)))
                .filter(code -> !code.isNamed(ConstantDescs.INIT_NAME))
                .toList();
        if (!Modifier.isPrivate(field.getModifiers())
                || isFixed(field)
                || users.size() != 1
                || !initialValue(field).map(FieldUse::isZero).orElse(false)) {
            return Optional.empty();
        }
        Code getter = users.getFirst();
        boolean lazy = getter.own
                && !getter.method.flags().has(AccessFlag.STATIC)
                && getter.takesNothing()
                && getter.instructions.stream().noneMatch(step -> hasOtherEffect(step, field))
                && FilledPath.onlyReturns(getter.method.code().orElseThrow(), step -> touches(step, field));
        return lazy ? Optional.of(getter.method.methodName().stringValue()) : Optional.empty();
    }

    /** Whether it may be a {@link #lazyGetter}. */
    public static boolean mayFillLazily(MethodModel method) {
        return MethodCode.stepsOf(method).stream()
                .anyMatch(step -> step instanceof FieldInstruction store && mayFillLazily(method, store));
    }

    /** Whether this may be the store of a {@link #lazyGetter}, as far as its method alone shows. */
    public static boolean mayFillLazily(MethodModel method, FieldInstruction store) {
        if (store.opcode() != Opcode.PUTFIELD
                || method.flags().has(AccessFlag.STATIC)
                || !method.methodType().stringValue().matches("\\(\\)[^V].*")) {
            return false;
        }
        Predicate<Instruction> touches =
                step -> step instanceof FieldInstruction use && use.field().equals(store.field());
        CodeModel code = method.code().orElseThrow();
        return instructions(code).stream().anyMatch(step -> step.opcode() == Opcode.GETFIELD && touches.test(step))
                && FilledPath.onlyReturns(code, touches);
    }

    /** The fields that may have a {@link #filler}, as far as their class alone shows. */
    public static Set<MemberRefEntry> filledOnDemandIn(ClassModel model) {
        Map<MemberRefEntry, Set<MethodModel>> fillers = new HashMap<>();
        Set<MemberRefEntry> tested = new HashSet<>();
        for (MethodModel method : model.methods()) {
            boolean mayFill = method.methodTypeSymbol().parameterCount() == 0
                    && !method.methodName().equalsString(ConstantDescs.INIT_NAME);
            List<Instruction> steps = method.code().map(FieldUse::instructions).orElse(List.of());
            for (int i = 0; i < steps.size(); i++) {
                if (steps.get(i) instanceof FieldInstruction use
                        && use.owner().equals(model.thisClass())
                        && !use.typeSymbol().isPrimitive()) {
                    if (use.opcode() == Opcode.PUTFIELD && mayFill) {
                        fillers.computeIfAbsent(use.field(), _ -> new HashSet<>())
                                .add(method);
                    } else if (use.opcode() == Opcode.GETFIELD && isTestedAfter(steps, i)) {
                        tested.add(use.field());
                    }
                }
            }
        }
        tested.removeIf(field -> fillers.getOrDefault(field, Set.of()).size() != 1);
        return tested;
    }

    /** The name of the one method with no parameters that assigns the field, which starts empty. */
    public Optional<String> filler(Field field) {
        List<String> fillers = writers(field)
                .filter(code -> code.own && code.takesNothing() && !code.isNamed(ConstantDescs.INIT_NAME))
                .filter(code -> !code.method.flags().has(AccessFlag.STATIC))
                .map(code -> code.method.methodName().stringValue())
                .toList();
        return fillers.stream()
                .filter(_ -> fillers.size() == 1
                        && initialValue(field).filter(FieldUse::isZero).isPresent())
                .findFirst();
    }

    /** Whether one getter gives the field a new object when it is null, and all other code only empties it. */
    public boolean makesOneView(Field field) {
        List<Code> fillers = writers(field)
                .filter(code -> IntStream.range(1, code.instructions.size())
                        .anyMatch(i -> writes(code.instructions.get(i), field)
                                && code.instructions.get(i - 1).opcode() != Opcode.ACONST_NULL))
                .toList();
        return fillers.size() == 1
                && fillers.getFirst().takesNothing()
                && fillers.getFirst().method.methodTypeSymbol().returnType().isClassOrInterface()
                && firstTest(fillers.getFirst(), field) >= 0;
    }

    /** Gives the owner and the name of each static field that is read and holds an object. */
    public void staticsRead(BiConsumer<String, String> action) {
        methods.stream()
                .flatMap(code -> code.instructions.stream())
                .filter(step -> step.opcode() == Opcode.GETSTATIC)
                .map(FieldInstruction.class::cast)
                .filter(read -> !read.typeSymbol().isPrimitive())
                .forEach(read -> action.accept(
                        read.owner().asInternalName().replace('/', '.'),
                        read.name().stringValue()));
    }

    /** Whether the class's own {@code equals} can do no more than compare two references. */
    public static boolean equalsLooksAtNothing(Class<?> type, ClassFiles files) {
        return new MethodCode(files)
                .find(MethodCode.nameOf(type), "equals", "(Ljava/lang/Object;)Z")
                .map(MethodCode::stepsOf)
                .filter(steps -> steps.stream()
                        .allMatch(step -> step instanceof InvokeInstruction call
                                ? call.opcode() == Opcode.INVOKESPECIAL
                                        && call.owner().asSymbol().equals(ConstantDescs.CD_Object)
                                : step.opcode() != Opcode.GETFIELD && step.opcode() != Opcode.INSTANCEOF))
                .isPresent();
    }

    /** Whether a record's {@code equals} is other than the one that the compiler writes. */
    public static boolean hasOwnEquals(Class<?> record, ClassFiles files) {
        return new MethodCode(files)
                .find(MethodCode.nameOf(record), "equals", "(Ljava/lang/Object;)Z")
                .map(MethodCode::stepsOf)
                .filter(steps -> steps.size() != 4 || steps.get(2).opcode() != Opcode.INVOKEDYNAMIC)
                .isPresent();
    }

    /** Whether some method looks to see if the field is empty, and assigns it. */
    public boolean isFilledOnDemand(Field field) {
        return methods.stream().anyMatch(code -> firstTest(code, field) >= 0)
                && writers(field).anyMatch(code -> !code.isNamed(ConstantDescs.INIT_NAME));
    }

    /**
     * Whether the field is only ever emptied, or assigned something that no caller had a say in. Nothing may store into
     * an array in it afterwards.
     */
    public boolean isDerived(Field field) {
        return Modifier.isPrivate(field.getModifiers())
                && !isFixed(field)
                && initialValue(field).map(FieldUse::isZero).orElse(false)
                && writers(field).allMatch(code -> takesNothingFromCaller(code, field))
                && methods.stream().noneMatch(code -> mayChangeArray(code, field));
    }

    /**
     * Whether it holds a copy that a constructor has made, and that no code can change: an array of numbers that is never
     * handed out, or an unmodifiable view of a new collection. The elements of the latter are not looked at.
     */
    public boolean holdsSealedCopy(Field field) {
        if (!field.getType().isArray()) {
            return isFixed(field)
                    && writers(field).allMatch(code -> storesOnly(code, field, Producers::isViewOfNewCollection));
        }
        return field.getType().componentType().isPrimitive()
                && Modifier.isPrivate(field.getModifiers())
                && isFixed(field)
                && writers(field).allMatch(code -> storesOnly(code, field, (flow, at) -> copiesArray(flow.at(at))))
                && methods.stream()
                        .allMatch(code -> IntStream.range(1, code.instructions.size())
                                .filter(i -> touches(code.instructions.get(i), field)
                                        && !writes(code.instructions.get(i), field))
                                .allMatch(i -> copiesArray(code.instructions.get(i + 1)) || onlyReadsArrays(code)));
    }

    private boolean storesOnly(Code code, Field field, BiPredicate<Producers, Integer> isCopy) {
        Producers flow = new Producers(code.method);
        return flow.find(step -> writes(step, field))
                .flatMap(flow::before)
                .allMatch(at -> flow.at(at).opcode() == Opcode.ACONST_NULL || isCopy.test(flow, at));
    }

    private static boolean copiesArray(Instruction step) {
        return step instanceof InvokeInstruction call
                && (call.owner().name() + "." + call.name()).matches("\\[.\\.clone|java/util/Arrays\\.copyOf.*");
    }

    private static boolean onlyReadsArrays(Code code) {
        return !ARRAY.matcher(code.method.methodTypeSymbol().returnType().descriptorString())
                        .find()
                && code.instructions.stream().allMatch(step -> switch (step) {
                    case ArrayStoreInstruction _ -> false;
                    case FieldInstruction use ->
                        use.opcode() == Opcode.GETFIELD
                                || !ARRAY.matcher(use.type()).find();
                    case InvokeInstruction call ->
                        !ARRAY.matcher(call.type()).find()
                                || (call.owner().name() + "." + call.name())
                                        .matches(
                                                "java/util/Arrays\\.(hashCode|equals|toString|stream|binarySearch|copyOf.*)");
                    case InvokeDynamicInstruction call ->
                        !ARRAY.matcher(call.type()).find();
                    default -> true;
                });
    }

    /** Whether the field is only ever emptied, or given a new object whose constructor takes just this one. */
    public boolean holdsViewOfOwner(Field field) {
        return writers(field)
                .allMatch(code -> IntStream.range(1, code.instructions.size())
                        .filter(i -> writes(code.instructions.get(i), field))
                        .allMatch(i -> isViewOrNull(code.instructions.get(i - 1))));
    }

    /** Older compilers add a parameter of a synthetic class to a private constructor. */
    private boolean isViewOrNull(Instruction step) {
        return step.opcode() == Opcode.ACONST_NULL
                || (step instanceof InvokeInstruction call
                        && call.name().equalsString(ConstantDescs.INIT_NAME)
                        && call.type().stringValue().matches("\\(L" + Pattern.quote(owner) + ";(L[^;]*\\$\\d+;)?\\)V"));
    }

    private boolean takesNothingFromCaller(Code code, Field field) {
        if (isHelper(code)) {
            return true;
        }
        int slots = code.method.methodTypeSymbol().parameterList().stream()
                .mapToInt(type -> TypeKind.from(type).slotSize())
                .sum();
        int test = firstTest(code, field);
        List<Instruction> steps = code.instructions;
        for (int i = 1; i < steps.size(); i++) {
            if (writes(steps.get(i), field) && steps.get(i - 1).opcode() != Opcode.ACONST_NULL) {
                if (test < 0 || test > i || !code.own) {
                    return false;
                }
                // A local variable from before the test may hold anything.
                Set<Integer> known = new HashSet<>(Set.of(0));
                for (Instruction step : steps.subList(test, i)) {
                    if (step instanceof StoreInstruction store && store.slot() > slots) {
                        known.add(store.slot());
                    } else if (step instanceof LoadInstruction load && !known.contains(load.slot())) {
                        return false;
                    }
                }
            }
        }
        return true;
    }

    private boolean mayChangeArray(Code code, Field field) {
        return field.getType().isArray()
                && code.instructions.stream().anyMatch(step -> touches(step, field))
                && !(isHelper(code)
                        && firstTest(code, field) < 0
                        && writers(field).anyMatch(code::equals))
                && (code.method.methodTypeSymbol().returnType().isArray()
                        || code.instructions.stream().anyMatch(ArrayStoreInstruction.class::isInstance));
    }

    /** A private method that works on the object alone: it has no parameters, or only such methods call it. */
    private boolean isHelper(Code code) {
        return code.isPrivate()
                && (code.takesNothing()
                        || methods.stream()
                                .filter(caller -> caller.calls(code))
                                .allMatch(caller -> caller.isPrivate() && caller.takesNothing()));
    }

    /** Where the method first looks to see if the field is empty, or -1. The value may go through a local variable. */
    private int firstTest(Code code, Field field) {
        List<Instruction> steps = code.instructions;
        for (int i = 0; i < steps.size(); i++) {
            if (steps.get(i).opcode() == Opcode.GETFIELD && touches(steps.get(i), field) && isTestedAfter(steps, i)) {
                return i;
            }
        }
        return -1;
    }

    private static boolean isTestedAfter(List<Instruction> steps, int read) {
        return steps.subList(read + 1, steps.size()).stream()
                .limit(3)
                .filter(step -> !(step instanceof StoreInstruction || step instanceof LoadInstruction))
                .findFirst()
                .filter(next -> TESTS.contains(next.opcode()))
                .isPresent();
    }

    /** Whether {@code readObject} assigns the field, or names it in order to do so by reflection. */
    public boolean isRestoredOnReading(Field field) {
        return methods.stream()
                .filter(code -> code.isNamed("readObject"))
                .flatMap(code -> code.instructions.stream())
                .anyMatch(step -> writes(step, field)
                        || (step instanceof ConstantInstruction constant
                                && constant.constantValue().equals(field.getName())));
    }

    /** The literal that every constructor leaves in the field, if there is one. It is 0 where none assigns it. */
    public Optional<ConstantDesc> initialValue(Field field) {
        List<Optional<ConstantDesc>> assigned = new ArrayList<>();
        writers(field).filter(code -> code.isNamed(ConstantDescs.INIT_NAME)).forEach(code -> {
            for (int i = 1; i < code.instructions.size(); i++) {
                if (writes(code.instructions.get(i), field)) {
                    assigned.add(
                            code.instructions.get(i - 1) instanceof ConstantInstruction constant
                                    ? Optional.of(constant.constantValue())
                                    : Optional.empty());
                }
            }
        });
        if (assigned.isEmpty()) {
            return Optional.of(0);
        }
        return assigned.stream().distinct().count() == 1 ? assigned.getFirst() : Optional.empty();
    }

    /** Whether a constructor takes a hash code, which it may keep, and which may be another on the next JVM. */
    public boolean hashesInConstructor() {
        return methods.stream()
                .filter(code -> code.isNamed(ConstantDescs.INIT_NAME))
                .flatMap(code -> code.instructions.stream())
                .anyMatch(step -> step instanceof InvokeInstruction call
                        && call.name().stringValue().matches("(?i).*hash(code)?"));
    }

    private static boolean isZero(ConstantDesc constant) {
        return constant.equals(ConstantDescs.NULL) || (constant instanceof Number number && number.doubleValue() == 0);
    }

    /** A getter is run once more to check its field, which must not move a counter or a generator on. */
    private boolean hasOtherEffect(Instruction step, Field field) {
        return step instanceof FieldInstruction access
                && !touches(step, field)
                && (access.opcode() == Opcode.PUTFIELD
                        || access.opcode() == Opcode.PUTSTATIC
                        || access.type().stringValue().matches("Ljava/util/.*(Atomic|Random).*"));
    }

    List<MethodModel> users(Field field) {
        return methods.stream()
                .filter(code -> code.instructions.stream().anyMatch(step -> touches(step, field)))
                .map(Code::method)
                .toList();
    }

    private Stream<Code> writers(Field field) {
        return methods.stream().filter(code -> code.instructions.stream().anyMatch(step -> writes(step, field)));
    }

    private boolean writes(Instruction step, Field field) {
        return step.opcode() == Opcode.PUTFIELD && touches(step, field);
    }

    boolean touches(Instruction step, Field field) {
        return step instanceof FieldInstruction access
                && access.name().equalsString(field.getName())
                && access.owner().name().equalsString(owner);
    }

    static List<Instruction> instructions(CodeModel code) {
        List<Instruction> found = new ArrayList<>();
        for (CodeElement element : code) {
            if (element instanceof Instruction instruction) {
                found.add(instruction);
            }
        }
        return found;
    }
}

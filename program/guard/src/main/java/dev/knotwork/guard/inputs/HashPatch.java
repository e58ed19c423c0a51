package dev.knotwork.guard.inputs;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;

import dev.knotwork.guard.jdk.JdkPatch;
import dev.knotwork.guard.runtime.FixedOrder;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the hash codes of enums, classes and currencies, and the order of {@code Set.of} and {@code Map.of}, the same in every JVM. */
public final class HashPatch implements JdkPatch {
    /** Stands for the time at which the JVM started, from which the JDK derives the order. Any number would do. */
    private static final long SEED = 1;

    private static final ClassDesc ORDER = ClassDesc.of(FixedOrder.class.getName());

    private static final ClassDesc TABLE = CD_Object.arrayType();

    /** The field that holds the order which a copy has been sent with. */
    static final String SENT_ORDER = "order";

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case "java/lang/Enum" ->
                replacing(
                        "identityHashCode",
                        (code, call) -> code.invokestatic(PatchCode.INPUTS, "hashOf", call.typeSymbol()));
            case "java/util/ImmutableCollections" -> replacing("nanoTime", (code, _) -> code.loadConstant(SEED));
            case "java/util/ImmutableCollections$SetN" ->
                beforeConstructor(1, code -> sort(code, 1)).andThen(withOrder(className, "elements"));
            case "java/util/ImmutableCollections$MapN" ->
                beforeConstructor(1, code -> sort(code, 2)).andThen(withOrder(className, "table"));
            case "java/util/ImmutableCollections$SetN$SetNIterator",
                    "java/util/ImmutableCollections$MapN$MapNIterator" -> followingOrder();
            case "java/util/Currency" ->
                ClassTransform.endHandler(out -> out.withMethodBody(
                        "hashCode",
                        MethodTypeDesc.of(CD_int),
                        ACC_PUBLIC,
                        code -> code.aload(0)
                                .getfield(ClassDesc.ofInternalName(className), "currencyCode", ConstantDescs.CD_String)
                                .invokevirtual(CD_Object, "hashCode", MethodTypeDesc.of(CD_int))
                                .ireturn()));
            case "java/util/ImmutableCollections$Set12" ->
                beforeConstructor(2, HashPatch::sortPair)
                        .andThen(ClassTransform.endHandler(out -> out.withField(SENT_ORDER, TABLE, ACC_SYNTHETIC)));
            case "java/lang/Class" ->
                ClassTransform.endHandler(out -> out.withMethodBody(
                        "hashCode",
                        MethodTypeDesc.of(CD_int),
                        ACC_PUBLIC,
                        code -> code.aload(0)
                                .invokestatic(PatchCode.INPUTS, "hashOfClass", MethodTypeDesc.of(CD_int, CD_Class))
                                .ireturn()));
            default -> null;
        };
    }

    private static ClassTransform beforeConstructor(int parameters, Consumer<CodeBuilder> first) {
        return ClassTransform.transformingMethodBodies(
                method -> method.methodName().equalsString("<init>")
                        && method.methodTypeSymbol().parameterCount() == parameters,
                startingWith(first));
    }

    static CodeTransform startingWith(Consumer<CodeBuilder> first) {
        return new CodeTransform() {
            @Override
            public void atStart(CodeBuilder code) {
                first.accept(code);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                code.with(element);
            }
        };
    }

    /** Adds a table that iterators go through in place of the hash table, if a copy has been given its original's order. */
    private static ClassTransform withOrder(String className, String hashTable) {
        ClassDesc owner = ClassDesc.ofInternalName(className);
        return ClassTransform.endHandler(out -> out.withField(SENT_ORDER, TABLE, ACC_SYNTHETIC)
                .withMethodBody(
                        "traversed",
                        MethodTypeDesc.of(TABLE),
                        ACC_SYNTHETIC,
                        code -> code.aload(0)
                                .getfield(owner, SENT_ORDER, TABLE)
                                .dup()
                                .ifThen(
                                        Opcode.IFNULL,
                                        absent -> absent.pop().aload(0).getfield(owner, hashTable, TABLE))
                                .areturn()));
    }

    private static ClassTransform followingOrder() {
        return ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof FieldInstruction read && read.typeSymbol().equals(TABLE)) {
                code.invokevirtual(read.owner().asSymbol(), "traversed", MethodTypeDesc.of(TABLE));
            } else {
                code.with(element);
            }
        });
    }

    private static void sort(CodeBuilder code, int width) {
        code.aload(1)
                .loadConstant(width)
                .invokestatic(
                        ORDER, "inFixedOrder", MethodTypeDesc.of(CD_Object.arrayType(), CD_Object.arrayType(), CD_int))
                .astore(1);
    }

    private static void sortPair(CodeBuilder code) {
        code.aload(1)
                .aload(2)
                .invokestatic(ORDER, "areSwapped", MethodTypeDesc.of(ConstantDescs.CD_boolean, CD_Object, CD_Object))
                .ifThen(swap -> swap.aload(1).aload(2).astore(1).astore(2));
    }

    private static ClassTransform replacing(String method, BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
        return ClassTransform.transformingMethodBodies((code, element) -> {
            if (element instanceof InvokeInstruction call && call.name().equalsString(method)) {
                replacement.accept(code, call);
            } else {
                code.with(element);
            }
        });
    }
}

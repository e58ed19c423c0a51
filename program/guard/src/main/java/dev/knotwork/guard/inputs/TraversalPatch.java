package dev.knotwork.guard.inputs;

import static java.lang.constant.ConstantDescs.CD_Collection;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.guard.jdk.JdkPatch;
import dev.knotwork.guard.runtime.TableHooks;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Has the JDK's hash tables call {@link TableHooks} as they are gone through. It follows {@link HashPatch}, whose fields it reads. */
public final class TraversalPatch implements JdkPatch {
    private static final ClassDesc HOOKS = ClassDesc.of(TableHooks.class.getName());
    private static final ClassDesc OBJECTS = CD_Object.arrayType();
    private static final ClassDesc ITERATOR = ClassDesc.of("java.util.Iterator");
    private static final ClassDesc HASH_MAP = ClassDesc.of("java.util.HashMap");

    private static final ClassDesc NODE = HASH_MAP.nested("Node");
    private static final String PAIR = "java/util/ImmutableCollections$Set12";
    private static final String PAIR_ITERATOR = PAIR + "$1";
    private static final String SET = "java/util/ImmutableCollections$SetN";
    private static final String MAP = "java/util/ImmutableCollections$MapN";
    private static final String ENTRIES = MAP + "$1";
    private static final String TRAVERSER = "java/util/concurrent/ConcurrentHashMap$Traverser";
    private static final String ENUMERATOR = "java/util/Hashtable$Enumerator";

    /** An iterator looks for its first entry in its constructor. */
    private static final Set<String> TRAVERSALS =
            Set.of(INIT_NAME, "nextNode", "forEach", "forEachRemaining", "tryAdvance", "keysToArray", "valuesToArray");

    @Override
    public Set<String> internalClasses() {
        return Set.of(PAIR, PAIR_ITERATOR, SET, ENTRIES, TRAVERSER, ENUMERATOR);
    }

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            case SET -> iterator(code -> orderOf(code.aload(0).dup(), SET));
            case ENTRIES -> iterator(code -> orderOf(outer(code.aload(0), ENTRIES, MAP), MAP));
            case PAIR -> pair(code -> code.aload(0));
            case PAIR_ITERATOR -> pair(code -> outer(code, PAIR_ITERATOR, PAIR));
            case TRAVERSER -> in(INIT_NAME, HashPatch.startingWith(code -> fixedBuckets(code.aload(1))));
            case ENUMERATOR -> readsOfBuckets(INIT_NAME);
            case "java/util/Hashtable" -> readsOfBuckets("forEach|replaceAll");
            default -> className.matches("java/util/HashMap(\\$.*)?") ? hashMap(className) : null;
        };
    }

    private static CodeBuilder outer(CodeBuilder code, String inner, String outer) {
        return code.aload(0).getfield(ClassDesc.ofInternalName(inner), "this$0", ClassDesc.ofInternalName(outer));
    }

    private static CodeBuilder orderOf(CodeBuilder code, String table) {
        return code.getfield(ClassDesc.ofInternalName(table), HashPatch.SENT_ORDER, OBJECTS);
    }

    /** @param table loads the collection, and the order that it was sent with */
    private static ClassTransform iterator(Consumer<CodeBuilder> table) {
        return in("iterator", (code, element) -> {
            if (element instanceof ReturnInstruction) {
                table.accept(code);
                code.invokestatic(HOOKS, "iterator", MethodTypeDesc.of(ITERATOR, ITERATOR, CD_Collection, OBJECTS));
            }
            code.with(element);
        });
    }

    private static ClassTransform pair(Consumer<CodeBuilder> set) {
        return ClassTransform.transformingMethodBodies((code, element) -> {
            code.with(element);
            if (element instanceof FieldInstruction read && read.name().equalsString("REVERSE")) {
                set.accept(code);
                orderOf(code.dup(), PAIR)
                        .invokestatic(
                                HOOKS, "isReversed", MethodTypeDesc.of(CD_boolean, CD_boolean, CD_Collection, OBJECTS));
            }
        });
    }

    private static ClassTransform hashMap(String className) {
        return (out, element) -> {
            if (element instanceof MethodModel method && method.methodName().equalsString("trySplit")) {
                out.transformMethod(method, MethodTransform.transformingCode(splits(className)));
            } else if (element instanceof MethodModel method
                    && TRAVERSALS.contains(method.methodName().stringValue())) {
                out.transformMethod(method, MethodTransform.transformingCode(TraversalPatch::chooseBucket));
            } else {
                out.with(element);
            }
        };
    }

    private static void chooseBucket(CodeBuilder code, CodeElement element) {
        if (element instanceof ArrayLoadInstruction) {
            code.invokestatic(HOOKS, "bucket", MethodTypeDesc.of(CD_Object, OBJECTS, CD_int))
                    .checkcast(NODE);
        } else if (element instanceof FieldInstruction read
                && read.opcode() == Opcode.GETFIELD
                && read.owner().asSymbol().equals(NODE)
                && read.name().equalsString("next")) {
            code.dup()
                    .with(element)
                    .invokestatic(HOOKS, "next", MethodTypeDesc.of(CD_Object, CD_Object, CD_Object))
                    .checkcast(NODE);
        } else {
            code.with(element);
        }
    }

    private static CodeTransform splits(String spliterator) {
        return HashPatch.startingWith(code -> code.aload(0)
                .getfield(ClassDesc.ofInternalName(spliterator), "map", HASH_MAP)
                .getfield(HASH_MAP, "table", NODE.arrayType())
                .invokestatic(HOOKS, "staysWhole", MethodTypeDesc.of(CD_boolean, OBJECTS))
                .ifThen(whole -> whole.aconst_null().areturn()));
    }

    private static ClassTransform readsOfBuckets(String methods) {
        return in(methods, (code, element) -> {
            code.with(element);
            if (element instanceof FieldInstruction read
                    && read.owner().name().equalsString("java/util/Hashtable")
                    && read.name().equalsString("table")) {
                fixedBuckets(code.dup());
            }
        });
    }

    private static void fixedBuckets(CodeBuilder code) {
        code.invokestatic(HOOKS, "fixedBuckets", MethodTypeDesc.of(CD_void, OBJECTS));
    }

    private static ClassTransform in(String methods, CodeTransform change) {
        return ClassTransform.transformingMethodBodies(
                method -> method.methodName().stringValue().matches(methods), change);
    }
}

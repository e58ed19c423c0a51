package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.check.IdentityHashes;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Puts the check of {@link IdentityHashes} where the authors' code takes a hash code. */
final class HashChecks {
    private static final String OBJECT = "java/lang/Object";
    private static final String BY_IDENTITY = "identityHashCode";
    private static final Set<String> HELPERS = Set.of("hash", "hashCode", "deepHashCode", BY_IDENTITY);

    private HashChecks() {}

    /** A constructor may work out what its class's {@code hashCode} returns. */
    static boolean belongIn(Symbol method, Classes classes) {
        return classes.authored().contains(method.owner())
                && !IdentityHashes.isExempt(method.name())
                && !(method.name().equals(INIT_NAME) && classes.declared(method.owner(), "hashCode", "()I") != null);
    }

    /** What to write for an instruction, or null if it takes none. */
    static Interceptor.@Nullable Edit at(List<Instruction> code, int position, Classes classes) {
        if (code.get(position) instanceof InvokeInstruction call
                && hashes(Symbol.of(call.method()), call.opcode() == Opcode.INVOKESTATIC, classes)
                && !(position > 0 && makesBareObject(code.get(position - 1)))) {
            return out -> out.dup()
                    .loadConstant(levelsOf(call))
                    .invokestatic(Emit.HOOKS, "hashing", MethodTypeDesc.of(CD_void, CD_Object, CD_int))
                    .with(call);
        }
        Lambda lambda = Lambda.of(code.get(position));
        String hook = lambda != null && lambda.isPlain() && hashes(lambda.target(), lambda.isStatic(), classes)
                ? hookFor(lambda)
                : null;
        if (lambda == null || hook == null) {
            return null;
        }
        MethodTypeDesc factory = lambda.site().typeSymbol();
        DynamicCallSiteDesc hooked = lambda.retargeted(
                factory.parameterCount() == 0 ? factory : factory.changeParameterType(0, CD_Object),
                MethodHandleDesc.ofMethod(
                        DirectMethodHandleDesc.Kind.STATIC, Emit.HOOKS, hook, MethodTypeDesc.of(CD_int, CD_Object)),
                lambda.instantiated());
        return out -> out.invokedynamic(hooked);
    }

    private static int levelsOf(InvokeInstruction call) {
        return switch (call.name().stringValue()) {
            case BY_IDENTITY -> IdentityHashes.BY_IDENTITY;
            case "deepHashCode" -> IdentityHashes.DEEPLY;
            default -> call.type().stringValue().startsWith("([") ? 1 : 0;
        };
    }

    private static @Nullable String hookFor(Lambda lambda) {
        return switch (lambda.target().owner() + "." + lambda.target().name()) {
            case "java/lang/System.identityHashCode" -> "identityHashOf";
            case "java/util/Objects.hashCode" -> "nullableHashOf";
            default -> lambda.isStatic() ? null : "hashOf";
        };
    }

    private static boolean hashes(Symbol called, boolean isStatic, Classes classes) {
        return isStatic
                ? HELPERS.contains(called.name())
                        && called.descriptor().matches("\\(\\[?Ljava/lang/Object;\\)I")
                        && !classes.authored().contains(called.owner())
                : called.selector().equals("hashCode()I") && !called.owner().equals("java/lang/String");
    }

    /** The hash code of a {@code new Object()} is only a random number. */
    private static boolean makesBareObject(Instruction step) {
        return step instanceof InvokeInstruction call
                && call.name().equalsString(INIT_NAME)
                && call.owner().asInternalName().equals(OBJECT);
    }
}

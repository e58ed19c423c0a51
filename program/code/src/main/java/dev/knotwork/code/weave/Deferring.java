package dev.knotwork.code.weave;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.io.Serializable;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes one class's deferring variants: copies of lambdas, and of the helpers in the same class that they end with,
 * that return a {@code TailCall} where the original returns the result of a {@code @Knot} call. Only a lambda that is
 * made right at a {@code map}, {@code fork} or {@code contain} gets one, so only the dispatcher can see what it returns.
 */
final class Deferring {
    private static final int HIDDEN = ACC_PRIVATE | ACC_SYNTHETIC;

    private final Classes classes;
    private final ClassModel owner;
    private final Map<Symbol, Map<Integer, MethodModel>> tails = new HashMap<>();
    private final Set<Symbol> wanted = new HashSet<>();
    private final Deque<MethodModel> unwritten = new ArrayDeque<>();
    private final List<MethodModel> referenced = new ArrayList<>();

    Deferring(Classes classes, ClassModel owner) {
        this.classes = classes;
        this.owner = owner;
    }

    /** What to make in place of a branch's lambda, or null if it never ends with a {@code @Knot} call. */
    @Nullable
    DynamicCallSiteDesc variantOf(Lambda lambda) {
        MethodModel target = lambda.isPlain() ? deferrable(lambda.target()) : null;
        if (target == null
                || !arrivesUnchanged(returnType(target), lambda.instantiated().returnType())) {
            return null;
        }
        DirectMethodHandleDesc handle;
        if (isLambdaBody(target)) {
            want(target);
            handle = MethodHandleDesc.ofMethod(
                    DirectMethodHandleDesc.Kind.valueOf(lambda.kind(), isInterface()),
                    owner.thisClass().asSymbol(),
                    target.methodName().stringValue(),
                    variantType(target));
        } else if (lambda.isStatic()) {
            handle = MethodHandleDesc.ofMethod(
                    DirectMethodHandleDesc.Kind.valueOf(lambda.kind(), isInterface()),
                    owner.thisClass().asSymbol(),
                    bridgeName(referenced.size()),
                    target.methodTypeSymbol().changeReturnType(CD_Object));
            referenced.add(target);
        } else {
            return null;
        }
        return lambda.retargeted(
                lambda.site().typeSymbol(), handle, lambda.instantiated().changeReturnType(CD_Object));
    }

    /** Whether a lambda that has a variant also makes calls that it must wait for, as far as this class shows. */
    boolean waits(Lambda lambda) {
        return waits(lambda.target(), true, new HashSet<>());
    }

    /** @param last whether a call that the method ends with is deferred */
    private boolean waits(Symbol called, boolean last, Set<Symbol> seen) {
        if (Interceptor.isBranch(called) || called.owner().equals("dev/knotwork/Fork")) {
            return true;
        }
        MethodModel method = classes.isBundled(called.owner()) ? classes.resolve(called) : null;
        if (method == null || Classes.isKnot(method)) {
            return method != null && !last;
        }
        if (!isOwn(method) || method.code().isEmpty() || !seen.add(called)) {
            return false;
        }
        List<Instruction> instructions = new Listing(method.code().orElseThrow()).instructions;
        for (int at = 0; at < instructions.size(); at++) {
            Lambda made = Lambda.of(instructions.get(at));
            if (made != null
                    ? waits(made.target(), false, seen)
                    : instructions.get(at) instanceof InvokeInstruction call
                            && waits(
                                    Symbol.of(call.method()),
                                    last && tails(method).containsKey(at),
                                    seen)) {
                return true;
            }
        }
        return false;
    }

    private boolean isOwn(MethodModel method) {
        return Symbol.of(method).owner().equals(owner.thisClass().asInternalName());
    }

    private static boolean arrivesUnchanged(ClassDesc returned, ClassDesc expected) {
        return !returned.isPrimitive()
                || expected.equals(Emit.boxed(returned))
                || expected.equals(CD_Object)
                || expected.equals(Emit.desc(Number.class));
    }

    /** The method, if it is a function, or one of this class that cannot be overridden and can end with a function. */
    private @Nullable MethodModel deferrable(Symbol called) {
        MethodModel method = classes.isBundled(called.owner()) ? classes.resolve(called) : null;
        if (method == null || method.code().isEmpty() || returnType(method).equals(CD_void)) {
            return null;
        }
        if (Classes.isKnot(method)) {
            return Classes.isOverridable(method) || method.flags().has(AccessFlag.BRIDGE) ? null : method;
        }
        boolean copyable = isOwn(method)
                && (isStatic(method) || method.flags().has(AccessFlag.PRIVATE))
                && !method.flags().has(AccessFlag.SYNCHRONIZED);
        return copyable && !tails(method).isEmpty() ? method : null;
    }

    /** The deferrable calls in tail position, by position. */
    Map<Integer, MethodModel> tails(MethodModel method) {
        Map<Integer, MethodModel> found = tails.get(Symbol.of(method));
        if (found == null) {
            found = new HashMap<>();
            tails.put(Symbol.of(method), Map.of()); // A helper that comes round to itself makes an ordinary call.
            Listing code = new Listing(method.code().orElseThrow());
            for (int at = 0; at < code.instructions.size(); at++) {
                if (code.instructions.get(at) instanceof InvokeInstruction call
                        && isTail(code, at, call, returnType(method))) {
                    MethodModel callee = deferrable(Symbol.of(call.method()));
                    if (callee != null) {
                        found.put(at, callee);
                    }
                }
            }
            tails.put(Symbol.of(method), found);
        }
        return found;
    }

    private boolean isTail(Listing code, int position, InvokeInstruction call, ClassDesc returned) {
        ClassDesc result = call.typeSymbol().returnType();
        ClassDesc type = result;
        int at = position;
        while (!code.isGuarded(at) && !result.equals(CD_void)) {
            at = code.after(at);
            Instruction next = code.instructions.get(at);
            if (next instanceof ReturnInstruction) {
                // A short widens to an int with no instruction, so the types must be compared.
                return type.isPrimitive() ? type.equals(returned) : !returned.isPrimitive();
            } else if (next instanceof StoreInstruction store
                    && code.instructions.get(code.after(at)) instanceof LoadInstruction load
                    && load.slot() == store.slot()) {
                at = code.after(at);
            } else if (type.isPrimitive()
                    && next instanceof InvokeInstruction box
                    && box.name().equalsString("valueOf")
                    && box.owner().asSymbol().equals(Emit.boxed(type))
                    && box.typeSymbol().equals(MethodTypeDesc.of(Emit.boxed(type), type))) {
                type = Emit.boxed(type);
            } else if (!(next instanceof TypeCheckInstruction cast
                    && cast.opcode() == Opcode.CHECKCAST
                    && isA(type, cast.type().asSymbol()))) {
                return false;
            }
        }
        return false;
    }

    /** Nothing would apply a cast to a deferred result, so only one that cannot fail may follow the call. */
    private boolean isA(ClassDesc type, ClassDesc wanted) {
        return type.equals(wanted)
                || (type.isClassOrInterface()
                        && wanted.isClassOrInterface()
                        && classes.ancestors(Symbol.typeOf(type)).contains(Symbol.typeOf(wanted)));
    }

    /**
     * Adds the variants that have been asked for.
     *
     * @param hooks the weaving that any code of the class gets, which may ask for more variants
     */
    void writeTo(ClassBuilder out, Function<MethodModel, Interceptor> hooks) {
        int bridges = 0;
        while (!unwritten.isEmpty() || bridges < referenced.size()) {
            if (unwritten.isEmpty()) {
                writeBridge(out, bridges++);
            } else {
                MethodModel method = unwritten.remove();
                CodeTransform transform = hooks.apply(method).with(variantEdits(method));
                out.withMethod(
                        method.methodName().stringValue(),
                        variantType(method),
                        HIDDEN | (isStatic(method) ? ACC_STATIC : 0),
                        variant -> variant.transformCode(method.code().orElseThrow(), transform));
            }
        }
    }

    private Map<Integer, Interceptor.Edit> variantEdits(MethodModel method) {
        Map<Integer, Interceptor.Edit> edits = new HashMap<>();
        List<Instruction> instructions = new Listing(method.code().orElseThrow()).instructions;
        for (int at = 0; at < instructions.size(); at++) {
            if (instructions.get(at) instanceof ReturnInstruction) {
                edits.put(at, code -> {
                    Emit.box(code, returnType(method));
                    code.areturn();
                });
            }
        }
        tails(method)
                .forEach((at, callee) -> edits.put(at, code -> {
                    SameMessages.throwIfNull(code, (InvokeInstruction) instructions.get(at));
                    defer(code, callee);
                }));
        return edits;
    }

    private void writeBridge(ClassBuilder out, int number) {
        MethodModel target = referenced.get(number);
        MethodTypeDesc type = target.methodTypeSymbol();
        out.withMethodBody(bridgeName(number), type.changeReturnType(CD_Object), HIDDEN | ACC_STATIC, code -> {
            for (int i = 0; i < type.parameterCount(); i++) {
                code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
            }
            defer(code, target);
        });
    }

    /** Stands for a call whose arguments are on the stack, and returns. The code that it cuts off is blanked. */
    private void defer(CodeBuilder code, MethodModel callee) {
        if (Classes.isKnot(callee)) {
            MethodTypeDesc type = Emit.passedTo(callee);
            List<TypeKind> kinds =
                    type.parameterList().stream().map(TypeKind::from).toList();
            List<Integer> slots = kinds.stream().map(code::allocateLocal).toList();
            for (int i = kinds.size() - 1; i >= 0; i--) {
                code.storeLocal(kinds.get(i), slots.get(i));
            }
            code.new_(Emit.TAIL_CALL).dup();
            Emit.routine(code, Symbol.of(callee));
            Emit.arguments(code, type, slots.isEmpty() ? 0 : slots.getFirst());
            code.invokespecial(Emit.TAIL_CALL, INIT_NAME, MethodTypeDesc.of(CD_void, Emit.ROUTINE, Emit.ARGUMENTS));
        } else {
            want(callee);
            if (!isLambdaBody(callee)) {
                code.aconst_null();
            }
            code.invoke(
                    isStatic(callee) ? Opcode.INVOKESTATIC : Opcode.INVOKESPECIAL,
                    owner.thisClass().asSymbol(),
                    callee.methodName().stringValue(),
                    variantType(callee),
                    isInterface());
        }
        code.areturn();
    }

    private void want(MethodModel method) {
        if (wanted.add(Symbol.of(method))) {
            unwritten.add(method);
        }
    }

    /**
     * A variant keeps the name of its original, for stack traces. A lambda's parameters are fixed, so its variant
     * differs in return type; the verifier lets any object pass for a {@code Serializable}.
     */
    private static MethodTypeDesc variantType(MethodModel method) {
        MethodTypeDesc type = method.methodTypeSymbol();
        return isLambdaBody(method)
                ? type.changeReturnType(type.returnType().equals(CD_Object) ? Emit.desc(Serializable.class) : CD_Object)
                : Emit.marked(type, Emit.TAIL_CALL).changeReturnType(CD_Object);
    }

    private static boolean isLambdaBody(MethodModel method) {
        return method.flags().has(AccessFlag.SYNTHETIC) && !Classes.isKnot(method);
    }

    private static String bridgeName(int number) {
        return "lambda$deferring$" + number + "$";
    }

    private static boolean isStatic(MethodModel method) {
        return method.flags().has(AccessFlag.STATIC);
    }

    private static ClassDesc returnType(MethodModel method) {
        return method.methodTypeSymbol().returnType();
    }

    private boolean isInterface() {
        return owner.flags().has(AccessFlag.INTERFACE);
    }
}

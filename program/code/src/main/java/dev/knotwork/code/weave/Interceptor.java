package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.branch.Style;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.ContainSites;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.fields.FieldUse;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites one method's code so that its branches, locks, initialization, thread-locals, caches, mishaps and exits go
 * through {@link Hooks}.
 */
final class Interceptor implements CodeTransform {
    /** What to write in place of one instruction. */
    interface Edit {
        void write(CodeBuilder code);
    }

    private static final String LOCK = "java/util/concurrent/locks/Lock";
    private static final String MAP = "java/util/Map";
    private static final String APPLY = "apply(Ljava/lang/Object;)Ljava/lang/Object;";
    private static final String THROWABLE = "java/lang/Throwable";

    /** The types that declare each instance method that {@link Hooks} stands in for, by the method's name. */
    private static final Map<String, String> RECEIVERS = Map.ofEntries(
            Map.entry("lock", LOCK),
            Map.entry("lockInterruptibly", LOCK),
            Map.entry("tryLock", LOCK),
            Map.entry("unlock", LOCK),
            Map.entry("compute", MAP),
            Map.entry("computeIfAbsent", MAP),
            Map.entry("computeIfPresent", MAP),
            Map.entry("merge", MAP),
            Map.entry("exit", "java/lang/Runtime"),
            Map.entry("halt", "java/lang/Runtime"));

    private static final String THREAD_LOCAL = "java/lang/ThreadLocal";
    private static final Set<String> THREAD_LOCAL_USES = Set.of("get", "set", "remove");

    /** The same, in the authors' classes alone. */
    private static final Map<String, String> CONTEXTS = Map.of(
            "run", "java/lang/ScopedValue$Carrier",
            "call", "java/lang/ScopedValue$Carrier");

    /** The same, in all classes but those that try a lock only to share out their chores. */
    private static final Map<String, String> TRIES = Map.of(
            "tryAcquire", "java/util/concurrent/Semaphore",
            "availablePermits", "java/util/concurrent/Semaphore",
            "isLocked", "java/util/concurrent/locks/ReentrantLock",
            "isWriteLocked", "java/util/concurrent/locks/ReentrantReadWriteLock",
            "tryWriteLock", "java/util/concurrent/locks/StampedLock",
            "tryReadLock", "java/util/concurrent/locks/StampedLock");

    private static final ClassDesc STYLE = Emit.desc(Style.class);

    private static final Set<String> HOOK_SELECTORS = Arrays.stream(Hooks.class.getMethods())
            .map((Method hook) -> Symbol.of(hook).selector())
            .collect(Collectors.toUnmodifiableSet());

    private final Classes classes;
    private final boolean authored;
    private final boolean doesChores;
    private final Map<Integer, Edit> edits = new HashMap<>();
    private final Map<Integer, Edit> variant = new HashMap<>();

    /** The hook that counts the whole method, if it is an initializer or synchronized. */
    private final @Nullable String bracket;

    private final Map<Integer, Style> branches = new HashMap<>();

    /** The method's own, which follow those that edits add inside them. */
    private final List<ExceptionCatch> handlers = new ArrayList<>();

    private @Nullable Label start;
    private int position;

    /** @param onDemand see {@link FieldUse#filledOnDemandIn} */
    Interceptor(Classes classes, Deferring deferring, Set<MemberRefEntry> onDemand, MethodModel method) {
        this.classes = classes;
        authored = classes.authored().contains(Symbol.of(method).owner());
        doesChores =
                !authored && TrustedTypes.doesChores(Symbol.of(method).owner().replace('/', '.'));
        if (method.methodName().equalsString(CLASS_INIT_NAME)) {
            bracket = "initializing";
        } else {
            bracket = method.flags().has(AccessFlag.SYNCHRONIZED) ? "locking" : null;
        }
        Listing code = new Listing(method.code().orElseThrow());
        Symbol self = Symbol.of(method);
        boolean checksHashes = HashChecks.belongIn(self, classes);
        for (int at = 0; at < code.instructions.size(); at++) {
            Instruction instruction = code.instructions.get(at);
            Lambda lambda = Lambda.of(instruction);
            Edit hashing = checksHashes ? HashChecks.at(code.instructions, at, classes) : null;
            Edit comparing = IdentityChecks.before(code.instructions, at, self, classes);
            if (hashing != null) {
                edits.put(at, hashing);
            } else if (lambda != null) {
                if (!planBranch(code, at, lambda, deferring)) {
                    planLambda(at, lambda);
                }
            } else if (instruction instanceof InvokeInstruction call && call.opcode() != Opcode.INVOKESPECIAL) {
                planCall(at, call);
                planReflectiveRead(code, at, call);
                if (authored
                        && call.name().equalsString("iterator")
                        && !call.typeSymbol().returnType().isPrimitive()
                        && Waiting.isIn(method, classes)) {
                    edits.put(
                            at,
                            out -> out.with(call)
                                    .dup()
                                    .invokestatic(Emit.HOOKS, "keepInHeap", MethodTypeDesc.of(CD_void, CD_Object)));
                }
            } else if (instruction instanceof FieldInstruction read && readsException(read)) {
                edits.put(
                        at,
                        out -> out.dup()
                                .loadConstant(read.name().stringValue())
                                .invokestatic(
                                        Emit.HOOKS, "reading", MethodTypeDesc.of(CD_void, CD_Throwable, CD_String))
                                .with(read));
            } else if (instruction instanceof FieldInstruction store) {
                planStore(at, method, store, onDemand);
            } else if (comparing != null) {
                insertBefore(code, at, comparing);
            } else if (instruction.opcode() == Opcode.MONITORENTER) {
                edits.put(
                        at,
                        out -> synchronizing(out)
                                .dup()
                                .invokestatic(Emit.HOOKS, "entering", MethodTypeDesc.of(CD_void, CD_Object))
                                .monitorenter());
            }
        }
        planMonitorExits(code);
        planCacheUses(code);
        code.handlers.stream()
                .filter(handler -> handler.catchType().isPresent())
                .map(handler -> code.position(handler.handler()))
                .distinct()
                .forEach(at -> insertBefore(
                        code,
                        at,
                        out -> out.dup().invokestatic(Emit.HOOKS, "caught", MethodTypeDesc.of(CD_void, CD_Throwable))));
    }

    private void planStore(int at, MethodModel method, FieldInstruction store, Set<MemberRefEntry> onDemand) {
        boolean isOnDemand = store.opcode() == Opcode.PUTFIELD
                && onDemand.contains(store.field())
                && !method.flags().has(AccessFlag.STATIC)
                && !method.methodName().equalsString(INIT_NAME);
        if (isOnDemand || FieldUse.mayFillLazily(method, store)) {
            String hook = method.methodTypeSymbol().parameterCount() == 0 ? "filled" : "assigned";
            edits.put(
                    at,
                    out -> out.with(store)
                            .aload(0)
                            .invokestatic(Emit.HOOKS, hook, MethodTypeDesc.of(CD_void, CD_Object)));
        }
    }

    private CodeBuilder synchronizing(CodeBuilder code) {
        return authored ? code.invokestatic(Emit.HOOKS, "synchronizing", MethodTypeDesc.of(CD_void)) : code;
    }

    private void planCall(int at, InvokeInstruction call) {
        Symbol called = Symbol.of(call.method());
        MethodTypeDesc hook = hookFor(called, call.opcode() == Opcode.INVOKESTATIC);
        Style style = branches.get(at);
        if (hook != null && style != null) {
            edits.put(
                    at,
                    out -> out.getstatic(STYLE, style.name(), STYLE)
                            .invokestatic(Emit.HOOKS, called.name(), Emit.marked(hook, STYLE)));
        } else if (hook != null && MAP.equals(RECEIVERS.get(called.name()))) {
            edits.put(at, out -> SameMessages.callAsLock(out, call));
        } else if (hook != null && called.name().equals("get")) {
            MethodTypeDesc using = MethodTypeDesc.of(CD_void, hook.parameterType(0), CD_boolean);
            edits.put(
                    at,
                    out -> out.dup()
                            .loadConstant(authored ? 1 : 0)
                            .invokestatic(Emit.HOOKS, "using", using)
                            .with(call));
        } else if (hook != null && CONTEXTS.containsKey(called.name())) {
            ClassDesc carrier = hook.parameterType(0);
            edits.put(at, out -> {
                SameMessages.throwIfNull(out, call);
                out.swap()
                        .invokestatic(Emit.HOOKS, "scoped", MethodTypeDesc.of(carrier, carrier))
                        .swap()
                        .with(call);
            });
        } else if (hook != null && isTimedTry(called)) {
            edits.put(at, out -> SameMessages.hookIfContested(out, call, hook));
        } else if (hook != null) {
            edits.put(at, out -> {
                SameMessages.throwIfNull(out, call);
                out.invokestatic(Emit.HOOKS, hookName(called), hook);
            });
        }
    }

    /** Any but a contested one must stay the program's own call, since that is how a wait that runs out is noticed. */
    private static boolean isTimedTry(Symbol called) {
        return TRIES.containsKey(called.name()) && called.type().parameterCount() > 1;
    }

    private void planReflectiveRead(Listing code, int at, InvokeInstruction call) {
        ClassDesc field = Emit.desc(Field.class);
        if (call.owner().asSymbol().equals(field) && call.name().equalsString("get")) {
            MethodTypeDesc type = MethodTypeDesc.of(CD_void, field, CD_Object);
            insertBefore(code, at, out -> out.dup2().invokestatic(Emit.HOOKS, "readingByReflection", type));
        }
    }

    private String hookName(Symbol called) {
        return (!authored && THREAD_LOCAL_USES.contains(called.name()))
                        || (doesChores && called.name().equals("tryLock"))
                ? called.name() + "InLibrary"
                : called.name();
    }

    private void planCacheUses(Listing code) {
        for (int at = 0; at < code.instructions.size(); at++) {
            if (code.instructions.get(at) instanceof FieldInstruction use && classes.isCache(Symbol.of(use.field()))) {
                insertBefore(code, at, out -> out.invokestatic(Emit.HOOKS, "usingCache", MethodTypeDesc.of(CD_void)));
            }
        }
    }

    private boolean readsException(FieldInstruction access) {
        return access.opcode() == Opcode.GETFIELD
                && !access.typeSymbol().isPrimitive()
                && classes.isBundled(access.owner().asInternalName())
                && classes.ancestors(access.owner().asInternalName()).contains(THROWABLE);
    }

    private void insertBefore(Listing code, int at, Edit first) {
        Edit rest = edits.getOrDefault(at, out -> write(out, code.instructions.get(at)));
        edits.put(at, out -> {
            first.write(out);
            rest.write(out);
        });
    }

    /** Returns whether the lambda is that of a branch, or has a variant for {@code contain}. */
    private boolean planBranch(Listing code, int at, Lambda lambda, Deferring deferring) {
        DynamicCallSiteDesc contained =
                ContainSites.onlyCallOf(code, at, classes) == null ? null : deferring.variantOf(lambda);
        if (contained != null) {
            edits.put(at, out -> out.invokedynamic(contained));
            return true;
        }
        int next = code.after(at);
        if (!(code.instructions.get(next) instanceof InvokeInstruction call)
                || !isBranch(Symbol.of(call.method()))
                || ContainSites.isContain(Symbol.of(call.method()))) {
            return false;
        }
        String entry = call.name().equalsString("map") ? APPLY : ContainSites.GET;
        DynamicCallSiteDesc variant = lambda.implementsMethod(entry) ? deferring.variantOf(lambda) : null;
        if (variant != null) {
            edits.put(at, out -> out.invokedynamic(variant));
        }
        Style style = variant == null ? Style.PLAIN : deferring.waits(lambda) ? Style.LAST_CALL : Style.ONLY_CALL;
        branches.merge(next, style, Style::or);
        return true;
    }

    private void planLambda(int at, Lambda lambda) {
        boolean replaceable =
                lambda.isPlain() && lambda.kind() != MethodHandleInfo.REF_invokeSpecial && !isTimedTry(lambda.target());
        MethodTypeDesc hook = replaceable ? hookFor(lambda.target(), lambda.isStatic()) : null;
        if (hook != null) {
            MethodTypeDesc factory = lambda.site().typeSymbol();
            DynamicCallSiteDesc hooked = lambda.retargeted(
                    factory.parameterCount() == 0 ? factory : factory.changeParameterType(0, hook.parameterType(0)),
                    MethodHandleDesc.ofMethod(
                            DirectMethodHandleDesc.Kind.STATIC, Emit.HOOKS, hookName(lambda.target()), hook),
                    lambda.instantiated());
            edits.put(at, out -> out.invokedynamic(hooked));
        }
    }

    /**
     * The JIT compilers refuse a method in which a call comes between a {@code monitorexit} and the end of the handler
     * that guards it, so the count goes with the next instruction, unless other paths lead there too.
     */
    private void planMonitorExits(Listing code) {
        Set<Integer> joins = null;
        for (int at = 0; at < code.instructions.size(); at++) {
            if (code.instructions.get(at).opcode() == Opcode.MONITOREXIT) {
                joins = joins == null ? joins(code) : joins;
                insertBefore(code, joins.contains(at + 1) ? at : at + 1, out -> Emit.count(out, "locking", -1));
            }
        }
    }

    private static Set<Integer> joins(Listing code) {
        Set<Integer> joins = new HashSet<>();
        code.instructions.forEach(jump -> Listing.targets(jump).forEach(label -> joins.add(code.position(label))));
        code.handlers.forEach(handler -> joins.add(code.position(handler.handler())));
        return joins;
    }

    static boolean isBranch(Symbol called) {
        return called.owner().equals(Header.KNOTWORK) && HOOK_SELECTORS.contains(called.selector());
    }

    /** The type of the hook of the same name that stands in for a method, or null if there is none. */
    private @Nullable MethodTypeDesc hookFor(Symbol called, boolean isStatic) {
        if (isStatic) {
            boolean exits =
                    called.owner().equals("java/lang/System") && called.name().equals("exit");
            return exits || isBranch(called) ? called.type() : null;
        }
        String receiver = RECEIVERS.getOrDefault(called.name(), authored ? CONTEXTS.get(called.name()) : null);
        if (THREAD_LOCAL_USES.contains(called.name())) {
            receiver = THREAD_LOCAL;
        } else if (receiver == null && !doesChores) {
            receiver = TRIES.get(called.name());
        }
        if (receiver == null) {
            return null;
        }
        MethodTypeDesc hook = called.type().insertParameterTypes(0, ClassDesc.ofInternalName(receiver));
        return HOOK_SELECTORS.contains(called.name() + hook.descriptorString())
                        && classes.ancestors(called.owner()).contains(receiver)
                ? hook
                : null;
    }

    boolean changesAnything() {
        return bracket != null || !edits.isEmpty();
    }

    /** Adds the edits that make a deferring variant. */
    Interceptor with(Map<Integer, Edit> more) {
        variant.putAll(more);
        return this;
    }

    @Override
    public void atStart(CodeBuilder code) {
        position = 0; // The class-file API starts again if a jump turns out too long for its instruction.
        handlers.clear();
        if (bracket != null) {
            Emit.count(bracket.equals("locking") ? synchronizing(code) : code, bracket, 1);
            start = code.newBoundLabel();
        }
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
        if (element instanceof Instruction instruction) {
            edits.getOrDefault(position, out -> write(out, instruction)).write(code);
            position++;
        } else if (element instanceof ExceptionCatch handler) {
            handlers.add(handler);
        } else {
            code.with(element);
        }
    }

    private void write(CodeBuilder code, Instruction instruction) {
        if (bracket != null && instruction instanceof ReturnInstruction) {
            Emit.count(code, bracket, -1);
        }
        variant.getOrDefault(position, out -> out.with(instruction)).write(code);
    }

    @Override
    public void atEnd(CodeBuilder code) {
        handlers.forEach(code::with);
        if (bracket != null && start != null) {
            Label end = code.newBoundLabel();
            code.exceptionCatchAll(start, end, end);
            Emit.count(code, bracket, -1);
            code.athrow();
        }
    }
}

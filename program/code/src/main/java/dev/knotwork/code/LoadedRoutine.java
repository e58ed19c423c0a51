package dev.knotwork.code;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.weave.Emit;
import dev.knotwork.code.weave.Weaver;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/** A routine of a {@link Program}. Making one loads nothing, so it is safe while the JVM links a call site. */
final class LoadedRoutine implements Routine {
    private final Program program;
    private final Symbol method;
    private final boolean knot;
    private final boolean isStatic;
    private final String name;
    private final String label;

    // Made on first use. Threads that race make equal values, except for the attachment, which is made under a lock.
    private volatile @Nullable Key identity;
    private volatile @Nullable Boolean acceptsFirstAnswer;
    private volatile @Nullable Boolean mayReadOutside;
    private volatile @Nullable Signature signature;
    private volatile Hooks.@Nullable Body body;
    private volatile @Nullable Object attachment;

    /** It is set before the body first runs. A plain field lets the JIT take the check of it out of a loop. */
    private CodeCheck.@Nullable Covered covered;

    LoadedRoutine(Program program, Symbol method, boolean knot, boolean isStatic) {
        this.program = program;
        this.method = method;
        this.knot = knot;
        this.isStatic = isStatic;
        this.name = method.toString();
        this.label = method.label();
    }

    @Override
    public Key bundle() {
        return program.bundle();
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public String label() {
        return label;
    }

    @Override
    public boolean isKnot() {
        return knot;
    }

    @Override
    public Key identity() {
        Key known = identity;
        if (known == null) {
            identity = known = program.identities().of(method);
        }
        return known;
    }

    @Override
    public void checkStatics() {
        program.checkStatics(method);
    }

    @Override
    public String nameWithFingerprint() {
        return program.withFingerprint(name);
    }

    @Override
    public boolean acceptsFirstAnswer() {
        Boolean known = acceptsFirstAnswer;
        if (known == null) {
            acceptsFirstAnswer = known = program.acceptsFirstAnswer(method);
        }
        return known;
    }

    @Override
    public boolean mayReadOutside() {
        Boolean known = mayReadOutside;
        if (known == null) {
            mayReadOutside =
                    known = program.readsOutside() && program.identities().reachesFirstAnswer(method);
        }
        return known;
    }

    @Override
    public Signature signature() {
        Signature known = signature;
        if (known == null) {
            signature = known = program.programLoader().asContext(() -> Signature.of(program.values(), reflect()));
        }
        return known;
    }

    @Override
    public @Nullable Object runBody(@Nullable Object[] arguments) throws Throwable {
        Hooks.Body known = body;
        if (known == null) {
            CodeCheck.Covered methods = knot ? program.identities().coveredBy(method) : CodeCheck.Covered.EVERYTHING;
            program.programLoader().codeCheck.beginning(methods);
            covered = methods;
            body = known = generateBody();
        }
        return known.run(arguments);
    }

    /** The methods that it may run, or null if it has not begun or is another program's. */
    CodeCheck.@Nullable Covered coveredIn(CodeCheck check) {
        return program.programLoader().codeCheck == check ? covered : null;
    }

    @Override
    public Object attachment() {
        Object known = attachment;
        return known != null ? known : attach();
    }

    private synchronized Object attach() {
        Object known = attachment;
        if (known == null) {
            attachment = known = program.programLoader().dispatcher().attach(this);
        }
        return known;
    }

    private Method reflect() {
        try {
            Class<?> owner = owner();
            MethodHandles.Lookup lookup = program.programLoader().lookupIn(owner);
            MethodType type = MethodType.fromMethodDescriptorString(method.descriptor(), program.loader());
            MethodHandle handle = isStatic
                    ? lookup.findStatic(owner, method.name(), type)
                    : lookup.findVirtual(owner, method.name(), type);
            return MethodHandles.reflectAs(Method.class, handle);
        } catch (ReflectiveOperationException | LinkageError | TypeNotPresentException e) {
            throw unloadable(e);
        }
    }

    /** A hidden class in the method's nest calls it directly, and shows in no stack trace. */
    private Hooks.Body generateBody() {
        try {
            Class<?> owner = owner();
            byte[] bytes = ClassFile.of().build(ClassDesc.ofInternalName(method.owner() + "$Body"), out -> {
                out.withInterfaceSymbols(Emit.desc(Hooks.Body.class));
                out.withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ACC_PUBLIC,
                        code -> code.aload(0)
                                .invokespecial(CD_Object, INIT_NAME, MTD_void)
                                .return_());
                out.withMethodBody(
                        "run", MethodTypeDesc.of(CD_Object, Emit.ARGUMENTS), ACC_PUBLIC, code -> call(code, owner));
            });
            return (Hooks.Body) program.programLoader()
                    .lookupIn(owner)
                    .defineHiddenClass(bytes, true, MethodHandles.Lookup.ClassOption.NESTMATE)
                    .lookupClass()
                    .getConstructor()
                    .newInstance();
        } catch (ReflectiveOperationException | LinkageError e) {
            throw unloadable(e);
        }
    }

    private void call(CodeBuilder code, Class<?> owner) {
        MethodTypeDesc type = method.type();
        MethodTypeDesc passed = isStatic ? type : type.insertParameterTypes(0, Emit.desc(owner));
        for (int i = 0; i < passed.parameterCount(); i++) {
            code.aload(1).loadConstant(i).aaload();
            Emit.unbox(code, passed.parameterType(i));
        }
        if (knot) {
            code.aconst_null();
        }
        Opcode virtual = owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL;
        code.invoke(
                isStatic ? Opcode.INVOKESTATIC : virtual,
                Emit.desc(owner),
                method.name(),
                knot ? Weaver.bodyType(type) : type,
                owner.isInterface());
        Emit.box(code, type.returnType());
        code.areturn();
    }

    private Class<?> owner() throws ClassNotFoundException {
        return Class.forName(method.owner().replace('/', '.'), false, program.loader());
    }

    private KnotworkException unloadable(Throwable cause) {
        return new KnotworkException(
                "Cannot load " + label + ": " + cause + ". Check that its libraries are on the class path.", cause);
    }

    @Override
    public String toString() {
        return label;
    }
}

package dev.knotwork.code.weave;

import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNCHRONIZED;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.ClassInitializers;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.fields.FieldUse;
import java.lang.classfile.AccessFlags;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Rewrites a program's classes as they load. A {@code @Knot} method becomes a stub that calls the dispatcher, so every
 * way of calling it is caught, and its code moves to a synthetic overload of the same name.
 */
public final class Weaver {
    private static final ClassDesc DISPATCHER = Emit.desc(Dispatcher.class);
    private static final int MOST_AT_ONCE = 1024;

    private final Classes classes;
    private final ClassFile classFile;
    private final HiddenEffects hiddenEffects;

    public Weaver(Classes classes) {
        this.classes = classes;
        this.hiddenEffects = new HiddenEffects(classes);
        this.classFile = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(this::hierarchy));
    }

    private ClassHierarchyInfo hierarchy(ClassDesc type) {
        String descriptor = type.descriptorString();
        Header header = classes.header(descriptor.substring(1, descriptor.length() - 1));
        if (header.is(ClassFile.ACC_INTERFACE)) {
            return ClassHierarchyInfo.ofInterface();
        }
        return ClassHierarchyInfo.ofClass(
                header.supertypes().isEmpty() ? null : ClassDesc.ofInternalName(header.superclass()));
    }

    /** The type of the overload that holds a function's own code. */
    public static MethodTypeDesc bodyType(MethodTypeDesc function) {
        return Emit.marked(function, Emit.HOOKS);
    }

    /** Reads and writes the program's classes, knowing their supertypes. */
    public ClassFile classFile() {
        return classFile;
    }

    public byte[] weave(byte[] bytes) {
        ClassModel model = classFile.parse(bytes);
        Deferring deferring = new Deferring(classes, model);
        Set<MemberRefEntry> onDemand =
                classes.authored().contains(model.thisClass().asInternalName())
                        ? Set.of()
                        : FieldUse.filledOnDemandIn(model);
        ClassTransform methods = (out, element) -> {
            if (element instanceof MethodModel method && method.code().isPresent()) {
                weave(out, method, new Interceptor(classes, deferring, onDemand, method));
            } else if (element instanceof MethodModel method && Classes.isKnot(method)) {
                throw new KnotworkException("@Knot is on " + Symbol.of(method).label()
                        + ", which has no body. Put it on a method that has one.");
            } else {
                out.with(element);
            }
        };
        ClassTransform variants = ClassTransform.endHandler(
                out -> deferring.writeTo(out, method -> new Interceptor(classes, deferring, onDemand, method)));
        byte[] woven = classFile.transformClass(model, methods.andThen(variants));
        ClassModel stoppable =
                classFile.parse(classFile.transformClass(classFile.parse(woven), StopChecks.everywhere()));
        return classFile.transformClass(stoppable, TurnChecks.in(classes, stoppable));
    }

    /** The last step for a class of the process that runs {@code main}. */
    public byte[] checkStarts(byte[] woven, ClassInitializers initializers) {
        ClassModel model = classFile.parse(woven);
        byte[] checked = classFile.transformClass(model, StartChecks.in(classes, initializers, model));
        return classFile.transformClass(classFile.parse(checked), hiddenEffects.checks());
    }

    private static void weave(ClassBuilder out, MethodModel method, Interceptor interceptor) {
        Symbol member = Symbol.of(method);
        // The compiler copies a method's annotations to the bridges that only call it.
        if (!Classes.isKnot(method) || method.flags().has(AccessFlag.BRIDGE)) {
            if (interceptor.changesAnything()) {
                out.transformMethod(method, MethodTransform.transformingCode(interceptor));
            } else {
                out.with(method);
            }
        } else {
            checkAtOnce(method);
            replaceCode(out, method, code -> stub(code, method));
            out.withMethod(
                    member.name(),
                    bodyType(member.type()),
                    ACC_PRIVATE | ACC_SYNTHETIC | (method.flags().flagsMask() & (ACC_STATIC | ACC_SYNCHRONIZED)),
                    body -> body.transformCode(method.code().orElseThrow(), interceptor));
        }
    }

    private static void checkAtOnce(MethodModel function) {
        int atOnce = Classes.atOnce(function);
        if (atOnce < 0 || atOnce > MOST_AT_ONCE || (atOnce > 0 && !Classes.acceptsFirstAnswer(function))) {
            throw new KnotworkException(
                    Symbol.of(function).label() + " has atOnce = " + atOnce + ". That must be from 1 to " + MOST_AT_ONCE
                            + ", and goes with acceptFirstAnswer = true. Other functions run in parallel without it.");
        }
    }

    /** Keeps the annotations and generic types, but not the monitor: a caller must not hold it while it waits. */
    private static void replaceCode(ClassBuilder out, MethodModel method, Consumer<CodeBuilder> code) {
        out.transformMethod(method, (replaced, element) -> {
            switch (element) {
                case AccessFlags flags -> replaced.withFlags(flags.flagsMask() & ~ACC_SYNCHRONIZED);
                case CodeModel _ -> replaced.withCode(code);
                default -> replaced.with(element);
            }
        });
    }

    private static void stub(CodeBuilder code, MethodModel method) {
        Symbol function = Symbol.of(method);
        MethodTypeDesc type = Emit.passedTo(method);
        code.invokestatic(Emit.HOOKS, "dispatcher", MethodTypeDesc.of(DISPATCHER));
        Emit.routine(code, function);
        Emit.arguments(code, type, 0);
        code.invokeinterface(DISPATCHER, "call", MethodTypeDesc.of(CD_Object, Emit.ROUTINE, Emit.ARGUMENTS));
        Emit.unbox(code, type.returnType());
        code.return_(TypeKind.from(type.returnType()));
    }
}

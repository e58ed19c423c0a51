package dev.knotwork.guard.jdk;

import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Set;
import static java.lang.constant.ConstantDescs.CD_String;

import dev.knotwork.guard.runtime.BaseModule;
import dev.knotwork.guard.runtime.Jit;
import dev.knotwork.guard.runtime.MethodTable;
import dev.knotwork.guard.runtime.Scope;
import java.lang.classfile.Annotation;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.RuntimeInvisibleAnnotationsAttribute;
import java.lang.classfile.attribute.RuntimeVisibleAnnotationsAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.module.ModuleDescriptor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives {@code guard.runtime} what the Java compiler would not let it name: Unsafe, the JIT's hints and fields in Thread. */
final class VmPatch implements JdkPatch {
    private static final ClassDesc THREAD = ClassDesc.of(Thread.class.getName());
    private static final ClassDesc SCOPE = ClassDesc.of(Scope.class.getName());
    private static final ClassDesc TABLE = ClassDesc.of(MethodTable.class.getName());
    private static final ClassDesc UNSAFE = ClassDesc.of("jdk.internal.misc.Unsafe");
    private static final String FIELD = "knotworkScope";
    private static final String TASK_OWNER = "knotworkTaskOwner";
    private static final String METHODS = "knotworkMethods";

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        if (className.equals("java/lang/Thread")) {
            return ClassTransform.endHandler(out -> out.withField(FIELD, SCOPE, ACC_PUBLIC | ACC_SYNTHETIC)
                    .withField(TASK_OWNER, CD_Object, ACC_PUBLIC | ACC_SYNTHETIC)
                    .withField(METHODS, TABLE, ACC_PUBLIC | ACC_SYNTHETIC));
        }
        if (className.equals("jdk/internal/module/Builder")) {
            return addRuntimePackage(ClassDesc.ofInternalName(className));
        }
        if (className.equals(PatchedJdk.RUNTIME + "Vm")) {
            return (out, element) -> {
                if (element instanceof MethodModel method
                        && !method.methodName().equalsString("<init>")) {
                    out.withMethod(
                            method.methodName(),
                            method.methodType(),
                            method.flags().flagsMask(),
                            to -> to.with(RuntimeVisibleAnnotationsAttribute.of(hint("ForceInline")))
                                    .withCode(code ->
                                            body(code, method.methodName().stringValue(), method.methodTypeSymbol())));
                } else {
                    out.with(element);
                }
            };
        }
        if (className.startsWith(PatchedJdk.RUNTIME)) {
            return ClassTransform.transformingMethods((out, element) -> out.with(
                            element instanceof RuntimeInvisibleAnnotationsAttribute own ? hints(own) : element))
                    .andThen(ClassTransform.transformingFields((out, element) -> out.with(
                            element instanceof RuntimeInvisibleAnnotationsAttribute own ? hints(own) : element)));
        }
        return null;
    }

    private static ClassTransform addRuntimePackage(ClassDesc builder) {
        ClassDesc hooks = ClassDesc.of(BaseModule.class.getName());
        ClassDesc export = ClassDesc.of(ModuleDescriptor.Exports.class.getName());
        return MethodHooks.atStart(
                        "packages(",
                        code -> code.aload(0)
                                .getfield(builder, "name", CD_String)
                                .aload(1)
                                .invokestatic(hooks, "packages", MethodTypeDesc.of(CD_Set, CD_String, CD_Set))
                                .astore(1))
                .andThen(MethodHooks.atStart(
                        "exports(",
                        code -> code.aload(0)
                                .getfield(builder, "name", CD_String)
                                .aload(1)
                                .invokestatic(CD_Set, "of", MethodTypeDesc.of(CD_Set), true)
                                .loadConstant(BaseModule.class.getPackageName())
                                .invokestatic(builder, "newExports", MethodTypeDesc.of(export, CD_Set, CD_String))
                                .invokestatic(
                                        hooks,
                                        "exports",
                                        MethodTypeDesc.of(export.arrayType(), CD_String, export.arrayType(), export))
                                .astore(1)));
    }

    private static RuntimeVisibleAnnotationsAttribute hints(RuntimeInvisibleAnnotationsAttribute annotations) {
        String prefix = Jit.class.getSimpleName() + "$";
        List<Annotation> hints = annotations.annotations().stream()
                .map(annotation -> annotation.classSymbol().displayName())
                .filter(name -> name.startsWith(prefix))
                .map(name -> hint(name.substring(prefix.length())))
                .toList();
        return RuntimeVisibleAnnotationsAttribute.of(hints);
    }

    private static Annotation hint(String name) {
        return Annotation.of(ClassDesc.of("jdk.internal.vm.annotation", name));
    }

    private static void body(CodeBuilder code, String name, MethodTypeDesc type) {
        switch (name) {
            case "isPatched" -> code.iconst_1();
            case "scope" -> currentThread(code).getfield(THREAD, FIELD, SCOPE);
            case "taskOwner" -> currentThread(code).getfield(THREAD, TASK_OWNER, CD_Object);
            case "taskOwnerOf" -> code.aload(0).getfield(THREAD, TASK_OWNER, CD_Object);
            case "setTaskOwner" -> code.aload(0).aload(1).putfield(THREAD, TASK_OWNER, CD_Object);
            case "methodTable" -> currentThread(code).getfield(THREAD, METHODS, TABLE);
            case "setMethodTable" -> currentThread(code).aload(0).putfield(THREAD, METHODS, TABLE);
            case "setScope" -> currentThread(code).aload(0).putfield(THREAD, FIELD, SCOPE);
            default -> {
                code.invokestatic(UNSAFE, "getUnsafe", MethodTypeDesc.of(UNSAFE));
                for (int i = 0; i < type.parameterCount(); i++) {
                    code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
                }
                code.invokevirtual(UNSAFE, name, type);
            }
        }
        code.return_(TypeKind.from(type.returnType()));
    }

    private static CodeBuilder currentThread(CodeBuilder code) {
        return code.invokestatic(THREAD, "currentThread", MethodTypeDesc.of(THREAD));
    }
}

package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Inputs;
import java.lang.classfile.ClassTransform;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells a program's loader when reflection reads the declarations of one of its classes, and reports its calls of native methods. */
final class ReflectionPatch implements JdkPatch {
    /** The beginnings of the names of the methods that read fields, annotations and supertypes. */
    private static final List<String> OF_OUTLINE = List.of(
            "getAnnotation(",
            "getAnnotations",
            "getDeclaredAnnotation(",
            "getDeclaredAnnotations",
            "getField(",
            "getFields(",
            "getDeclaredField",
            "getGenericSuperclass(",
            "getGenericInterfaces(",
            "getInterfaces()",
            "getEnumConstants(");

    private static final List<String> OF_WHOLE = List.of(
            "getMethod(",
            "getMethods(",
            "getDeclaredMethod",
            "getConstructor(",
            "getConstructors(",
            "getDeclaredConstructor",
            "getRecordComponents(",
            "getAnnotated",
            "getClasses(",
            "getDeclaredClasses(",
            "getNestMembers(",
            "getPermittedSubclasses(");

    private static final List<String> TO_NEIGHBOURS = List.of(
            "getEnclosingClass(",
            "getEnclosingMethod(",
            "getEnclosingConstructor(",
            "getDeclaringClass(",
            "getNestHost(",
            "getClasses(",
            "getDeclaredClasses(",
            "getNestMembers(",
            "getPermittedSubclasses(");

    /** The look-ups whose handles need no object of the class. */
    private static final List<String> FINDERS = List.of("findStatic", "findConstructor(");

    private static final ClassDesc LOADER = ClassDesc.of(GuardedLoader.class.getName());

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        Stream<ClassTransform> hooks = switch (className) {
            case "java/lang/Class" ->
                Stream.concat(
                        Stream.concat(OF_OUTLINE.stream(), OF_WHOLE.stream()).map(method -> reading(method, 0)),
                        TO_NEIGHBOURS.stream().map(ReflectionPatch::lookingAround));
            case "java/lang/invoke/MethodHandles$Lookup" ->
                Stream.concat(
                        FINDERS.stream().map(method -> reading(method, 1)),
                        Stream.of(calling("getDirectMethodCommon(", 3, ClassDesc.of("java.lang.invoke.MemberName"))));
            case "java/lang/reflect/Method" -> Stream.of(calling("invoke(", 0, ClassDesc.ofInternalName(className)));
            case "sun/reflect/generics/reflectiveObjects/ParameterizedTypeImpl" -> Stream.of(findingOwner(className));
            default -> Stream.empty();
        };
        return hooks.reduce(ClassTransform::andThen).orElse(null);
    }

    /** @param slot where the method has the class */
    private static ClassTransform reading(String method, int slot) {
        return MethodHooks.atStart(
                method,
                code -> code.aload(slot)
                        .loadConstant(OF_OUTLINE.contains(method) ? 1 : 0)
                        .invokestatic(
                                LOADER, "beforeReflecting", MethodTypeDesc.of(CD_void, CD_Class, CD_boolean), true));
    }

    /** @param slot where the method has the member that is about to be called, or to get a handle */
    private static ClassTransform calling(String method, int slot, ClassDesc member) {
        return MethodHooks.atStart(
                method,
                code -> code.loadConstant(Source.NATIVE_CALL.ordinal())
                        .aload(slot)
                        .invokevirtual(member, "getDeclaringClass", MethodTypeDesc.of(CD_Class))
                        .aload(slot)
                        .invokevirtual(member, "getModifiers", MethodTypeDesc.of(CD_int))
                        .invokestatic(
                                ClassDesc.of(Inputs.class.getName()),
                                "reportIfNative",
                                MethodTypeDesc.of(CD_void, CD_int, CD_Class, CD_int)));
    }

    private static ClassTransform findingOwner(String genericType) {
        return MethodHooks.atStart(
                "getOwnerType(",
                code -> code.aload(0)
                        .getfield(ClassDesc.ofInternalName(genericType), "rawType", CD_Class)
                        .invokestatic(LOADER, "beforeFindingOwner", MethodTypeDesc.of(CD_void, CD_Class), true));
    }

    private static ClassTransform lookingAround(String method) {
        return MethodHooks.atReturn(
                method,
                code -> code.dup()
                        .aload(0)
                        .invokestatic(
                                LOADER, "foundNeighbours", MethodTypeDesc.of(CD_void, CD_Object, CD_Class), true));
    }
}

package dev.knotwork.code.ahead;

import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.StartCheck;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Modifier;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** A lambda: its interface, the method that it stands for, and the first arguments of that. */
record Closure(Class<?> face, Site target, @Nullable Object[] captured) {
    /** The closure that a value is or stands for, or null if it is no lambda or its method cannot be found. */
    static @Nullable Closure of(@Nullable Object value, ShadowHeap heap) {
        if (value == null || value instanceof Closure) {
            return (Closure) value;
        }
        Shape shape = Shape.of(value.getClass());
        Site target = shape.isLambda ? targetOf(shape) : null;
        if (target == null) {
            return null;
        }
        Shape.Field[] fields = shape.instanceFields();
        @Nullable Object[] captured = new Object[fields.length];
        for (int i = 0; i < fields.length; i++) {
            captured[i] = heap.read(value, fields[i].offset(), fields[i].kind());
        }
        return new Closure(shape.type, target, captured);
    }

    /** A lambda's class calls its method, and otherwise only constructs itself, boxes and unboxes. */
    static @Nullable Site targetOf(Shape lambda) {
        if (lambda.lambdaTarget == null) {
            List<String[]> methods;
            try {
                methods = JvmInternals.methodsNamedBy(lambda.type).stream()
                        .filter(method -> !(method[0] + method[1]).matches("java/lang/(Object|invoke/.*)<init>"))
                        .filter(method -> !isStartCheck(method[0].replace('/', '.'), method[1]))
                        .toList();
            } catch (ReflectiveOperationException e) {
                throw new IllegalStateException(e);
            }
            if (methods.size() > 1) {
                methods = methods.stream()
                        .filter(method ->
                                !(method[0] + "." + method[1]).matches("java/lang/\\w+\\.(valueOf|\\w+Value)"))
                        .toList();
            }
            lambda.lambdaTarget = methods.size() == 1 ? siteOf(lambda, methods.getFirst()) : null;
        }
        return lambda.lambdaTarget;
    }

    static boolean isStartCheck(String owner, String method) {
        return owner.equals(Hooks.class.getName()) && method.equals(StartCheck.HOOK);
    }

    private static @Nullable Site siteOf(Shape lambda, String[] method) {
        ClassDesc owner = ClassDesc.ofInternalName(method[0]);
        MethodTypeDesc type = MethodTypeDesc.ofDescriptor(method[2]);
        Code code = Shape.of(lambda.resolve(owner)).find(method[1] + method[2]);
        if (code == null) {
            return null;
        }
        int opcode = Modifier.isStatic(code.modifiers) ? Opcodes.INVOKESTATIC : Opcodes.INVOKEVIRTUAL;
        return new Site(lambda, owner, method[1], type, opcode);
    }

    /** The class to test a known value's type against. */
    static Class<?> classOf(Object value) {
        return value instanceof Closure closure ? closure.face : value.getClass();
    }

    /** How many arguments it takes when it is called. */
    int arity() {
        return target.parameters.length - captured.length - (target.isConstructor() ? 1 : 0);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other;
    }

    @Override
    public int hashCode() {
        return System.identityHashCode(this);
    }
}

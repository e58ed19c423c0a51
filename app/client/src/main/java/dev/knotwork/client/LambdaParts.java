package dev.knotwork.client;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import java.io.Serializable;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandleInfo;
import java.lang.invoke.MethodType;
import java.lang.invoke.SerializedLambda;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * A lambda taken apart. The compiler made its body a static method, whose parameters are what it captured and then its
 * own, so a worker that has the class can run it from those values alone.
 */
record LambdaParts(Method body, @Nullable Object[] captured) {
    static LambdaParts read(Serializable lambda) {
        try {
            SerializedLambda form = serializedForm(lambda);
            requireOwnEntry(lambda, form);
            String owner = form.getImplClass().replace('/', '.');
            if (form.getImplMethodKind() != MethodHandleInfo.REF_invokeStatic) {
                throw new KnotworkException(
                        form.getImplMethodName().startsWith("lambda$")
                                ? "A lambda in " + owner + " captures `this`, by using a field or an instance method,"
                                        + " so it cannot be sent to the cluster. Copy what it needs into local"
                                        + " variables, and call only static methods."
                                : owner + "::" + form.getImplMethodName() + " is not a static method, so it cannot be"
                                        + " sent to the cluster. Write a lambda, such as x -> value(x).");
            }
            ClassLoader loader = lambda.getClass().getClassLoader();
            Method body = Class.forName(owner, false, loader)
                    .getDeclaredMethod(
                            form.getImplMethodName(),
                            MethodType.fromMethodDescriptorString(form.getImplMethodSignature(), loader)
                                    .parameterArray());
            if (body.getDeclaringClass().getClassLoader() == null) {
                throw new KnotworkException(owner + "::" + body.getName() + " belongs to the JDK, not to your program."
                        + " Write a lambda that calls it.");
            }
            @Nullable Object[] captured = new Object[form.getCapturedArgCount()];
            for (int i = 0; i < captured.length; i++) {
                captured[i] = form.getCapturedArg(i);
            }
            return new LambdaParts(body, captured);
        } catch (ReflectiveOperationException e) {
            throw new KnotworkException(
                    "Cannot read the lambda " + lambda.getClass().getName() + ": " + e, e);
        }
    }

    /** An interface's own code around the lambda would need the lambda itself. */
    private static void requireOwnEntry(Serializable lambda, SerializedLambda form) {
        String entry = form.getFunctionalInterfaceMethodName();
        int parameters = MethodTypeDesc.ofDescriptor(form.getFunctionalInterfaceMethodSignature())
                .parameterCount();
        if (!(lambda instanceof Cluster.Work && entry.equals("get") && parameters == 0)
                && !(lambda instanceof Cluster.ItemWork && entry.equals("apply") && parameters == 1)) {
            throw new KnotworkException(
                    "A lambda of " + form.getFunctionalInterfaceClass().replace('/', '.')
                            + " cannot be sent to the cluster, since that interface has code of its own around it. Write a plain"
                            + " lambda that does all the work.");
        }
    }

    private static SerializedLambda serializedForm(Serializable lambda) throws ReflectiveOperationException {
        if (!lambda.getClass().isHidden()) {
            throw new KnotworkException(lambda.getClass().getName() + " is a class, and only a lambda or a method"
                    + " reference can be sent to the cluster. Write one, such as () -> value(p, s).");
        }
        Method replace = lambda.getClass().getDeclaredMethod("writeReplace");
        replace.setAccessible(true);
        return (SerializedLambda) replace.invoke(lambda);
    }
}

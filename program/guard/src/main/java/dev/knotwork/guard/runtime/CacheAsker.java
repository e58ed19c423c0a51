package dev.knotwork.guard.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The method that looks a key up in a shared cache. One that goes on to a store computes what it misses, even if it then
 * has nothing to store. Any other only asks what is there.
 */
final class CacheAsker {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** The names and descriptors of a class's methods whose last use of a cache is a store. */
    private static final ClassValue<Set<String>> STORING = new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
            try (InputStream in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
                return in == null
                        ? Set.of()
                        : ClassFile.of().parse(in.readAllBytes()).methods().stream()
                                .filter(CacheAsker::storesLast)
                                .map(method -> method.methodName().stringValue()
                                        + method.methodType().stringValue())
                                .collect(Collectors.toSet());
            } catch (IOException e) {
                return Set.of();
            }
        }
    };

    private CacheAsker() {}

    static boolean alsoStores(Object cache) {
        Layout library = Layout.of(cache.getClass());
        return Scope.asRuntime(() -> STACK.walk(frames -> frames.filter(frame -> {
                            Layout layout = Layout.of(frame.getDeclaringClass());
                            return layout.program != null && !library.isKeptBy(layout);
                        })
                        .findFirst())
                .filter(frame ->
                        STORING.get(frame.getDeclaringClass()).contains(frame.getMethodName() + frame.getDescriptor()))
                .isPresent());
    }

    /** One that looks again after its store relies on finding it, which a pool's thread would not. */
    private static boolean storesLast(MethodModel method) {
        boolean stores = false;
        for (CodeElement element : method.code().map(CodeModel::elementList).orElse(List.of())) {
            if (element instanceof InvokeInstruction call
                    && call.owner().asInternalName().matches(".*(Cache|/ConcurrentMap)")) {
                String name = call.name().stringValue();
                stores = name.startsWith("put") || (stores && !name.startsWith("get"));
            }
        }
        return stores;
    }
}

package dev.knotwork.code.statics;

import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Objects;

/**
 * Reads static fields in a client that has no {@code sun.misc.Unsafe}. It cannot ask whether a class has been
 * initialized, so it reads only those that must have been, or whose initializers do nothing that depends on the moment.
 */
final class PlainAccess {
    static final String REMEDY = "This JVM lacks sun.misc.Unsafe. Add `requires jdk.unsupported` to your module.";

    private static final String HELPER = "$KnotworkLookup";

    private PlainAccess() {}

    static MethodHandle getter(Catalog catalog, ClassLoader loader, Symbol routine, Symbol field) {
        String trouble = "Cannot compare the field " + field.label() + " with a worker's. " + REMEDY;
        if (!field.owner().equals(routine.owner()) && !onlyStoresConstants(catalog, field.owner())) {
            throw new KnotworkException(trouble);
        }
        try {
            Class<?> owner = Class.forName(field.owner().replace('/', '.'), false, loader);
            MethodHandles.Lookup from = owner.getModule().isOpen(owner.getPackageName(), PlainAccess.class.getModule())
                    ? MethodHandles.lookup()
                    : insideModuleOf(Class.forName(routine.owner().replace('/', '.'), false, loader));
            Class<?> type = MethodType.fromMethodDescriptorString("()" + field.descriptor(), loader)
                    .returnType();
            return MethodHandles.privateLookupIn(owner, from).findStaticGetter(owner, field.name(), type);
        } catch (ReflectiveOperationException e) {
            throw new KnotworkException(trouble, e);
        }
    }

    private static boolean onlyStoresConstants(Catalog catalog, String type) {
        return catalog.classes.ancestors(type).stream()
                .filter(catalog.classes::isBundled)
                .map(each -> catalog.classes.declared(each, CLASS_INIT_NAME, "()V"))
                .filter(Objects::nonNull)
                .map(catalog::facts)
                .allMatch(facts -> facts.calls().findAny().isEmpty()
                        && facts.fields.stream().allMatch(named -> named.owner().equals(type)));
    }

    /** A module opens the package of its lambdas, and a class that is defined there has the module's own rights. */
    private static synchronized MethodHandles.Lookup insideModuleOf(Class<?> open) throws ReflectiveOperationException {
        String name = open.getName() + HELPER;
        Class<?> helper = Class.forName(open.getModule(), name);
        if (helper == null) {
            MethodTypeDesc givesLookup = MethodTypeDesc.of(CD_MethodHandles_Lookup);
            byte[] bytes = ClassFile.of()
                    .build(
                            ClassDesc.of(name),
                            type -> type.withMethodBody(
                                    "lookup",
                                    givesLookup,
                                    ClassFile.ACC_STATIC,
                                    code -> code.invokestatic(CD_MethodHandles, "lookup", givesLookup)
                                            .areturn()));
            helper = MethodHandles.privateLookupIn(open, MethodHandles.lookup()).defineClass(bytes);
        }
        var lookup = helper.getDeclaredMethod("lookup");
        lookup.setAccessible(true);
        return (MethodHandles.Lookup) Objects.requireNonNull(lookup.invoke(null));
    }
}

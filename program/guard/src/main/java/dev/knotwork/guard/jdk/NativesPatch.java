package dev.knotwork.guard.jdk;

import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.guard.inputs.PatchCode;
import dev.knotwork.guard.inputs.Source;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the JDK report each call of one of its native methods as an effect, an input or both, by its {@link NativeKind}. */
final class NativesPatch implements JdkPatch {
    private final Map<String, byte[]> classes;

    /** By name and descriptor, those that need a report. */
    private final Map<String, NativeKind> kinds = new HashMap<>();

    /** @param classes the JDK's, by name */
    NativesPatch(Map<String, byte[]> classes) {
        this.classes = classes;
        Map<String, NativeKind> listed = NativeKind.listed();
        List<MethodModel> natives = classes.values().parallelStream()
                .flatMap(bytes -> ClassFile.of().parse(bytes).methods().stream())
                .filter(method -> method.flags().has(AccessFlag.NATIVE))
                .toList();
        for (MethodModel method : natives) {
            String name = method.parent().orElseThrow().thisClass().asInternalName() + "." + method.methodName();
            NativeKind kind = listed.getOrDefault(name, NativeKind.UNKNOWN);
            if (kind.isEffect() || kind.isInput()) {
                kinds.put(name + method.methodType(), kind);
            }
        }
    }

    private @Nullable NativeKind kindOf(PoolEntry entry) {
        return entry instanceof MethodRefEntry method
                ? kinds.get(method.owner().asInternalName() + "." + method.name() + method.type())
                : null;
    }

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        ClassModel model = ClassFile.of().parse(classes.get(className));
        for (PoolEntry entry : model.constantPool()) {
            if (kindOf(entry) != null) {
                return ClassTransform.transformingMethodBodies((code, element) -> {
                    NativeKind kind = element instanceof InvokeInstruction call ? kindOf(call.method()) : null;
                    if (kind != null) {
                        report(code, kind);
                    }
                    code.with(element);
                });
            }
        }
        return null;
    }

    private static void report(CodeBuilder code, NativeKind kind) {
        if (kind.isEffect()) {
            code.invokestatic(EffectsPatch.EFFECTS, "before", MTD_void);
        }
        if (kind == NativeKind.ACTS) {
            PatchCode.report(code, Source.OUTSIDE);
        }
        if (kind.isInput()) {
            PatchCode.report(code, Source.UNLISTED);
        }
    }
}

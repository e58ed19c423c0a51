package dev.knotwork.guard.jdk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class NativesPatchTest {
    @Test
    void eachNativeMethodOfThePatchedModulesIsListed() throws IOException {
        Set<String> natives = new TreeSet<>();
        for (String module : JdkPatch.MODULES) {
            Path root = Path.of(URI.create("jrt:/" + module));
            if (Files.exists(root)) {
                PatchWriter.filesIn(root).forEach((path, bytes) -> {
                    if (path.endsWith(".class")) {
                        ClassModel type = ClassFile.of().parse(bytes);
                        type.methods().stream()
                                .filter(method -> method.flags().has(AccessFlag.NATIVE))
                                .forEach(method ->
                                        natives.add(type.thisClass().asInternalName() + "." + method.methodName()));
                    }
                });
            }
        }

        assertThat(natives)
                .hasSizeGreaterThan(500)
                .isSubsetOf(NativeKind.listed().keySet());
    }

    @Test
    void oneThatIsNotListedCountsAsAnEffectAndAnInput() {
        ClassDesc added = ClassDesc.of("java.lang.Added");
        byte[] bytes = ClassFile.of()
                .build(
                        added,
                        type -> type.withMethod(
                                        "ask0",
                                        ConstantDescs.MTD_void,
                                        ClassFile.ACC_STATIC | ClassFile.ACC_NATIVE,
                                        (MethodBuilder _) -> {})
                                .withMethodBody(
                                        "ask",
                                        ConstantDescs.MTD_void,
                                        ClassFile.ACC_STATIC,
                                        code -> code.invokestatic(added, "ask0", ConstantDescs.MTD_void)
                                                .return_()));
        NativesPatch patch = new NativesPatch(Map.of("java/lang/Added", bytes));

        ClassModel patched = ClassFile.of()
                .parse(ClassFile.of()
                        .transformClass(
                                ClassFile.of().parse(bytes),
                                Objects.requireNonNull(patch.transformOf("java/lang/Added"))));

        assertThat(patched.methods().getLast().code().orElseThrow().elementList())
                .filteredOn(InvokeInstruction.class::isInstance)
                .extracting(call -> ((InvokeInstruction) call).name().stringValue())
                .containsExactly("before", "report", "ask0");
    }
}

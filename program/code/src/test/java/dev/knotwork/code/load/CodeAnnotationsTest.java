package dev.knotwork.code.load;

import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.knotwork.code.classfile.CodeAnnotations;
import java.lang.classfile.Annotation;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Instruction;
import java.lang.classfile.TypeAnnotation;
import java.lang.classfile.attribute.RuntimeVisibleTypeAnnotationsAttribute;
import java.lang.constant.ClassDesc;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class CodeAnnotationsTest {
    @Test
    void aMethodWhoseTypeAnnotationLiesOutsideItCanBeRead() {
        byte[] sound = ClassFile.of()
                .build(
                        ClassDesc.of("Annotated"),
                        type -> type.withMethodBody(
                                "run",
                                MTD_void,
                                ClassFile.ACC_STATIC,
                                code -> code.return_()
                                        .with(RuntimeVisibleTypeAnnotationsAttribute.of(TypeAnnotation.of(
                                                TypeAnnotation.TargetInfo.ofNewExpr(code.startLabel()),
                                                List.of(),
                                                Annotation.of(ClassDesc.of("Tag")))))));
        // One annotation, on a `new` (0x44), moves from position 0 to 255.
        byte[] faulty = HexFormat.of().parseHex(HexFormat.of().formatHex(sound).replace("0001440000", "00014400ff"));

        assertThatIllegalArgumentException().isThrownBy(() -> instructionsIn(faulty));
        assertThat(instructionsIn(CodeAnnotations.hide(faulty))).isEqualTo(1);
    }

    private static long instructionsIn(byte[] file) {
        return ClassFile.of()
                .parse(file)
                .methods()
                .getFirst()
                .code()
                .orElseThrow()
                .elementStream()
                .filter(Instruction.class::isInstance)
                .count();
    }
}

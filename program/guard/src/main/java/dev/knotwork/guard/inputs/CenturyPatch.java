package dev.knotwork.guard.inputs;

import static dev.knotwork.guard.jdk.MethodHooks.atReturn;
import static dev.knotwork.guard.jdk.MethodHooks.inMethod;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.classfile.ClassFile.ACC_TRANSIENT;
import static java.lang.constant.ConstantDescs.CD_boolean;

import dev.knotwork.guard.jdk.JdkPatch;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import org.jspecify.annotations.Nullable;

/**
 * A {@code SimpleDateFormat} puts a year of two digits in the century that began 80 years before it was made. So it gets a field
 * that says whether that start is still the clock's, and then reports each use of it.
 */
public final class CenturyPatch implements JdkPatch {
    private static final ClassDesc FORMAT = ClassDesc.of("java.text.SimpleDateFormat");
    private static final String IS_CLOCKS = "knotworkCentury";
    private static final String START = "defaultCenturyStart";

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        if (!className.equals("java/text/SimpleDateFormat")) {
            return null;
        }
        return atReturn("parseAmbiguousDatesAsAfter(", code -> set(code, 0))
                .andThen(atReturn("initializeDefaultCentury(", code -> set(code, 1)))
                .andThen(reporting("subParse(", START + "Year", Source.CENTURY))
                .andThen(reporting("parse(", START, Source.CENTURY_START))
                .andThen(reporting("get2DigitYearStart(", START, Source.CENTURY_START))
                .andThen(ClassTransform.endHandler(
                        out -> out.withField(IS_CLOCKS, CD_boolean, ACC_TRANSIENT | ACC_SYNTHETIC)));
    }

    private static void set(CodeBuilder code, int value) {
        code.aload(0).loadConstant(value).putfield(FORMAT, IS_CLOCKS, CD_boolean);
    }

    private static ClassTransform reporting(String method, String field, Source source) {
        return inMethod(method, (code, element) -> {
            if (element instanceof FieldInstruction read && read.name().equalsString(field)) {
                code.dup().getfield(FORMAT, IS_CLOCKS, CD_boolean).ifThen(then -> PatchCode.report(then, source));
            }
            code.with(element);
        });
    }
}

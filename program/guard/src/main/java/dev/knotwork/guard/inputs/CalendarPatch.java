package dev.knotwork.guard.inputs;

import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.lang.classfile.ClassFile.ACC_TRANSIENT;
import static java.lang.constant.ConstantDescs.CD_int;

import dev.knotwork.guard.jdk.JdkPatch;
import dev.knotwork.guard.runtime.Inputs;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports {@link Source#TODAY}. Every {@code Calendar} starts at the present moment, and most are at once set to
 * another. So each gets a field that says which of its parts are still the clock's, and reports if it is used with any.
 * The report has the field that is asked for, if that is known, and those parts.
 */
public final class CalendarPatch implements JdkPatch {
    private static final ClassDesc CALENDAR = ClassDesc.of("java.util.Calendar");
    private static final String PARTS = "knotworkToday";
    private static final int ALL = Inputs.WHOLE_DAY | Inputs.TIME_OF_DAY;
    private static final MethodTypeDesc OF_PARTS_AND_FIELD = MethodTypeDesc.of(CD_int, CD_int, CD_int);

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        ClassTransform methods = (out, element) -> {
            CodeTransform edit = element instanceof MethodModel method ? editOf(className, method) : null;
            if (edit == null) {
                out.with(element);
            } else {
                out.transformMethod((MethodModel) element, MethodTransform.transformingCode(edit));
            }
        };
        return switch (className) {
            case "java/util/Calendar" ->
                methods.andThen(
                        ClassTransform.endHandler(out -> out.withField(PARTS, CD_int, ACC_TRANSIENT | ACC_SYNTHETIC)));
            case "java/util/GregorianCalendar" -> methods;
            default -> null;
        };
    }

    private static @Nullable CodeTransform editOf(String owner, MethodModel method) {
        String signature = method.methodName().stringValue() + method.methodType();
        if (owner.equals("java/util/GregorianCalendar")) {
            return switch (signature) {
                case "<init>(Ljava/util/TimeZone;Ljava/util/Locale;)V" ->
                    onReturn(code -> setParts(code.aload(0), ALL));
                case "add(II)V", "roll(II)V" -> keepingParts();
                default -> null;
            };
        }
        return switch (signature) {
            case "createCalendar(Ljava/util/TimeZone;Ljava/util/Locale;)Ljava/util/Calendar;" ->
                onReturn(code -> setParts(code.dup(), ALL));
            case "setTimeInMillis(J)V", "clear()V" -> PatchCode.onEntry(code -> setParts(code.aload(0), 0));
            case "set(II)V", "clear(I)V" ->
                PatchCode.onEntry(code -> code.aload(0)
                        .dup()
                        .getfield(CALENDAR, PARTS, CD_int)
                        .iload(1)
                        .invokestatic(PatchCode.INPUTS, "partsAfterSetting", OF_PARTS_AND_FIELD)
                        .putfield(CALENDAR, PARTS, CD_int));
            case "get(I)I" -> CalendarPatch::reportField;
            case "complete()V" -> PatchCode.onEntry(code -> reportAny(code, Inputs.WHOLE_DAY));
            case "getTimeInMillis()J",
                    "getMillisOf(Ljava/util/Calendar;)J",
                    "toString()Ljava/lang/String;",
                    "writeObject(Ljava/io/ObjectOutputStream;)V" -> PatchCode.onEntry(code -> reportAny(code, ALL));
            default -> null;
        };
    }

    private static void reportAny(CodeBuilder code, int among) {
        code.aload(0).getfield(CALENDAR, PARTS, CD_int).loadConstant(among).iand();
        code.ifThen(then -> PatchCode.report(then, Source.TODAY, () -> {
                    then.aconst_null();
                    PatchCode.box(then.aload(0).getfield(CALENDAR, PARTS, CD_int), CD_int);
                })
                .pop());
    }

    /** For a method that sets the calendar from its own parts. */
    private static CodeTransform keepingParts() {
        return new CodeTransform() {
            private int parts;

            @Override
            public void atStart(CodeBuilder code) {
                parts = code.allocateLocal(TypeKind.INT);
                code.aload(0).getfield(CALENDAR, PARTS, CD_int).istore(parts);
            }

            @Override
            public void accept(CodeBuilder code, CodeElement element) {
                if (element instanceof ReturnInstruction) {
                    code.aload(0).iload(parts).putfield(CALENDAR, PARTS, CD_int);
                }
                code.with(element);
            }
        };
    }

    /** Says which field is asked for, in place of the report that {@code complete} would make. */
    private static void reportField(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call && call.name().equalsString("complete")) {
            int parts = code.allocateLocal(TypeKind.INT);
            code.getfield(CALENDAR, PARTS, CD_int)
                    .dup()
                    .istore(parts)
                    .iload(1)
                    .invokestatic(PatchCode.INPUTS, "partsBehind", OF_PARTS_AND_FIELD)
                    .ifThen(then -> PatchCode.report(then, Source.TODAY, () -> {
                                PatchCode.box(then.iload(1), CD_int);
                                PatchCode.box(then.iload(parts), CD_int);
                            })
                            .pop());
            setParts(code.aload(0), 0);
            code.aload(0).with(element).aload(0).iload(parts).putfield(CALENDAR, PARTS, CD_int);
        } else {
            code.with(element);
        }
    }

    private static void setParts(CodeBuilder withCalendar, int parts) {
        withCalendar.loadConstant(parts).putfield(CALENDAR, PARTS, CD_int);
    }

    private static CodeTransform onReturn(Consumer<CodeBuilder> epilogue) {
        return (code, element) -> {
            if (element instanceof ReturnInstruction) {
                epilogue.accept(code);
            }
            code.with(element);
        };
    }
}

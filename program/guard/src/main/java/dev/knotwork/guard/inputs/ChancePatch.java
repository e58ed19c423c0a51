package dev.knotwork.guard.inputs;

import static dev.knotwork.guard.jdk.MethodHooks.atReturn;
import static dev.knotwork.guard.jdk.MethodHooks.inMethod;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_MethodHandle;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_byte;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.knotwork.guard.jdk.JdkPatch;
import dev.knotwork.guard.runtime.Readings;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Makes the JDK's generators tell {@link Readings} of each draw that has no seed, and of the clocks that no {@link Source} covers. */
public final class ChancePatch implements JdkPatch {
    private static final ClassDesc READINGS = ClassDesc.of(Readings.class.getName());
    private static final ClassDesc MEMBER = ClassDesc.of("java.lang.invoke.MemberName");

    private static final String SYSTEMS = "sun/security/provider/NativePRNG$RandomIO";
    private static final String DRBG = "sun/security/provider/AbstractDrbg";
    private static final String SHA1 = "sun/security/provider/SecureRandom";

    @Override
    public Set<String> internalClasses() {
        return Set.of(SYSTEMS, DRBG, SHA1, "jdk/internal/random/L32X64MixRandom");
    }

    @Override
    public @Nullable ClassTransform transformOf(String className) {
        return switch (className) {
            // Their generators may be older than any mark.
            case "java/lang/Math", "java/lang/StrictMath" -> always("random(");
            case "java/util/Collections" -> always("shuffle(Ljava/util/List;)V");
            case "java/util/Random" ->
                generator("next(I)")
                        .andThen(drawing("writeObject("))
                        .andThen(inMethod("nextBytes(", PatchCode.onEntry(ChancePatch::fillAtOnce)));
            case "java/util/SplittableRandom" -> generator("nextSeed(");
            // These two mix a seed into what the system gives them.
            case SYSTEMS -> always("implNextBytes(").andThen(always("implGenerateSeed("));
            case DRBG -> always("engineNextBytes(").andThen(always("engineGenerateSeed("));
            case SHA1 ->
                always("engineGenerateSeed(")
                        .andThen(inMethod("engineNextBytes(", PatchCode.onEntry(ChancePatch::drawFromSha1)));
            // A copy would count as seeded.
            case "java/io/ObjectOutputStream" ->
                inMethod("writeOrdinaryObject(", PatchCode.onEntry(code -> tell(code, 1, "drawing")));
            // An entry that has no time is given the present one.
            case "java/util/zip/ZipOutputStream" -> inMethod("putNextEntry(", ChancePatch::reportClock);
            case "java/lang/invoke/MethodHandles$Lookup" ->
                atReturn(
                                "linkMethodHandleConstant(",
                                code -> watch(code.aload(2).aload(3)))
                        .andThen(atReturn(
                                "getDirectMethod(",
                                code -> watch(code.aload(2)
                                        .aload(3)
                                        .invokevirtual(MEMBER, "getName", MethodTypeDesc.of(CD_String)))));
            default -> {
                if (!className.matches("jdk/internal/random/(L\\d|Xo)\\w+")) {
                    yield null;
                }
                yield className.contains("/L")
                        ? generator("next")
                        : generator("next").andThen(drawing("copy("));
            }
        };
    }

    private static ClassTransform always(String method) {
        return inMethod(method, PatchCode.onEntry(code -> code.invokestatic(READINGS, "chance", MTD_void)));
    }

    private static ClassTransform generator(String step) {
        return atReturn("<init>()V", code -> tell(code, "unseeded")).andThen(drawing(step));
    }

    private static ClassTransform drawing(String method) {
        return inMethod(method, PatchCode.onEntry(code -> tell(code, "drawing")));
    }

    /** Each draw costs a walk of the stack. */
    private static void fillAtOnce(CodeBuilder code) {
        code.aload(0)
                .aload(1)
                .invokestatic(READINGS, "fills", MethodTypeDesc.of(CD_boolean, CD_Object, CD_byte.arrayType()))
                .ifThen(CodeBuilder::return_);
    }

    private static void reportClock(CodeBuilder code, CodeElement element) {
        if (element instanceof InvokeInstruction call && call.name().equalsString("currentTimeMillis")) {
            code.invokestatic(READINGS, "clock", MTD_void);
        }
        code.with(element);
    }

    /** It seeds itself at its first draw, unless it has been given a seed by then. */
    private static void drawFromSha1(CodeBuilder code) {
        code.aload(0)
                .getfield(ClassDesc.ofInternalName(SHA1), "state", CD_byte.arrayType())
                .ifThen(Opcode.IFNULL, unseeded -> tell(unseeded, "unseeded"));
        tell(code, "drawing");
    }

    private static void tell(CodeBuilder code, String hook) {
        tell(code, 0, hook);
    }

    private static void tell(CodeBuilder code, int slot, String hook) {
        code.aload(slot).invokestatic(READINGS, hook, MethodTypeDesc.of(CD_void, CD_Object));
    }

    /** A handle is on the stack, with its method's class and name. */
    private static void watch(CodeBuilder code) {
        code.aload(0)
                .getfield(CD_MethodHandles_Lookup, "lookupClass", CD_Class)
                .invokestatic(
                        READINGS,
                        "watched",
                        MethodTypeDesc.of(CD_MethodHandle, CD_MethodHandle, CD_Class, CD_String, CD_Class));
    }
}

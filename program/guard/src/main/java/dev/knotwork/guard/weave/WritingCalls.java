package dev.knotwork.guard.weave;

import java.util.regex.Pattern;
import org.objectweb.asm.tree.MethodInsnNode;

/** The methods that write to an argument without running any bytecode that could be checked. */
public class WritingCalls {
    private static final Pattern UNSAFE_WRITE = Pattern.compile("(put|compareAnd|weakCompareAnd|getAnd|setMemory).*");

    /** A mask of the arguments that a call may write to, not counting its receiver. These are the ones that any class can call. */
    protected long writtenBy(MethodInsnNode call) {
        if (isArrayCopy(call)) {
            return 1 << 2;
        }
        if (isUnsafe(call)) {
            return call.name.startsWith("copy")
                    ? 1 << 2
                    : UNSAFE_WRITE.matcher(call.name).matches() ? 1 : 0;
        }
        return call.owner.equals("java/lang/reflect/Array") && call.name.startsWith("set") ? 1 : 0;
    }

    static boolean isArrayCopy(MethodInsnNode call) {
        return call.name.equals("arraycopy") && call.owner.equals("java/lang/System");
    }

    static boolean isUnsafe(MethodInsnNode call) {
        return (call.owner.equals("jdk/internal/misc/Unsafe") || call.owner.equals("sun/misc/Unsafe"))
                && call.desc.startsWith("(Ljava/lang/Object;J");
    }
}

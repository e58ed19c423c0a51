package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.check.EqualValues;
import dev.knotwork.values.check.EqualValues.Site;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Puts the check of {@link EqualValues} where the authors' code compares two objects by {@code ==}. */
final class IdentityChecks {
    private static final ClassDesc SITE = Emit.desc(Site.class);
    private static final MethodTypeDesc HOOK = MethodTypeDesc.of(CD_void, CD_Object, CD_Object, SITE);

    private IdentityChecks() {}

    /** What to write before an instruction, or null if it needs no check. */
    static Interceptor.@Nullable Edit before(List<Instruction> code, int position, Symbol method, Classes classes) {
        Opcode opcode = code.get(position).opcode();
        if ((opcode != Opcode.IF_ACMPEQ && opcode != Opcode.IF_ACMPNE)
                || !classes.authored().contains(method.owner())) {
            return null;
        }
        boolean isEquals = method.name().equals("equals");
        boolean decides = isEquals && (isLastUseOfVariables(code, position) || decidesOnField(code, position));
        if (isEquals && !decides) {
            return null;
        }
        Instruction last = code.get(position - 1);
        boolean withConstant = last.opcode() == Opcode.GETSTATIC
                || (last instanceof LoadInstruction && code.get(position - 2).opcode() == Opcode.GETSTATIC);
        Site site = decides ? Site.DECISIVE : withConstant ? Site.WITH_CONSTANT : Site.PLAIN;
        return out -> out.dup2().getstatic(SITE, site.name(), SITE).invokestatic(Emit.HOOKS, "comparing", HOOK);
    }

    /** Whether it compares two variables that the method never reads again, so that no fuller comparison follows there. */
    private static boolean isLastUseOfVariables(List<Instruction> code, int position) {
        return position >= 2
                && code.get(position - 1) instanceof LoadInstruction one
                && code.get(position - 2) instanceof LoadInstruction other
                && code.stream()
                        .skip(position)
                        .noneMatch(later -> later instanceof LoadInstruction load
                                && (load.slot() == one.slot() || load.slot() == other.slot()));
    }

    /** Whether it compares one field of two objects, and the method reads that field nowhere else. */
    private static boolean decidesOnField(List<Instruction> code, int position) {
        String field = fieldReadBy(code.get(position - 1));
        if (field == null || field.equals("class")) {
            return false;
        }
        int[] reads = IntStream.range(0, code.size())
                .filter(at -> field.equals(fieldReadBy(code.get(at))))
                .toArray();
        // Between the two come a load of the other object, and perhaps its cast.
        return reads.length == 2 && reads[1] == position - 1 && reads[0] >= position - 4;
    }

    /** A name that is the same for a field and its accessor. */
    private static @Nullable String fieldReadBy(Instruction step) {
        String name = switch (step) {
            case FieldInstruction read
            when read.opcode() == Opcode.GETFIELD -> read.name().stringValue();
            case InvokeInstruction call
            when call.opcode() != Opcode.INVOKESTATIC
                    && call.type().stringValue().startsWith("()L") ->
                call.name().stringValue().replaceFirst("^get", "");
            default -> null;
        };
        return name == null ? null : name.toLowerCase(Locale.ROOT);
    }
}

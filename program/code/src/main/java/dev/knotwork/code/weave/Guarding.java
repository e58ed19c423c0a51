package dev.knotwork.code.weave;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Instruction;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Rewrites a library's reads of the default locale, the default time zone and system properties to ask first. */
final class Guarding {
    private static final MethodTypeDesc CHECK = MethodTypeDesc.of(CD_void, CD_String);
    private static final Pattern ASKS_BY_NAME =
            Pattern.compile("java/(util/(Locale|TimeZone).getDefault|time/ZoneId.systemDefault)\\(.*");

    private Guarding() {}

    static Map<Integer, Interceptor.Edit> edits(Classes classes, Listing code) {
        Map<Integer, Interceptor.Edit> edits = new HashMap<>();
        for (int at = 0; at < code.instructions.size(); at++) {
            Instruction instruction = code.instructions.get(at);
            Lambda lambda = Lambda.of(instruction);
            Interceptor.Edit edit = null;
            if (lambda != null) {
                edit = ofReference(classes, code, lambda);
            } else if (instruction instanceof InvokeInstruction call) {
                edit = ofCall(classes, code, call);
            }
            if (edit != null) {
                edits.put(at, edit);
            }
        }
        return edits;
    }

    private static Interceptor.@Nullable Edit ofCall(Classes classes, Listing code, InvokeInstruction call) {
        Symbol called = Symbol.of(call.method());
        String hook = standIn(called);
        if (hook != null) {
            return out -> out.invokestatic(Emit.HOOKS, hook, called.type());
        }
        if (JdkCalls.namedRead(called, null) instanceof Origin.Property) {
            return out -> copyName(out, called.type().parameterList())
                    .invokestatic(Emit.HOOKS, "readingProperty", CHECK)
                    .with(call);
        }
        return asking(classes, code, called, call);
    }

    private static Interceptor.@Nullable Edit ofReference(Classes classes, Listing code, Lambda lambda) {
        String hook = standIn(lambda.target());
        if (hook == null || !lambda.isPlain()) {
            return asking(classes, code, lambda.target(), lambda.site());
        }
        DirectMethodHandleDesc handle = MethodHandleDesc.ofMethod(
                DirectMethodHandleDesc.Kind.STATIC,
                Emit.HOOKS,
                hook,
                lambda.target().type());
        return out -> out.invokedynamic(lambda.retargeted(lambda.site().typeSymbol(), handle, lambda.instantiated()));
    }

    /** The name of the hook that takes a static method's place. */
    private static @Nullable String standIn(Symbol method) {
        if (method.toString().equals("java/lang/System.getProperty(Ljava/lang/String;)Ljava/lang/String;")) {
            return method.name();
        }
        return ASKS_BY_NAME.matcher(method.toString()).matches()
                ? "default" + method.type().returnType().displayName()
                : null;
    }

    private static Interceptor.@Nullable Edit asking(Classes classes, Listing code, Symbol method, Instruction then) {
        List<Setting> read = Setting.readBy(classes, method, null).stream()
                .filter(setting -> !(setting == Setting.ZONE && method.name().equals(INIT_NAME) && setsZone(code)))
                .toList();
        if (read.isEmpty()) {
            return null;
        }
        return out -> {
            read.forEach(setting -> out.loadConstant(setting.name()).invokestatic(Emit.HOOKS, "readingSetting", CHECK));
            out.with(then);
        };
    }

    /** A format is often made in the default zone, and then given another. */
    private static boolean setsZone(Listing code) {
        return code.instructions.stream()
                .anyMatch(step ->
                        step instanceof InvokeInstruction call && call.name().equalsString("setTimeZone"));
    }

    /** A property's name is the first argument, and a default value may be above it. */
    private static CodeBuilder copyName(CodeBuilder out, List<ClassDesc> types) {
        if (types.size() == 1) {
            return out.dup();
        }
        return TypeKind.from(types.getLast()).slotSize() == 1
                ? out.dup2().pop()
                : out.dup2_x1().pop2().dup_x2();
    }
}

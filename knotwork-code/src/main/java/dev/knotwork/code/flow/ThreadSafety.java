package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.regex.Pattern;

/** Tells the fields whose objects many threads may use at once. */
public final class ThreadSafety {
    /** Also what is only written to, and so is no part of an answer. */
    private static final Pattern THREAD_SAFE = Pattern.compile("java/(util/concurrent|net|nio/channels)/.*"
            + "|java/io/(?!String|ByteArray|CharArray)\\w*(Writer|OutputStream|PrintStream)"
            + "|java/lang/(\\w*ThreadLocal|ScopedValue).*|java/util/Collections\\.synchronized.*");

    private ThreadSafety() {}

    /** Goes by its declared type, and by the call that gives it its value. */
    public static boolean of(Classes classes, Symbol field) {
        if (Classes.namedIn(field.descriptor()).stream().anyMatch(THREAD_SAFE.asMatchPredicate())) {
            return true;
        }
        for (MethodModel method : classes.methods(field.owner())) {
            var code = method.code().map(body -> new Listing(body).instructions).orElse(List.of());
            for (int at = 1; at < code.size(); at++) {
                if (code.get(at) instanceof FieldInstruction store
                        && store.opcode().name().startsWith("PUT")
                        && Symbol.of(store.field()).equals(field)
                        && code.get(at - 1) instanceof InvokeInstruction call
                        && THREAD_SAFE
                                .matcher(Symbol.of(call.method()).toString())
                                .matches()) {
                    return true;
                }
            }
        }
        return false;
    }
}

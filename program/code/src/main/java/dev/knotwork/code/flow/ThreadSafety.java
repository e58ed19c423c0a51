package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.Attributes;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells the fields whose objects many threads may use at once. */
public final class ThreadSafety {
    /** Also what is only written to, and so is no part of an answer. */
    private static final Pattern THREAD_SAFE = Pattern.compile("java/(util/concurrent|net|nio/channels)/.*"
            + "|java/io/(?!String|ByteArray|CharArray)\\w*(Writer|OutputStream|PrintStream)"
            + "|java/lang/(\\w*ThreadLocal|ScopedValue).*|java/util/Collections\\.synchronized.*"
            + "|java/util/(Hashtable|Properties)\\b.*|.*/cache/\\w*Cache");

    /** The generic type of a map whose values are buffers, formats and the like. */
    private static final Pattern OF_UNSAFE_VALUES = Pattern.compile(
            "L[^<]*Map<.*;(\\[+.|Ljava/(text/\\w+|util/\\w*Calendar|lang/StringBuilder|security/MessageDigest);)>;");

    private ThreadSafety() {}

    /** For a concurrent map of such values, a made-up field that stands for them, so that they are told from the map. */
    static @Nullable Symbol valuesOf(Classes classes, Symbol field) {
        FieldModel declared = field.descriptor().endsWith("Map;") ? classes.resolveField(field) : null;
        if (declared == null) {
            return null;
        }
        return declared.findAttribute(Attributes.signature())
                .map(type -> OF_UNSAFE_VALUES.matcher(type.signature().stringValue()))
                .filter(type -> type.matches() && of(classes, field))
                .map(type -> new Symbol("java/util/Map", "value", type.group(1)))
                .orElse(null);
    }

    /** @param maker a class, or a method that returns a new object */
    public static boolean of(String maker) {
        return THREAD_SAFE.matcher(maker).matches();
    }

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

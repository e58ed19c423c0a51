package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.util.List;
import java.util.Objects;

/** Which methods can begin with the check that their function's identity covers them. */
public final class Checkable {
    /** Leaves room for the check under the JVM's limit. */
    public static final int MOST_CODE_BYTES = 65_500;

    /** They look up the classes in a stack trace, and change no answer. */
    private static final List<String> LOGGING = List.of("org.slf4j.", "ch.qos.logback.", "org.apache.logging.");

    private Checkable() {}

    /** Whether one of the methods that are read is sure to have the check. The other weaving can make it much longer. */
    public static boolean isSure(Catalog catalog, MethodModel method) {
        String owner = Symbol.of(method).owner();
        return method.code().orElse(null) instanceof CodeAttribute body
                && body.codeLength() <= MOST_CODE_BYTES / 8
                && !isLogging(owner.replace('/', '.'))
                && Objects.requireNonNull(catalog.classes.model(owner)).majorVersion() >= ClassFile.JAVA_5_VERSION;
    }

    public static boolean isLogging(String className) {
        return LOGGING.stream().anyMatch(className::startsWith);
    }
}

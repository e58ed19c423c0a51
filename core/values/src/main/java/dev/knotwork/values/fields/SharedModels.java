package dev.knotwork.values.fields;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.DynamicConstantPoolEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.util.List;

/**
 * Makes models of class files that several threads may read.
 *
 * <p>The JDK's models decode their strings, bootstrap methods, labels and exception handlers on first use, with no lock.
 * A second thread could see a null or half of a list, and then fail or compute a wrong identity. So one thread decodes
 * them all before it shares the model.
 */
public final class SharedModels {
    private SharedModels() {}

    /** A model whose constants are decoded. Its code is not, since that is dearer and often not needed. */
    public static ClassModel parse(byte[] bytes) {
        ClassModel model = ClassFile.of().parse(bytes);
        for (PoolEntry entry : model.constantPool()) {
            if (entry instanceof Utf8Entry text) {
                var _ = text.stringValue();
            } else if (entry instanceof DynamicConstantPoolEntry dynamic) {
                var _ = dynamic.bootstrap();
            }
        }
        return model;
    }

    /** The model's methods, with their labels and handlers decoded. No other thread may read its code meanwhile. */
    public static List<MethodModel> withCodeParsed(ClassModel model) {
        model.methods().forEach(method -> method.code().ifPresent(CodeModel::exceptionHandlers));
        return model.methods();
    }
}

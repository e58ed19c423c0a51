package dev.knotwork.code.reach;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.values.Key;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.RecordAttribute;
import java.lang.classfile.attribute.RecordComponentInfo;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** What the encoding of a class's objects can depend on. */
public final class Shapes {
    private final ClassModel model;

    Shapes(Classes classes, String name) {
        this.model = Objects.requireNonNull(classes.model(name));
    }

    static Key of(FieldModel field) {
        Digest digest = new Digest().add(Symbol.of(field), field.flags().flagsMask(), genericType(field));
        field.findAttribute(Attributes.constantValue())
                .ifPresent(value -> digest.add(value.constant().constantValue()));
        return digest.finish();
    }

    /** Empty if it has none. */
    public static String genericType(AttributedElement element) {
        return element.findAttribute(Attributes.signature())
                .map(signature -> signature.signature().stringValue())
                .orElse("");
    }

    Key digest() {
        Digest digest = new Digest().add(genericType(model), codec());
        for (FieldModel field : model.fields()) {
            if (!field.flags().has(AccessFlag.STATIC)) {
                digest.add(of(field));
            }
        }
        components().forEach(component -> digest.add(component.name(), component.descriptor()));
        model.findAttribute(Attributes.permittedSubclasses())
                .ifPresent(closed -> closed.permittedSubclasses().forEach(type -> digest.add(type.name())));
        return digest.finish();
    }

    List<RecordComponentInfo> components() {
        return model.findAttribute(Attributes.record())
                .map(RecordAttribute::components)
                .orElse(List.of());
    }

    /** Whether the runtime may call it to take a record or an exception apart, or to put one together. */
    boolean isUsedToCopy(MethodModel method) {
        return method.methodName().equalsString(INIT_NAME)
                || components().stream().anyMatch(component -> component.name().equals(method.methodName()));
    }

    /** The same for a plain class: the hooks of Java serialization, and getters that may fill a field lazily. */
    static boolean isUsedToCopyPlainObject(MethodModel method) {
        return !method.flags().has(AccessFlag.STATIC)
                && !method.methodName().equalsString(INIT_NAME)
                && (method.methodName().stringValue().matches("readResolve|writeReplace|readObject")
                        || (method.methodType().stringValue().startsWith("()")
                                && method.code().stream()
                                        .flatMap(CodeModel::elementStream)
                                        .anyMatch(element -> element instanceof FieldInstruction field
                                                && field.opcode() == Opcode.PUTFIELD)));
    }

    /** The class that its own {@code @UseCodec} names. */
    Optional<String> codec() {
        return Classes.annotations(model)
                .filter(annotation -> annotation.className().equalsString(Header.USE_CODEC))
                .flatMap(annotation -> annotation.elements().stream())
                .flatMap(element -> element.value() instanceof AnnotationValue.OfClass codec
                        ? Classes.namedIn(codec.className().stringValue()).stream()
                        : Stream.empty())
                .findAny();
    }
}

package dev.knotwork.code.classfile;

import static java.util.stream.Collectors.joining;

import dev.knotwork.KnotworkException;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;

/** A method or field, named as class files name it. */
public record Symbol(String owner, String name, String descriptor) {
    /** In a routine's name, what follows this tells of the {@code contain} above it. */
    public static final String WATCH = "!";

    /** The same for which of a first answer's keys the routine stands for. */
    public static final String AGE = "@";

    public static Symbol of(MemberRefEntry reference) {
        return new Symbol(
                reference.owner().asInternalName(),
                reference.name().stringValue(),
                reference.type().stringValue());
    }

    public static Symbol of(MethodModel method) {
        return new Symbol(
                method.parent().orElseThrow().thisClass().asInternalName(),
                method.methodName().stringValue(),
                method.methodType().stringValue());
    }

    public static Symbol of(FieldModel field) {
        return new Symbol(
                field.parent().orElseThrow().thisClass().asInternalName(),
                field.fieldName().stringValue(),
                field.fieldType().stringValue());
    }

    public static Symbol of(Method method) {
        return new Symbol(
                method.getDeclaringClass().getName().replace('.', '/'),
                method.getName(),
                MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString());
    }

    /** Reads what {@link #toString} wrote for a method. */
    public static Symbol parse(String text) {
        int dot = text.indexOf('.');
        int open = text.indexOf('(');
        if (dot <= 0 || open <= dot) {
            throw new KnotworkException("'" + text + "' does not name a method, as com/acme/Model.value(I)D would");
        }
        int end = text.indexOf(WATCH, open);
        return new Symbol(
                text.substring(0, dot),
                text.substring(dot + 1, open),
                text.substring(open, end < 0 ? text.length() : end));
    }

    /** The method behind a routine's name. */
    public static Symbol ofRoutine(String name) {
        return parse(name.replaceFirst(AGE + "-?\\d+$", ""));
    }

    /** What a method has in common with those that override it. */
    public String selector() {
        return name + descriptor;
    }

    public MethodTypeDesc type() {
        return MethodTypeDesc.ofDescriptor(descriptor);
    }

    /** A class's internal name, or any other type's descriptor. */
    public static String typeOf(ClassDesc type) {
        String descriptor = type.descriptorString();
        return type.isClassOrInterface() ? descriptor.substring(1, descriptor.length() - 1) : descriptor;
    }

    /** Its name for people: {@code Model.rate} or {@code Model.value(Position, int)}. */
    public String label() {
        String label = simple(owner.substring(owner.lastIndexOf('/') + 1)) + "." + name;
        return descriptor.startsWith("(")
                ? type().parameterList().stream()
                        .map(ClassDesc::displayName)
                        .map(Symbol::simple)
                        .collect(joining(", ", label + "(", ")"))
                : label;
    }

    /** A nested class without the classes around it. */
    public static String simple(String className) {
        return className.replaceFirst("^.*\\$(?=\\D)", "");
    }

    @Override
    public String toString() {
        return owner + "." + name + (descriptor.startsWith("(") ? "" : ";") + descriptor;
    }
}

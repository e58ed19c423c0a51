package dev.knotwork.values.fields;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The code that one class can call outside the JDK. It reads class files, and loads no class. For one thread. */
final class MethodCode {
    private final ClassFiles source;
    private final Map<String, Optional<ClassModel>> files = new HashMap<>();

    MethodCode(ClassFiles source) {
        this.source = source;
    }

    static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    static List<Instruction> stepsOf(MethodModel method) {
        return method.code().map(FieldUse::instructions).orElse(List.of());
    }

    /** A class and its supertypes outside the JDK, nearest first. */
    Stream<ClassModel> lineOf(String name) {
        return file(name).stream()
                .flatMap(model -> Stream.concat(
                        Stream.of(model),
                        Stream.concat(model.superclass().stream(), model.interfaces().stream())
                                .map(ClassEntry::asInternalName)
                                .flatMap(this::lineOf)));
    }

    Optional<MethodModel> find(String owner, String name, String descriptor) {
        return lineOf(owner)
                .flatMap(model -> model.methods().stream())
                .filter(method -> method.methodName().equalsString(name)
                        && method.methodType().equalsString(descriptor)
                        && method.code().isPresent())
                .findFirst();
    }

    Optional<MethodModel> target(InvokeInstruction call) {
        return find(
                call.owner().asInternalName(),
                call.name().stringValue(),
                call.type().stringValue());
    }

    Optional<ClassModel> file(String name) {
        return name.startsWith("java/") || name.startsWith("[")
                ? Optional.empty()
                : files.computeIfAbsent(name, this::read);
    }

    private Optional<ClassModel> read(String name) {
        return source.read(name).map(ClassFile.of()::parse);
    }
}

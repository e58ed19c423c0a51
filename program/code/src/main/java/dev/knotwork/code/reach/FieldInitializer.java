package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The parts of a class initializer that assign or use one static field. Each part ends where some field is assigned. */
public record FieldInitializer(List<CodeElement> steps) {
    /** It is empty unless the field is static and its class is read. */
    public static FieldInitializer of(Catalog catalog, Symbol reference) {
        FieldModel field = catalog.isRead(reference.owner()) ? catalog.classes.resolveField(reference) : null;
        MethodModel initializer =
                field == null ? null : catalog.classes.declared(Symbol.of(field).owner(), "<clinit>", "()V");
        if (field == null || initializer == null) {
            return new FieldInitializer(List.of());
        }
        List<CodeElement> code = initializer.code().orElseThrow().elementList();
        List<CodeElement> steps = new ArrayList<>();
        for (int start = 0, end = 1; end <= code.size(); end++) {
            if (end == code.size()
                    || (code.get(end - 1) instanceof FieldInstruction last && last.opcode() == Opcode.PUTSTATIC)) {
                List<CodeElement> part = code.subList(start, end);
                if (new FieldInitializer(part).fields().anyMatch(Symbol.of(field)::equals)) {
                    steps.addAll(part);
                }
                start = end;
            }
        }
        return new FieldInitializer(steps);
    }

    public Stream<Symbol> calls() {
        return all(InvokeInstruction.class).map(call -> Symbol.of(call.method()));
    }

    public Stream<Symbol> fields() {
        return all(FieldInstruction.class).map(access -> Symbol.of(access.field()));
    }

    /** The methods that it makes lambdas of. */
    public Stream<Symbol> lambdas() {
        return all(InvokeDynamicInstruction.class)
                .flatMap(link -> link.invokedynamic().bootstrap().arguments().stream())
                .filter(MethodHandleEntry.class::isInstance)
                .map(handle -> Symbol.of(((MethodHandleEntry) handle).reference()));
    }

    private <T> Stream<T> all(Class<T> kind) {
        return steps.stream().filter(kind::isInstance).map(kind::cast);
    }
}

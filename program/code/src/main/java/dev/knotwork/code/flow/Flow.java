package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ConstantDescs;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds one method's {@link Effects}. */
final class Flow extends Interpreter {
    private final Classes classes;
    private final Effects effects = new Effects();
    private final CallEffects calls;
    private final Copies copies;
    private final @Nullable Trace trace;

    /** @param trace is filled in with what each instruction does */
    Flow(Summaries summaries, Classes classes, MethodModel method, Copies copies, @Nullable Trace trace) {
        super(method);
        this.trace = trace;
        this.classes = classes;
        this.copies = copies;
        this.calls = new CallEffects(summaries, classes, Symbol.of(method), effects, copies, trace);
    }

    Effects run() {
        interpret();
        return effects;
    }

    @Override
    void read(Set<Origin> value) {
        calls.read(value);
    }

    @Override
    boolean execute(int at, Instruction instruction, OriginFrame frame) {
        if (trace != null) {
            trace.at = at;
        }
        Opcode opcode = instruction.opcode();
        switch (instruction) {
            case ConstantInstruction constant ->
                frame.push(
                        constant.constantValue() instanceof String text ? Set.of(new Origin.Text(text)) : NONE,
                        constant.typeKind().slotSize());
            case ArrayLoadInstruction load -> {
                Set<Origin> array = calls.read(frame.pop(2));
                frame.push(
                        opcode == Opcode.AALOAD ? copies.elements(array) : NONE,
                        load.typeKind().slotSize());
            }
            case ArrayStoreInstruction store -> {
                Set<Origin> value = calls.read(frame.pop(store.typeKind().slotSize()));
                Set<Origin> array = frame.pop(2);
                if (isInitializer(array, frame)) {
                    frame.push(copies.with(frame.pop(1), value), 1);
                } else {
                    calls.change(array);
                }
            }
            case FieldInstruction field -> access(at, field, frame);
            case InvokeInstruction call -> invoke(at, call, frame);
            case InvokeDynamicInstruction site -> {
                List<Set<Origin>> captured = arguments(site.typeSymbol().parameterList(), frame);
                frame.push(calls.link(site, captured), size(site.typeSymbol().returnType()));
            }
            case NewObjectInstruction _ -> frame.push(calls.made(NONE), 1);
            case NewMultiArrayInstruction array -> {
                frame.pop(array.dimensions());
                frame.push(calls.made(NONE), 1);
            }
            case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _, TypeCheckInstruction _ -> {
                if (opcode != Opcode.CHECKCAST) {
                    calls.read(frame.pop(1));
                    Set<Origin> fresh = opcode == Opcode.ANEWARRAY ? Set.of(new Origin.Literal()) : NONE;
                    frame.push(opcode == Opcode.INSTANCEOF ? NONE : calls.made(fresh), 1);
                }
            }
            case MonitorInstruction _ -> frame.pop(1);
            case ReturnInstruction exit -> {
                effects.returned.addAll(calls.read(frame.pop(exit.typeKind().slotSize())));
                return false;
            }
            default -> {
                return super.execute(at, instruction, frame);
            }
        }
        return true;
    }

    /** Whether a store fills in an array's initializer or a call's varargs, which leaves the array on the stack. */
    private boolean isInitializer(Set<Origin> array, OriginFrame frame) {
        if (!array.contains(new Origin.Literal()) || frame.size() == locals) {
            return false;
        }
        Set<Origin> beneath = frame.pop(1);
        frame.push(beneath, 1);
        return beneath.equals(array);
    }

    private void access(int at, FieldInstruction instruction, OriginFrame frame) {
        Symbol named = Symbol.of(instruction.field());
        FieldModel declared = classes.isBundled(named.owner()) ? classes.resolveField(named) : null;
        Symbol field = declared == null ? named : Symbol.of(declared);
        Opcode opcode = instruction.opcode();
        boolean isStatic = opcode == Opcode.GETSTATIC || opcode == Opcode.PUTSTATIC;
        boolean isRoot = declared != null
                && (isStatic || classes.ancestors(field.owner()).contains("java/lang/Enum"))
                && !Summaries.isLogging(field);
        Origin.Part root = new Origin.Part(new Origin.Field(field), null);
        int size = size(instruction.typeSymbol());
        if (opcode == Opcode.GETSTATIC || opcode == Opcode.GETFIELD) {
            Set<Origin> object = calls.enter(frame.pop(isStatic ? 0 : 1));
            Set<Origin> value = Summaries.isLogging(field) ? NONE : CallEffects.follow(object, field);
            if (isRoot) {
                value = Set.of(root);
            } else if (named.owner().equals("java/util/Locale")) {
                value = Set.of(new Origin.Text(named.name()));
            }
            boolean plain = instruction.typeSymbol().isPrimitive()
                    || instruction.typeSymbol().equals(ConstantDescs.CD_String);
            if (plain && !isCounting(at, named)) {
                calls.read(value);
            }
            calls.load(value);
            frame.push(plain ? NONE : value, size);
            return;
        }
        Set<Origin> value = calls.read(frame.pop(size));
        Set<Origin> object = frame.pop(isStatic ? 0 : 1);
        if (isRoot && (isStatic || !method.methodName().equalsString(ConstantDescs.INIT_NAME))) {
            calls.write(new Effects.Write(root, true, null));
            value.forEach(origin -> effects.aliases.add(new Effects.Alias(root.root(), origin)));
        } else {
            calls.change(object, field, true, null);
            if (method.methodName().equalsString(ConstantDescs.INIT_NAME)) {
                effects.returned.addAll(CallEffects.holding(List.of(value), field));
            }
        }
    }

    /** Whether this read is the start of {@code count++} or {@code count += n}, as a statement. */
    private boolean isCounting(int at, Symbol field) {
        int next = at + 2;
        while (next < code.instructions.size() && code.instructions.get(next) instanceof ConvertInstruction) {
            next++;
        }
        Instruction amount = code.instructions.get(at + 1);
        return next + 1 < code.instructions.size()
                && (amount instanceof ConstantInstruction || amount instanceof LoadInstruction)
                && code.instructions.get(next).opcode().name().matches(".(ADD|SUB)")
                && code.instructions.get(next + 1) instanceof FieldInstruction store
                && store.opcode() == Opcode.PUTSTATIC
                && Symbol.of(store.field()).equals(field);
    }

    private void invoke(int at, InvokeInstruction call, OriginFrame frame) {
        List<Set<Origin>> arguments = arguments(call.typeSymbol().parameterList(), frame);
        if (call.opcode() != Opcode.INVOKESTATIC) {
            arguments.addFirst(frame.pop(1));
        }
        int size = size(call.typeSymbol().returnType());
        Opcode next = code.instructions.get(at + 1).opcode();
        boolean discarded = size == 0 || next == Opcode.POP || next == Opcode.POP2;
        Symbol target = Symbol.of(call.method());
        Set<Origin> result = calls.call(target, call.opcode(), arguments, discarded);
        frame.push(call.typeSymbol().returnType().isPrimitive() ? NONE : calls.made(result), size);
        if (target.name().equals(ConstantDescs.INIT_NAME) && frame.size() > locals) {
            Set<Origin> made = CallEffects.holding(
                    classes.isBundled(target.owner()) ? arguments.subList(1, arguments.size()) : List.of(), null);
            made.addAll(frame.pop(1)); // The copy of the new object that `new` left.
            made.addAll(result);
            frame.push(made, 1);
        }
    }
}

package dev.knotwork.code.ahead;

import dev.knotwork.code.classfile.Listing;
import java.lang.classfile.Attributes;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.LineNumberInfo;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** A method of a loaded class, as it was woven. */
final class Code {
    final Shape owner;
    final String name;
    final MethodModel method;
    final int modifiers;
    final boolean isStatic;
    final char[] parameters;
    final char result;
    final int locals;
    final int stack;
    final boolean hasBody;

    private final @Nullable CodeAttribute body;
    private volatile Op @Nullable [] ops;
    private volatile @Nullable Joins joins;

    // What other classes have worked out about it.
    volatile @Nullable Treatment treatment;
    volatile @Nullable Method reflected;

    Code(Shape owner, MethodModel method) {
        this.owner = owner;
        this.method = method;
        name = method.methodName().stringValue();
        modifiers = method.flags().flagsMask();
        isStatic = Modifier.isStatic(modifiers);
        parameters = Kinds.ofParameters(method.methodTypeSymbol(), !isStatic);
        result = Kinds.of(method.methodTypeSymbol().returnType());
        body = method.findAttribute(Attributes.code()).orElse(null);
        hasBody = body != null;
        locals = body == null ? 0 : body.maxLocals();
        stack = body == null ? 0 : body.maxStack();
    }

    boolean isConstructor() {
        return name.equals("<init>");
    }

    /** Whether no subclass can have another in its place. */
    boolean isBound() {
        return isStatic
                || isConstructor()
                || Modifier.isPrivate(modifiers)
                || Modifier.isFinal(modifiers | owner.type.getModifiers());
    }

    Op[] ops() {
        Op[] known = ops;
        if (known == null) {
            ops = known = decode();
        }
        return known;
    }

    Joins joins() {
        Joins known = joins;
        if (known == null) {
            joins = known = new Joins(ops());
        }
        return known;
    }

    private synchronized Op[] decode() {
        Listing listing = new Listing(Objects.requireNonNull(body));
        TreeMap<Integer, Integer> lines = new TreeMap<>();
        lines.put(0, 0);
        for (var table : body.findAttributes(Attributes.lineNumberTable())) {
            for (LineNumberInfo line : table.lineNumbers()) {
                lines.put(line.startPc(), line.lineNumber());
            }
        }
        List<Instruction> instructions = listing.instructions;
        Op[] decoded = new Op[instructions.size()];
        for (int at = 0, offset = 0; at < decoded.length; at++) {
            Op op = new Op(
                    instructions.get(at), offset, lines.floorEntry(offset).getValue());
            op.next = Listing.targets(op.source).stream()
                    .mapToInt(listing::position)
                    .toArray();
            if (op.source instanceof BranchInstruction && op.opcode != Opcodes.GOTO) {
                op.next = new int[] {op.next[0], at + 1};
            } else if (op.next.length == 0 && op.opcode != Opcodes.ATHROW) {
                op.next = new int[] {op.opcode == Opcodes.RETURN ? decoded.length : at + 1};
            }
            decoded[at] = op;
            offset += op.source.sizeInBytes();
        }
        for (Op op : decoded) {
            for (Label label : Listing.targets(op.source)) {
                Op target = decoded[listing.position(label)];
                target.isTarget = true;
                target.isLoopHead |= target.offset <= op.offset;
            }
        }
        for (int last = 0; last < decoded.length; last++) {
            for (int first : decoded[last].next) {
                markExits(decoded, first, last);
            }
        }
        return decoded;
    }

    private static void markExits(Op[] ops, int first, int last) {
        for (int at = first; at <= last; at++) {
            for (int next : ops[at].next) {
                ops[at].leavesLoop |= ops[at].next.length == 2 && (next < first || next > last);
            }
        }
    }

    /** The position of the instruction that starts at an offset, or -1. */
    int positionOf(int offset) {
        Op[] all = ops();
        int at = Math.min(offset, all.length - 1);
        while (at >= 0 && all[at].offset > offset) {
            at--;
        }
        return at >= 0 && all[at].offset == offset ? at : -1;
    }

    /** As a stack trace would show it: {@code Model.total(Model.java:21)}. */
    String place(int position) {
        String file = owner.model()
                .flatMap(model -> model.findAttribute(Attributes.sourceFile()))
                .map(source -> source.sourceFile().stringValue())
                .orElse("Unknown Source");
        return owner.type.getName() + "." + name + "(" + file + ":" + ops()[position].line + ")";
    }
}

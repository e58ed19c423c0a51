package dev.knotwork.code.ahead;

import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;

/** The kinds of {@code invokedynamic} that the compiler and the weaver write. */
final class Bootstraps {
    private static final Site HASH = ofObject("hashCode", "()I");
    private static final Site EQUALS = ofObject("equals", "(Ljava/lang/Object;)Z");
    private static final Site TO_STRING = ofObject("toString", "()Ljava/lang/String;");

    /** @param target a lambda's method, or a function's routine */
    private record Link(
            String bootstrap,
            char[] parameters,
            char result,
            Class<?> type,
            List<ConstantDesc> constants,
            @Nullable Object target) {}

    private final Pass pass;
    private final Invoker invoker;

    Bootstraps(Pass pass, Invoker invoker) {
        this.pass = pass;
        this.invoker = invoker;
    }

    private static Site ofObject(String name, String descriptor) {
        return new Site(
                Shape.of(Object.class),
                ConstantDescs.CD_Object,
                name,
                MethodTypeDesc.ofDescriptor(descriptor),
                Opcodes.INVOKEVIRTUAL);
    }

    void apply(MethodFrame frame, Op op) {
        InvokeDynamicInstruction site = (InvokeDynamicInstruction) op.source;
        Link link = op.link instanceof Link known ? known : link(frame.code.owner, site);
        op.link = link;
        @Nullable Object[] arguments = frame.pop(link.parameters);
        Object result = switch (link.bootstrap) {
            case "metafactory", "altMetafactory" ->
                new Closure(link.type, (Site) Objects.requireNonNull(link.target), arguments);
            case "routine" -> link.target;
            case "makeConcatWithConstants" -> concatenate(link, arguments);
            case "typeSwitch", "enumSwitch" -> caseOf(frame.code.owner, link, arguments);
            case "bootstrap" -> ofRecord(frame.code.owner, site.name().stringValue(), arguments);
            default -> throw Halt.UNSUPPORTED;
        };
        frame.push(result, link.result);
    }

    private static Link link(Shape owner, InvokeDynamicInstruction site) {
        String bootstrap = site.bootstrapMethod().methodName();
        List<ConstantDesc> constants = site.bootstrapArgs();
        Object target = null;
        if (bootstrap.endsWith("etafactory") && constants.get(1) instanceof DirectMethodHandleDesc method) {
            int opcode = switch (method.kind()) {
                case STATIC, INTERFACE_STATIC -> Opcodes.INVOKESTATIC;
                case VIRTUAL, INTERFACE_VIRTUAL -> Opcodes.INVOKEVIRTUAL;
                default -> Opcodes.INVOKESPECIAL;
            };
            target = new Site(
                    owner,
                    method.owner(),
                    method.methodName(),
                    MethodTypeDesc.ofDescriptor(method.lookupDescriptor()),
                    opcode);
        } else if (bootstrap.equals("routine") && owner.type.getClassLoader() instanceof ProgramCode program) {
            target = program.routine((String) constants.getFirst());
        }
        MethodTypeDesc type = site.typeSymbol();
        return new Link(
                bootstrap,
                Kinds.ofParameters(type, false),
                Kinds.of(type.returnType()),
                owner.resolve(type.returnType()),
                constants,
                target);
    }

    private Object concatenate(Link link, @Nullable Object[] arguments) {
        StringBuilder text = new StringBuilder();
        Iterator<ConstantDesc> constants = link.constants.iterator();
        int next = 0;
        for (char letter : ((String) constants.next()).toCharArray()) {
            Object part = letter == '\2' ? constants.next() : letter;
            if (letter == '\1') {
                part = Kinds.box(arguments[next], link.parameters[next]);
                next++;
            }
            if (part != null && !(part instanceof Unknown) && !Natives.isScalar(part)) {
                part = invoker.invoke(TO_STRING, new Object[] {part});
            }
            if (part instanceof Unknown || pass.heap.isSpoiled(part)) {
                return Unknown.VALUE;
            }
            text.append(part);
        }
        return text.toString();
    }

    private static Object caseOf(Shape owner, Link link, @Nullable Object[] arguments) {
        Object value = arguments[0];
        if (Unknown.isAmong(arguments) || link.parameters[0] != 'L') {
            return Unknown.VALUE;
        }
        int at = value == null ? -1 : Kinds.asInt(arguments[1]);
        for (; value != null && at < link.constants.size(); at++) {
            ConstantDesc label = link.constants.get(at);
            if (label instanceof ClassDesc type
                    ? owner.resolve(type).isAssignableFrom(Closure.classOf(value))
                    : label.equals(value instanceof Enum<?> constant ? constant.name() : value)) {
                break;
            } else if (!(label instanceof ClassDesc || label instanceof String)) {
                return Unknown.VALUE;
            }
        }
        return (long) at;
    }

    /** A record's {@code hashCode} and {@code equals}. Its {@code toString} is left unknown. */
    private Object ofRecord(Shape record, String method, @Nullable Object[] arguments) {
        if (Unknown.isAmong(arguments) || method.equals("toString")) {
            return Unknown.VALUE;
        }
        boolean hashing = method.equals("hashCode");
        if (!hashing && !record.type.isInstance(arguments[1])) {
            return 0L;
        }
        int hash = 0;
        for (Shape.Field field : record.instanceFields()) {
            Object own = component(arguments[0], field);
            Object part = hashing ? hashOf(own) : areEqual(own, component(arguments[1], field));
            if (!(part instanceof Long bits) || (!hashing && bits.intValue() == 0)) {
                return HeapOps.present(part);
            }
            hash = 31 * hash + bits.intValue();
        }
        return hashing ? hash : 1L;
    }

    private @Nullable Object component(@Nullable Object record, Shape.Field field) {
        return Kinds.box(pass.heap.read(HeapOps.present(record), field.offset(), field.kind()), field.kind());
    }

    private @Nullable Object hashOf(@Nullable Object value) {
        return value == null ? Long.valueOf(0) : invoker.invoke(HASH, new Object[] {value});
    }

    private @Nullable Object areEqual(@Nullable Object first, @Nullable Object second) {
        if (first instanceof Unknown || second instanceof Unknown) {
            return Unknown.VALUE;
        }
        return first == null || first == second
                ? Kinds.bits(first == second)
                : invoker.invoke(EQUALS, new Object[] {first, second});
    }
}

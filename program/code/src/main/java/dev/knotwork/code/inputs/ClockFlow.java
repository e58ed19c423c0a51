package dev.knotwork.code.inputs;

import static org.objectweb.asm.Opcodes.*;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TypeInsnNode;
import org.objectweb.asm.tree.analysis.Analyzer;
import org.objectweb.asm.tree.analysis.AnalyzerException;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.BasicValue;
import org.objectweb.asm.tree.analysis.Interpreter;
import org.objectweb.asm.tree.analysis.Value;

/**
 * Finds the readings of a clock that go nowhere but to a log, within one method. A reading may pass through variables,
 * arithmetic that cannot throw, the calls that {@link LogCalls} knows, and the arrays and string builders that the method
 * makes. Any other instruction that takes it lets it escape.
 */
final class ClockFlow extends Interpreter<ClockFlow.Operand> {
    /** It is in the name of each class of Guava's and Caffeine's caches. */
    static final String CACHES = "/cache/";

    /** The methods by which those caches give away the times that they have read for themselves. */
    static final Pattern CACHE_TIMES = Pattern.compile(".*/(common|caffeine)/cache/(\\w*Cache\\.stats\\("
            + "|Policy\\$(\\w+\\.ageOf|VarExpiration\\.getExpiresAfter|CacheEntry\\.\\w+(At|After))\\().*");

    /** The origin of whatever is not followed. */
    private static final AbstractInsnNode ELSEWHERE = new InsnNode(NOP);

    /** The origin of {@code System.out} and {@code System.err}. */
    private static final AbstractInsnNode STANDARD_STREAM = new InsnNode(NOP);

    /** @param origins the readings, the new arrays and the new builders that it may be, or be worked out from */
    record Operand(int size, Set<AbstractInsnNode> origins) implements Value {
        @Override
        public int getSize() {
            return size;
        }
    }

    /** It knows the size of each instruction's result, whatever operands it is given. */
    private final BasicInterpreter types = new BasicInterpreter();

    private final Set<AbstractInsnNode> escaped = new HashSet<>(Set.of(ELSEWHERE));

    /** What has been put in each array and builder. */
    private final Map<AbstractInsnNode, Set<AbstractInsnNode>> contents = new HashMap<>();

    private ClockFlow() {
        super(ASM9);
    }

    static boolean isReading(AbstractInsnNode instruction) {
        return instruction instanceof MethodInsnNode call
                && switch (call.owner) {
                    case "java/lang/System" -> call.name.equals("nanoTime") || call.name.equals("currentTimeMillis");
                    case "java/time/Instant" -> call.name.equals("now") && call.desc.startsWith("()");
                    default ->
                        call.owner.contains(CACHES)
                                && CACHE_TIMES
                                        .matcher(call.owner + "." + call.name + call.desc)
                                        .matches();
                };
    }

    /** The readings in a method that may do more than end in a log. */
    static List<AbstractInsnNode> escapingIn(String owner, MethodNode method) {
        List<AbstractInsnNode> readings = Arrays.stream(method.instructions.toArray())
                .filter(ClockFlow::isReading)
                .toList();
        if (readings.isEmpty()) {
            return readings;
        }
        ClockFlow flow = new ClockFlow();
        try {
            new Analyzer<>(flow).analyze(owner, method);
        } catch (AnalyzerException malformed) {
            return readings;
        }
        Deque<AbstractInsnNode> open = new ArrayDeque<>(flow.escaped);
        while (!open.isEmpty()) {
            flow.contents.getOrDefault(open.pop(), Set.of()).stream()
                    .filter(flow.escaped::add)
                    .forEach(open::push);
        }
        return readings.stream().filter(flow.escaped::contains).toList();
    }

    @Override
    public @Nullable Operand newValue(@Nullable Type type) {
        return Type.VOID_TYPE.equals(type) ? null : new Operand(type == null ? 1 : type.getSize(), Set.of(ELSEWHERE));
    }

    @Override
    public @Nullable Operand newOperation(AbstractInsnNode instruction) throws AnalyzerException {
        AbstractInsnNode origin = switch (instruction) {
            case FieldInsnNode field when field.owner.equals("java/lang/System") -> STANDARD_STREAM;
            case TypeInsnNode made when made.desc.equals(LogCalls.BUILDER) -> made;
            default -> ELSEWHERE;
        };
        return result(types.newOperation(instruction), Set.of(origin));
    }

    @Override
    public Operand copyOperation(AbstractInsnNode instruction, Operand value) {
        return value;
    }

    @Override
    public @Nullable Operand unaryOperation(AbstractInsnNode instruction, Operand value) throws AnalyzerException {
        int opcode = instruction.getOpcode();
        BasicValue type = types.unaryOperation(instruction, null);
        if ((opcode >= INEG && opcode <= DNEG)
                || (opcode >= IINC && opcode <= I2S)
                || opcode == CHECKCAST
                || opcode == ARRAYLENGTH
                || opcode == IFNULL
                || opcode == IFNONNULL) {
            return result(type, value.origins);
        }
        escaped.addAll(value.origins);
        return result(type, Set.of(opcode == ANEWARRAY ? instruction : ELSEWHERE));
    }

    @Override
    public @Nullable Operand binaryOperation(AbstractInsnNode instruction, Operand first, Operand second)
            throws AnalyzerException {
        int opcode = instruction.getOpcode();
        Set<AbstractInsnNode> both = originsOf(List.of(first, second));
        if (opcode == IDIV || opcode == LDIV || opcode == IREM || opcode == LREM) {
            escaped.addAll(second.origins); // It throws if that is zero.
        } else if (opcode < IADD || opcode > LXOR) {
            escaped.addAll(both);
        }
        return result(types.binaryOperation(instruction, null, null), both);
    }

    @Override
    public @Nullable Operand ternaryOperation(
            AbstractInsnNode instruction, Operand array, Operand index, Operand value) {
        escaped.addAll(index.origins);
        put(array, value.origins);
        return null;
    }

    @Override
    public @Nullable Operand naryOperation(AbstractInsnNode instruction, List<? extends Operand> values)
            throws AnalyzerException {
        Set<AbstractInsnNode> origins = switch (LogCalls.roleOf(instruction)) {
            case CONVERTS -> originsOf(values);
            case APPENDS -> {
                put(values.getFirst(), originsOf(values.subList(1, values.size())));
                yield values.getFirst().origins();
            }
            case PRINTS ->
                values.getFirst().origins().equals(Set.of(STANDARD_STREAM)) ? Set.of(STANDARD_STREAM) : escape(values);
            case GIVES_STREAM -> Set.of(STANDARD_STREAM);
            case LOGS, COUNTS -> Set.of(ELSEWHERE);
            case OTHER -> isReading(instruction) ? Set.of(instruction) : escape(values);
        };
        return result(types.naryOperation(instruction, null), origins);
    }

    @Override
    public void returnOperation(AbstractInsnNode instruction, Operand value, Operand expected) {
        escaped.addAll(value.origins);
    }

    @Override
    public Operand merge(Operand first, Operand second) {
        return new Operand(Math.min(first.size, second.size), originsOf(List.of(first, second)));
    }

    private Set<AbstractInsnNode> escape(List<? extends Operand> values) {
        escaped.addAll(originsOf(values));
        return Set.of(ELSEWHERE);
    }

    private void put(Operand container, Set<AbstractInsnNode> added) {
        container.origins.forEach(
                origin -> contents.computeIfAbsent(origin, _ -> new HashSet<>()).addAll(added));
    }

    private static Set<AbstractInsnNode> originsOf(List<? extends Operand> values) {
        Set<AbstractInsnNode> all = new HashSet<>();
        values.forEach(value -> all.addAll(value.origins()));
        return all;
    }

    private static @Nullable Operand result(@Nullable BasicValue type, Set<AbstractInsnNode> origins) {
        return type == null ? null : new Operand(type.getSize(), origins);
    }
}

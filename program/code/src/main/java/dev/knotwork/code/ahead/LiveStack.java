package dev.knotwork.code.ahead;

import dev.knotwork.code.branch.InOrder;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads this thread's frames with their locals and operands, through the JDK's {@code LiveStackFrame}. It works for
 * compiled frames too, so no code has to be woven for it, and the JDK's own frames, as in a stream, come with the rest.
 */
final class LiveStack {
    private static final int INTERPRETED = 1;

    /** The JVM reads whole batches of frames, at some microseconds each. So there is a walker for each size of the first. */
    private static final StackWalker[] WALKERS = new StackWalker[32];

    private static final Field METHOD;
    private static final Field LOCALS;
    private static final Field OPERANDS;
    private static final Field MODE;
    private static final Field BITS;

    static {
        try {
            Method walker = Class.forName("java.lang.LiveStackFrame").getMethod("getStackWalker", Set.class);
            walker.setAccessible(true);
            Field depth = field("StackWalker", "estimateDepth");
            for (int i = 0; i < WALKERS.length; i++) {
                WALKERS[i] = (StackWalker)
                        walker.invoke(null, Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));
                depth.setInt(WALKERS[i], i);
            }
            METHOD = field("ClassFrameInfo", "classOrMemberName");
            LOCALS = field("LiveStackFrameInfo", "locals");
            OPERANDS = field("LiveStackFrameInfo", "operands");
            MODE = field("LiveStackFrameInfo", "mode");
            BITS = field("LiveStackFrameInfo$PrimitiveSlot64", "value");
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("Running ahead needs JDK 25", e);
        }
    }

    private LiveStack() {}

    private static Field field(String owner, String name) throws ReflectiveOperationException {
        Field field = Class.forName("java.lang." + owner).getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** The frames from the program's innermost to where Knotwork or reflection called it. Each is at a call. */
    static List<MethodFrame> read(Forecast forecast) throws IllegalAccessException {
        List<MethodFrame> frames = new ArrayList<>();
        StackWalker walker = WALKERS[Math.min(forecast.stackDepth, WALKERS.length - 1)];
        for (StackFrame live : walker.walk(stack -> ofProgram(stack, forecast))) {
            Code code = Shape.of(live.getDeclaringClass())
                    .running(METHOD.get(live), () -> live.getMethodName() + live.getDescriptor());
            int position = code == null || !code.hasBody ? -1 : code.positionOf(live.getByteCodeIndex());
            if (code == null || position < 0 || !(code.ops()[position].source instanceof InvokeInstruction)) {
                break;
            }
            MethodFrame frame = new MethodFrame(code);
            frame.position = position;
            frame.top = 0;
            boolean isCompiled = MODE.getInt(live) != INTERPRETED;
            for (Object slot : (Object[]) LOCALS.get(live)) {
                frame.push(valueOf(slot, isCompiled));
            }
            frame.top = code.locals;
            for (Object slot : (Object[]) OPERANDS.get(live)) {
                frame.push(valueOf(slot, isCompiled));
            }
            frames.add(frame);
        }
        return frames;
    }

    /** The object whose method this thread is inside, or null. */
    static @Nullable Object receiverOf(Class<?> owner, String method) {
        StackFrame frame = WALKERS[0]
                .walk(frames -> frames.filter(each -> each.getDeclaringClass() == owner
                                && each.getMethodName().equals(method))
                        .findFirst())
                .orElse(null);
        try {
            return frame == null ? null : ((Object[]) LOCALS.get(frame))[0];
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<StackFrame> ofProgram(Stream<StackFrame> stack, Forecast forecast) {
        List<StackFrame> frames = new ArrayList<>();
        int bundled = 0;
        int depth = 0;
        // The frames that lead from the program to a branch in order only pass its result on.
        boolean isInBranch = false;
        for (Iterator<StackFrame> each = stack.iterator();
                each.hasNext() && frames.size() < AheadLimits.MOST_FRAMES; ) {
            StackFrame frame = each.next();
            depth++;
            Shape shape = Shape.of(frame.getDeclaringClass());
            if (shape.type == InOrder.class) {
                frames.add(frame);
                isInBranch = true;
                continue;
            }
            isInBranch &= !shape.isBundled();
            if (shape.isLambda || isInBranch || (frames.isEmpty() && !shape.isBundled())) {
                continue;
            }
            if (shape.author == Shape.Author.KNOTWORK || shape.type.isHidden() || isReflection(shape.type)) {
                break;
            }
            if (isPartOfParallelStream(shape.type)) {
                return frames; // A pool's thread has none of the program's frames around the loop over its part.
            }
            frames.add(frame);
            bundled = shape.isBundled() ? frames.size() : bundled;
        }
        forecast.stackDepth = depth;
        return frames.subList(0, bundled);
    }

    private static boolean isPartOfParallelStream(Class<?> type) {
        return Thread.currentThread() instanceof ForkJoinWorkerThread
                && ForkJoinTask.class.isAssignableFrom(type)
                && type.getPackageName().equals("java.util.stream");
    }

    private static boolean isReflection(Class<?> type) {
        return type.getPackageName().equals("java.lang.invoke")
                || type.getPackageName().endsWith(".reflect");
    }

    /** The JIT can keep an object in registers alone, and the JVM then reports null in its place. */
    private static @Nullable Object valueOf(@Nullable Object slot, boolean isCompiled) throws IllegalAccessException {
        if (slot == null) {
            return isCompiled ? Unknown.VALUE : null;
        }
        return slot.getClass() == BITS.getDeclaringClass() ? Long.valueOf(BITS.getLong(slot)) : slot;
    }
}

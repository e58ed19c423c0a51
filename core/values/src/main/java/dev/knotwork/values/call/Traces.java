package dev.knotwork.values.call;

import dev.knotwork.values.show.Preview;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stack traces that span machines. Each call that an exception leaves adds its own frames, and then a frame that shows
 * its arguments. Keeping the chain of calls in the trace makes it print everywhere, and changes nothing else.
 */
public final class Traces {
    /** How many frames are kept at each end of a long trace. */
    private static final int KEPT = 48;

    private static final int MAX_CALL_CHARS = 500;
    private static final String MARK = "knotwork";
    private static final String OMITTED = "omitted";
    private static final List<String> RUNTIME = Stream.of(
                    "values.",
                    "code.",
                    "worker.",
                    "client.",
                    "json.",
                    "driver.",
                    "host.",
                    "cli.",
                    "protocol.",
                    "net.",
                    "Cluster")
            .map(name -> "dev.knotwork." + name)
            .toList();
    private static final StackWalker WALKER = StackWalker.getInstance();

    private Traces() {}

    /**
     * The frames of earlier calls, then those of this one. What lies below the runtime belongs to whoever happened to
     * run the call, and must not be saved for other callers.
     */
    static List<StackTraceElement> leaving(StackTraceElement[] trace, @Nullable String call) {
        int own = trace.length;
        while (own > 0 && !trace[own - 1].getClassName().equals(MARK)) {
            own--;
        }
        List<StackTraceElement> frames = new ArrayList<>(Arrays.asList(trace).subList(0, own));
        frames.addAll(firstUserFrames(Arrays.stream(trace, own, trace.length)));
        if (call != null) {
            frames.add(new StackTraceElement(MARK, "call", Preview.clip(call, MAX_CALL_CHARS), -1));
        }
        return bounded(frames);
    }

    /**
     * Adds a frame that names the item of a {@code map}, between the item's frames and those of the map's caller. Only an
     * exception that came from a call is changed: that is a fresh copy, while any other may be shared.
     */
    public static void leavingMap(Throwable thrown, int index) {
        StackTraceElement[] trace = thrown.getStackTrace();
        if (Arrays.stream(trace).noneMatch(frame -> frame.getClassName().equals(MARK))) {
            return;
        }
        List<StackTraceElement> caller = here();
        List<StackTraceElement> frames = new ArrayList<>(Arrays.asList(trace));
        List<StackTraceElement> last = frames.subList(Math.max(0, trace.length - caller.size()), trace.length);
        if (last.equals(caller)) {
            last.clear();
        }
        frames.add(new StackTraceElement(MARK, "map", "index " + index, -1));
        frames.addAll(caller);
        thrown.setStackTrace(frames.toArray(StackTraceElement[]::new));
    }

    /** The frames of the caller that is about to get an exception. */
    static List<StackTraceElement> here() {
        return WALKER.walk(frames -> firstUserFrames(frames.map(StackWalker.StackFrame::toStackTraceElement)));
    }

    private static List<StackTraceElement> firstUserFrames(Stream<StackTraceElement> frames) {
        List<StackTraceElement> run = new ArrayList<>();
        boolean sawUser = false;
        boolean sawRuntime = false;
        for (Iterator<StackTraceElement> each = frames.iterator(); each.hasNext() && run.size() < 1024; ) {
            StackTraceElement frame = each.next();
            String type = frame.getClassName();
            if (RUNTIME.stream().anyMatch(type::startsWith)) {
                if (sawUser) {
                    break;
                }
                sawRuntime = true;
                run.clear();
            } else if (!isStub(frame)) {
                sawUser |= !type.startsWith("java.") && !type.startsWith("jdk.");
                run.add(frame);
            }
        }
        // Beneath the runtime's own exception lies only the thread that ran it.
        return sawRuntime && !sawUser ? List.of() : run;
    }

    /** The method that is woven in front of a function's body has a file but no lines. */
    private static boolean isStub(StackTraceElement frame) {
        return frame.getLineNumber() == -1 && frame.getFileName() != null;
    }

    private static List<StackTraceElement> bounded(List<StackTraceElement> frames) {
        if (frames.size() <= 2 * KEPT + 1) {
            return frames;
        }
        List<StackTraceElement> middle = frames.subList(KEPT, frames.size() - KEPT);
        int omitted = 0;
        for (StackTraceElement frame : middle) {
            boolean isCount =
                    frame.getClassName().equals(MARK) && frame.getMethodName().equals(OMITTED);
            omitted += isCount ? frame.getLineNumber() : 1;
        }
        middle.clear();
        frames.add(KEPT, new StackTraceElement(MARK, OMITTED, "frames", omitted));
        return frames;
    }
}

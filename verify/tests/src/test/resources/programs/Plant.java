import java.lang.reflect.Field;
import java.util.NoSuchElementException;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Has a thread die, or has the loop of that name wait for ever. */
public final class Plant {
    private Plant() {}

    public static void agentmain(String loop) throws ReflectiveOperationException {
        if (loop.equals("none")) {
            new Thread(() -> {
                        // The agent's loader gets its answer first.
                        LockSupport.parkNanos(2_000_000_000L);
                        throw new NoSuchElementException();
                    })
                    .start();
        }
        for (Object watch : (Set<?>) field(Class.forName("dev.knotwork.net.LoopWatch"), "ALL")) {
            Thread thread = (Thread) field(watch, "thread");
            if (thread.getName().equals(loop)) {
                Object run = field(field(field(thread, "holder"), "task"), "runnable");
                ((Executor) field(run, "arg$1")).execute(new Semaphore(0)::acquireUninterruptibly);
            }
        }
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Class<?> own = owner instanceof Thread ? Thread.class : owner.getClass();
        Field field = (owner instanceof Class<?> type ? type : own).getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }
}

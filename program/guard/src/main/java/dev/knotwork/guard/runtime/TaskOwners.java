package dev.knotwork.guard.runtime;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Says which function and which call a thread works for, if it is not the thread of a call. {@code jdk.TasksPatch} carries
 * that from each task's maker to its runner.
 */
public final class TaskOwners {
    /** An executor's task may be of any class, so it has no field for its owner, and its {@code equals} must not run. */
    private static final class Queued extends WeakReference<Object> {
        static final ReferenceQueue<Object> GONE = new ReferenceQueue<>();
        static final Map<Reference<?>, Object> OWNERS = new ConcurrentHashMap<>();

        private final int hash;

        Queued(Object task) {
            super(task, GONE);
            hash = System.identityHashCode(task);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            Object task = get();
            return this == other || (task != null && other instanceof Queued that && that.refersTo(task));
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** What a worker knows of the call that this thread is running. */
    public interface Calls {
        /** Stands for that call, if there is one. Idle threads may keep it for long. */
        @Nullable
        Object token();
    }

    /** @param code what {@link GuardedLoader#taskOwner} gave */
    private record Owner(@Nullable Object code, @Nullable Object call) {}

    private static volatile @Nullable Calls calls;

    private TaskOwners() {}

    public static void tell(Calls worker) {
        calls = worker;
    }

    /** The tokens of the calls that other threads are at work for now. */
    public static List<Object> helpedCalls() {
        return ProgramThreads.busy()
                .<Object>mapMulti((thread, tokens) -> {
                    if (Vm.taskOwnerOf(thread) instanceof Owner owner && owner.call != null) {
                        tokens.accept(owner.call);
                    }
                })
                .toList();
    }

    /** What {@link GuardedLoader#taskOwner} gave for the task that this thread is running. */
    public static @Nullable Object current() {
        return Vm.taskOwner() instanceof Owner owner ? owner.code : null;
    }

    /** The owner of a task that this thread makes. */
    public static @Nullable Object ofNewTask() {
        if (Scope.current() != null) {
            ClassLoader context = Thread.currentThread().getContextClassLoader();
            ClassLoader program = context instanceof GuardedLoader ? context : ProgramLoaders.ofCaller();
            if (program instanceof GuardedLoader loader) {
                Calls worker = calls;
                return new Owner(loader.taskOwner(), worker == null ? null : worker.token());
            }
        }
        return Vm.taskOwner();
    }

    /** Returns the owner that this thread had before. */
    public static @Nullable Object swap(@Nullable Object owner) {
        Object before = Vm.taskOwner();
        Vm.setTaskOwner(Thread.currentThread(), owner);
        return before;
    }

    /** A thread that an initializer starts belongs to its class, and may serve any function. */
    static void starting(Thread thread) {
        if (!(Scope.current() instanceof Initializer)) {
            Vm.setTaskOwner(thread, ofNewTask());
        }
    }

    public static void queueing(@Nullable Object task) {
        Object owner = ofNewTask();
        if (task != null && owner != null) {
            for (Reference<?> gone = Queued.GONE.poll(); gone != null; gone = Queued.GONE.poll()) {
                Queued.OWNERS.remove(gone);
            }
            Queued.OWNERS.put(new Queued(task), owner);
        }
    }

    public static void running(Object task) {
        var _ = swap(Queued.OWNERS.isEmpty() ? null : Queued.OWNERS.get(new Queued(task)));
    }
}

import dev.knotwork.*;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** Plain calls that can end only if they overlap: each waits until another has begun in the same worker. */
public class PlainCalls {
    @Cache static final Map<String, java.util.concurrent.CountDownLatch> MEETINGS = new java.util.concurrent.ConcurrentHashMap<>();

    @Knot static boolean meets(String group, int member) throws InterruptedException {
        var meeting = MEETINGS.computeIfAbsent(group, g -> new java.util.concurrent.CountDownLatch(2));
        meeting.countDown();
        return meeting.await(1, java.util.concurrent.TimeUnit.HOURS);
    }

    static boolean met(String group, int member) {
        try { return meets(group, member); } catch (InterruptedException e) { throw new IllegalStateException(e); }
    }

    @Knot static int looped(String group, List<Integer> members) {
        int count = 0;
        for (int member : members) if (met(group, member)) count++;
        return count;
    }

    @Knot static long streamed(List<Integer> members) { return members.stream().filter(m -> met("stream", m)).count(); }

    @Knot static boolean mixed() {
        boolean first = met("mixed", 1);
        Fork<Boolean> second = Knotwork.fork(() -> met("mixed", 2));
        return first & second.join();
    }

    @Knot static int slow(int x) throws InterruptedException { Thread.sleep(150); return x + 1; }

    @Knot static int chained() throws InterruptedException {
        int x = 0;
        for (int i = 0; i < 15; i++) x = slow(x);
        return x;
    }

    @Knot static int endless(int x) { return x == 0 ? Integer.parseInt("first") : endless(x + 1); }

    @Knot static String thrown() {
        try { return "" + (endless(0) + endless(1)); } catch (NumberFormatException e) { return e.getMessage(); }
    }

    @Knot static int residual(int x, int point) { return x + point; }

    @Knot static int fitted() throws InterruptedException {
        int x = 100;
        for (int round = 0; round < 15; round++) {
            int step = slow(x);
            x = Knotwork.map(List.of(1, 2), point -> residual(step, point)).get(0);
        }
        return x;
    }

    public static void main(String[] args) throws Exception {
        if (args.length > 0) {
            System.out.println(fitted());
            return;
        }
        System.out.println(looped("loop", List.of(1, 2, 3)) + " " + streamed(List.of(1, 2, 3)) + " " + mixed());
        List<Boolean> results = new ArrayList<>();
        for (int i = 0; i < 3; i++) results.add(met("main", i));
        System.out.println(results + " " + thrown() + " " + chained());
    }
}

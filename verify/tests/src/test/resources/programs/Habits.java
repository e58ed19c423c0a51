import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** What programs do in main. The first argument chooses which. */
public class Habits {
    static final class Rejected extends IOException {
        Rejected(String message) {
            super(message);
        }
    }

    record Pair(String name, long value) {}

    static final class Table {
        static final List<Long> SQUARES = Knotwork.map(List.of(1, 2, 3), i -> square(i) + 1);
    }

    @Knot
    static long square(long number) {
        return number * number;
    }

    @Knot
    static Pair pair(String name, long number) {
        System.out.println("pairing " + name);
        return new Pair(name, square(number));
    }

    @Knot
    static int picky(int number) {
        if (number % 100 == 37) {
            throw new IllegalArgumentException("not " + number);
        }
        return number;
    }

    @Knot
    static int[] digits(int count) {
        return new int[count];
    }

    @Knot
    static int outer(int number) {
        return picky(number + 1);
    }

    @Knot
    static int checked(String text) throws Rejected {
        throw new Rejected(text);
    }

    @Knot
    static long process(int salt) {
        return Probe.pid();
    }

    @Knot
    static int least(int[] numbers) {
        java.util.Arrays.sort(numbers);
        return numbers[0];
    }

    @Knot
    static Object scripts() {
        return new java.util.HashSet<>(java.util.EnumSet.allOf(Character.UnicodeScript.class));
    }

    @Knot
    static long relay(int salt) {
        return process(salt) + square(salt);
    }

    @Knot
    static int sleep(int seconds) throws InterruptedException {
        Thread.sleep(1000L * seconds);
        return seconds;
    }

    static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    public static void main(String[] args) throws Exception {
        switch (args[0]) {
            case "branches" -> branches();
            case "echo" -> {
                System.out.println(List.of(args) + new String(System.in.readAllBytes()) + square(3));
                System.exit(7);
            }
            case "throw" -> outer(36);
            case "sorts" -> least(new int[] {2, 1});
            case "groups" -> scripts();
            case "impure" -> relay(4);
            case "sleep" -> sleep(Integer.parseInt(args[1]));
            default -> throw new IllegalArgumentException(args[0]);
        }
    }

    static void branches() {
        System.out.println(Knotwork.map(upTo(20_000), i -> square(i)).hashCode());
        System.out.println(Knotwork.map(upTo(500), i -> square(square(i)) + 1).hashCode());
        System.out.println(Knotwork.map(upTo(20), i -> Knotwork.map(upTo(i), j -> square(i + j))).hashCode());
        System.out.println(Table.SQUARES);
        synchronized (Habits.class) {
            System.out.println(Knotwork.map(upTo(3), i -> locked(i)));
        }
        try {
            Knotwork.map(upTo(1000), i -> picky(i));
        } catch (IllegalArgumentException first) {
            System.out.println(first.getMessage());
        }
        try {
            checked("no");
        } catch (Rejected e) {
            System.out.println(e);
        }
        for (int round = 0; round < 100_000; round++) {
            int[] fresh = digits(3);
            fresh[0] += round;
            if (fresh[0] != round) {
                throw new AssertionError("a repeated call showed an earlier caller's change");
            }
        }
        Fork<Long> fork = Knotwork.fork(() -> square(12));
        System.out.println(fork.join() + fork.join());
        Thread main = Thread.currentThread();
        new Thread(() -> {
                    try {
                        main.join();
                    } catch (InterruptedException e) {
                        throw new IllegalStateException(e);
                    }
                    System.out.println("after main: " + square(99));
                })
                .start();
    }

    static synchronized long locked(int number) {
        return square(number);
    }
}

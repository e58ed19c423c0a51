package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A program cannot tell what has been added to its classes. */
class UnseenWeavingTest extends OnSharedCluster {
    private void printsAsInPlainJava(String members) throws Exception {
        UserProgram program = program(members);
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void reflectionAndSerializationSeeEachClassAsItWasCompiled() throws Exception {
        printsAsInPlainJava("""
                static final class Book implements java.io.Serializable {
                    private double size;
                    void resize(double size) { this.size = size; }
                    @Knot public synchronized double one(int years) { return size * years; }
                    @Knot static int two(int years) { return 2 * years; }
                    double helper(int years) { return one(years); }
                    Object all() {
                        return List.of(Knotwork.map(List.of(1), y -> helper(y)), Knotwork.map(List.of(1), Book::two));
                    }
                }

                static String seen() {
                    return Arrays.stream(new java.lang.reflect.Method[][] {Book.class.getMethods(),
                                    Book.class.getDeclaredMethods(), ArrayList.class.getDeclaredMethods()})
                            .flatMap(Arrays::stream).map(Object::toString).sorted().toList()
                            + " " + java.io.ObjectStreamClass.lookup(Book.class).getSerialVersionUID();
                }

                @Knot static String inFunction() { return seen(); }

                public static void main(String[] args) { System.out.print(seen() + "\\n" + inFunction()); }
                """);
    }

    @Test
    void theJvmsMessagesNameOnlyTheProgramsOwnCode() throws Exception {
        printsAsInPlainJava("""
                static final class Book {
                    HashMap<String, Double> totals;
                    java.util.concurrent.locks.ReentrantLock lock;
                    java.util.concurrent.Semaphore permits;
                    ThreadLocal<String> local;
                    Book parent;
                    @Knot int pages(int i) { return i; }
                }

                static String problem(int kind) throws InterruptedException {
                    Book book = new Book();
                    try {
                        switch (kind) {
                            case 0 -> book.totals.merge("a", 1.0, Double::sum);
                            case 1 -> book.totals.computeIfAbsent("a", _ -> 1.0);
                            case 2 -> new TreeMap<String, String>().computeIfPresent("a", (k, v) -> v).length();
                            case 3 -> book.lock.lock();
                            case 4 -> book.lock.tryLock(1, java.util.concurrent.TimeUnit.DAYS);
                            case 5 -> book.permits.tryAcquire(2);
                            case 6 -> book.local.get();
                            case 7 -> book.local.set("a");
                            case 8 -> new ThreadLocal<String>().get().length();
                            case 9 -> Knotwork.map(List.of(1, 2), i -> book.parent.pages(i));
                            default -> ((Thread) (Object) book).getName();
                        }
                        return "none";
                    } catch (NullPointerException | ClassCastException e) {
                        return e.getMessage();
                    }
                }

                @Knot static String inFunction(int kind) throws InterruptedException { return problem(kind); }

                public static void main(String[] args) throws InterruptedException {
                    for (int kind = 0; kind <= 10; kind++) {
                        System.out.println(problem(kind) + "\\n" + inFunction(kind));
                    }
                }
                """);
    }

    @Test
    void aMethodThatNearlyFillsTheJvmsLimitRuns() throws Exception {
        printsAsInPlainJava(tables() + """
                @Knot static double total() {
                    Table table = new Table();
                    double[] given = new double[7000];
                    Side[] sides = new Side[7000];
                    Table.fill(given);
                    Table.fill(sides);
                    table.fill();
                    return Arrays.stream(given).sum() + Arrays.stream(table.cells).sum() + sides[6999].ordinal();
                }

                public static void main(String[] args) { System.out.print(total()); }
                """);
    }

    @Test
    void suchAMethodsWritesAreStillChecked() throws Exception {
        for (String write : new String[] {"Table.fill(SHARED.cells)", "SHARED.fill()"}) {
            UserProgram program = program(tables() + """
                    static final Table SHARED = new Table();

                    @Knot static int change() { %s; return 1; }

                    public static void main(String[] args) {
                        try {
                            change();
                        } catch (KnotworkException e) {
                            System.out.print(e.getMessage());
                        }
                    }
                    """.formatted(write));
            assertThat(cluster.run(program)).contains("SHARED");
        }
    }

    private static String tables() {
        return "enum Side { BID, ASK } static final class Table { double[] cells = new double[7000];"
                + (" static void fill(double[] all) {" + lines(7000, i -> "all[" + i + "] = " + i + ".5;") + "}")
                + (" static void fill(Side[] all) {" + lines(7000, i -> "all[" + i + "] = Side.ASK;") + "}")
                + (" void fill() {" + lines(5500, i -> "cells[" + i + "] = " + i + ".5;") + "} }\n");
    }

    private static String lines(int count, IntFunction<String> line) {
        return IntStream.range(0, count).mapToObj(line).collect(Collectors.joining("\n"));
    }
}

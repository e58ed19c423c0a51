package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A library's reflection leads a function to what its identity does not cover, so an edit would leave a stale result. */
class UncoveredCodeTest extends OnSharedCluster {
    private static UserProgram library;

    @BeforeAll
    static void compile() throws IOException {
        library = UserProgram.ofSource("mapper.Mapper", """
                package mapper;

                public class Mapper {
                    public static String edition(Class<?> given) {
                        for (Class<?> sibling : given.getEnclosingClass().getDeclaredClasses()) {
                            if (sibling.isAnnotationPresent(Deprecated.class)) {
                                return sibling.getAnnotation(Deprecated.class).since();
                            }
                        }
                        return "none";
                    }

                    static String byName(Class<?> given) {
                        try {
                            return Class.forName(given.getName().replace("Book", "Trade")).getAnnotation(Deprecated.class).since();
                        } catch (ClassNotFoundException e) {
                            return "none";
                        }
                    }

                    static ClassValue<Object> kept(java.util.function.Function<Class<?>, Object> search) {
                        return new ClassValue<>() {
                            protected Object computeValue(Class<?> given) { return search.apply(given); }
                        };
                    }

                    static final ClassValue<Object> OWNERS = kept(given -> {
                        var type = (java.lang.reflect.ParameterizedType) given.getGenericSuperclass();
                        var owner = (Class<?>) type.getOwnerType();
                        return owner.getDeclaredMethods()[0].getAnnotation(Deprecated.class).since();
                    });

                    public static Object keptOfOwner(Class<?> given) { return OWNERS.get(given); }

                    static final java.util.Map<String, ClassValue<Object>> CACHES =
                            java.util.Map.of("sibling", kept(Mapper::edition), "name", kept(Mapper::byName), "handle", kept(Mapper::fee));

                    public static Object keptBy(String way, Class<?> given) { return CACHES.get(way).get(given); }

                    public static String describe(Class<?> given) { return given.getEnclosingClass().getSimpleName() + given.getDeclaredFields().length; }

                    public static int fee(Class<?> given) {
                        try {
                            var type = java.lang.invoke.MethodType.methodType(int.class);
                            return (int) java.lang.invoke.MethodHandles.lookup().findStatic(given.getEnclosingClass(), "fee", type).invoke();
                        } catch (RuntimeException | Error e) {
                            throw e;
                        } catch (Throwable e) {
                            throw new IllegalStateException(e);
                        }
                    }
                }
                """);
    }

    @Test
    void aSiblingsAnnotationIsReadOnlyWhereAnEditToItWouldBeSeen() throws Exception {
        String members = """
                static class Model {
                    @Deprecated(since = "2026") static class Trade {}
                    static class Book {}
                }

                @Knot static String named() { return Model.class == null ? "" : mapper.Mapper.edition(Model.Book.class); }
                @Knot static String unnamed() { return mapper.Mapper.edition(Model.Book.class); }

                public static void main(String[] args) {
                    System.out.print(named());
                    try { unnamed(); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """;

        assertThat(cluster.run(program(library, members))).startsWith("2026").contains("Write Model.class");
        assertThat(cluster.run(program(library, members.replace("2026", "2027"))))
                .startsWith("2027");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sibling", "name", "handle"})
    void whatALibraryKeptForOneFunctionIsRefusedToAnotherThatDoesNotCoverIt(String cache) throws Exception {
        String members = """
                public static class Model {
                    @Deprecated(since = "2026") static class Trade {}
                    static class Book {}
                    public static int fee() { return 2026; }
                }

                static String ask(Class<?>... named) { return "" + mapper.Mapper.keptBy("%s", Model.Book.class); }
                @Knot static String first() { return ask(Model.class, Model.Trade.class); }
                @Knot static String second(String after) { return ask(); }

                public static void main(String[] args) {
                    System.out.print(first());
                    try { second(first()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """.formatted(cache);

        assertThat(cluster.run(program(library, members))).startsWith("2026").contains(".class in the function");
    }

    @Test
    void soIsWhatItKeptOfTheOwnerOfAGenericType() throws Exception {
        assertThat(cluster.run(program(library, """
                static class Model {
                    @Deprecated(since = "2026") void trade() {}
                    static class Box<T> {}
                }
                static class Book extends Model.Box<String> {}

                static String ask(Class<?>... named) { return "" + mapper.Mapper.keptOfOwner(Book.class); }
                @Knot static String first() { return ask(Model.class); }
                @Knot static String second(String after) { return ask(); }

                public static void main(String[] args) {
                    System.out.print(first());
                    try { second(first()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """)))
                .startsWith("2026")
                .contains("may have kept", "Write Model.class");
    }

    @Test
    void twoFunctionsMayShowALibraryDifferentClasses() throws Exception {
        assertThat(cluster.run(program(library, """
                record Trade(int size) {}
                record Book() {}

                @Knot static String first() { return mapper.Mapper.describe(Trade.class); }
                @Knot static String second(String after) { return after + mapper.Mapper.describe(Book.class); }

                public static void main(String[] args) { System.out.print(second(first())); }
                """))).isEqualTo("Main1Main0");
    }

    @Test
    void aThreadThatOneFunctionStartedMayRunTheFuturesOfAnother() throws Exception {
        assertThat(cluster.run(program("""
                @Cache static final java.util.concurrent.BlockingQueue<Runnable> TASKS = new java.util.concurrent.LinkedBlockingQueue<>();

                @Cache static Thread server;

                static synchronized void execute(Runnable task) {
                    if (server == null) server = Thread.ofPlatform().daemon().start(() -> {
                        try { while (true) TASKS.take().run(); } catch (InterruptedException _) {}
                    });
                    TASKS.add(task);
                }

                @Knot static int start() { return java.util.concurrent.CompletableFuture.supplyAsync(() -> 1, Main::execute).join(); }

                @Knot static int use(int one) throws Exception {
                    var task = new java.util.concurrent.FutureTask<>(() -> one + 1);
                    execute(task);
                    return task.get() + java.util.concurrent.CompletableFuture.supplyAsync(() -> one + 2, Main::execute).join();
                }

                public static void main(String[] args) throws Exception { System.out.print(use(start())); }
                """))).isEqualTo("5");
    }

    @Test
    void aCalleeOnItsCallersThreadRunsOnlyWhatItCoversItself() throws Exception {
        UserProgram program = program(library, """
                record Quote(int price) {}
                record Smuggled(int price) { public String toString() { return "smuggled " + price; } }

                @Knot static String unnamed(Ref<Quote> quote) { return String.valueOf((Object) ((Ref<?>) quote).get()); }

                @SuppressWarnings("unchecked")
                @Knot static String named() {
                    synchronized (new Object()) {
                        return new Smuggled(1).toString() + unnamed((Ref<Quote>) (Ref<?>) Ref.of(new Smuggled(2)));
                    }
                }

                public static void main(String[] args) { System.out.print(named()); }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().err())
                .contains("unnamed(Ref) runs", "an edit to that method would not make it run again");
    }

    @Test
    void anotherThreadRunsOnlyWhatTheFunctionThatGaveItTheWorkCovers() throws Exception {
        UserProgram program = program(library, """
                public static class Model {
                    static class Book {}
                    public static int fee() { return 3; }
                }

                @Cache static final java.util.concurrent.Executor POOL = java.util.concurrent.Executors.newFixedThreadPool(1);
                @Cache static final java.util.concurrent.Executor TIMED = java.util.concurrent.Executors.newScheduledThreadPool(1);

                static int on(int way, java.util.concurrent.Callable<Integer> work) throws Exception {
                    var task = new java.util.concurrent.FutureTask<>(work);
                    switch (way) {
                        case 0 -> java.util.concurrent.CompletableFuture.runAsync(() -> IntStream.range(0, 9).parallel().forEach(_ -> task.run()));
                        case 1 -> POOL.execute(task);
                        case 2 -> TIMED.execute(task);
                        case 3 -> new Thread(task).start();
                        case 4 -> Thread.startVirtualThread(task);
                        default -> new Timer(true).schedule(new TimerTask() { public void run() { task.run(); } }, 0);
                    }
                    return task.get();
                }

                @Knot static int named(int way) throws Exception { return on(way, Model::fee); }
                @Knot static int other(int way) throws Exception { return on(way, () -> 4); }
                @Knot static int unnamed(int way) throws Exception { return on(way, () -> mapper.Mapper.fee(Model.Book.class)); }

                public static void main(String[] args) throws Exception {
                    for (int way = 0; way < 6; way++) {
                        if (args.length == 0) System.out.print(named(way) + other(way));
                        else if (args[0].equals("" + way)) unnamed(way);
                    }
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("777777");
        for (int way = 0; way < 6; way++) {
            assertThat(cluster.knotwork("run", program.jar(), way).await().err())
                    .as("way %d", way)
                    .contains("Model.class in the function");
        }
    }
}

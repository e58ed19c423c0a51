package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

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

                    public static final ClassValue<String> EDITIONS = new ClassValue<>() {
                        protected String computeValue(Class<?> given) { return edition(given); }
                    };

                    public static String kept(Class<?> given) { return EDITIONS.get(given); }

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

    @Test
    @KnownBug("reflection-kept-by-library")
    void anEditIsSeenAlthoughALibraryReadTheClassForAnotherFunction() throws Exception {
        String members = """
                static class Model {
                    @Deprecated(since = "2026") static class Trade {}
                    static class Book {}
                }

                @Knot static String first() { return Model.class == null ? "" : mapper.Mapper.kept(Model.Book.class); }
                @Knot static String second(boolean after) { return mapper.Mapper.kept(Model.Book.class); }

                public static void main(String[] args) { System.out.print(second(first().isEmpty())); }
                """;
        assertThat(cluster.run(program(library, members))).isEqualTo("2026");
        Command.Result result = cluster.knotwork(
                        "run", program(library, members.replace("2026", "2027")).jar())
                .await();

        shows(() -> assertThat(result.out()).doesNotContain("2026"));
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

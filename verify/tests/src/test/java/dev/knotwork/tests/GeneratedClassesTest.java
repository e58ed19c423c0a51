package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The barrier sees the writes of code that is in none of the program's jars, and those through the JDK's views and holders. */
class GeneratedClassesTest extends OnSharedCluster {
    @Test
    void theyMayChangeOnlyWhatTheirCallHasMade() throws Exception {
        UserProgram program = program("""
                static final int[] RATES = new int[1];
                static final java.lang.foreign.MemorySegment MEMORY = java.lang.foreign.Arena.global().allocate(8);
                static final java.lang.invoke.MutableCallSite SITE = new java.lang.invoke.MutableCallSite(constant(1));
                static final jdk.dynalink.DynamicLinkerFactory TOOL = new jdk.dynalink.DynamicLinkerFactory();

                static java.lang.invoke.MethodHandle constant(int n) { return java.lang.invoke.MethodHandles.constant(int.class, n); }

                public static class Limits extends ListResourceBundle {
                    protected Object[][] getContents() { return new Object[][] {{"all", new int[1]}}; }
                }

                static byte[] filler(boolean counts) {
                    var name = java.lang.constant.ClassDesc.of("Filler");
                    var number = java.lang.constant.ConstantDescs.CD_int;
                    return java.lang.classfile.ClassFile.of().build(name, type -> type.withField("count", number, 8)
                            .withMethodBody("fill", java.lang.constant.MethodTypeDesc.ofDescriptor("([I)V"), 9, code ->
                                    (counts ? code.iconst_1().putstatic(name, "count", number) : code)
                                            .aload(0).iconst_0().bipush(7).iastore().return_()));
                }

                static Class<?> loaded(byte[] bytes) {
                    return new ClassLoader(null) { Class<?> define() { return defineClass(null, bytes, 0, bytes.length); } }.define();
                }

                static Class<?> hidden(byte[] bytes) throws Exception {
                    return java.lang.invoke.MethodHandles.lookup().defineHiddenClass(bytes, true).lookupClass();
                }

                static void fill(Class<?> filler, int[] rates) throws Exception { filler.getMethod("fill", int[].class).invoke(null, rates); }

                @Knot static int write(String how) throws Exception {
                    int[] own = new int[1];
                    switch (how) {
                        case "own" -> { fill(loaded(filler(false)), own); fill(hidden(filler(false)), own); }
                        case "loaded" -> fill(loaded(filler(false)), RATES);
                        case "hidden" -> fill(hidden(filler(false)), RATES);
                        case "loaded-field" -> fill(loaded(filler(true)), own);
                        case "hidden-field" -> fill(hidden(filler(true)), own);
                        case "view" -> MEMORY.asByteBuffer().putInt(0, 7);
                        case "site" -> SITE.setTarget(constant(7));
                        case "bundle" -> ((int[]) ResourceBundle.getBundle("Main$Limits").getObject("all"))[0]++;
                        default -> TOOL.setSyncOnRelink(true);
                    }
                    return own[0];
                }

                public static void main(String[] args) throws Exception {
                    for (String how : args[0].split(" ")) {
                        try { System.out.print(how + "=" + write(how) + " "); }
                        catch (KnotworkException e) { System.out.print(e.getMessage().matches(".*(may change only what it made|from the resource bundle).*") ? "" : e); }
                    }
                }
                """);

        assertThat(cluster.run(program, "own loaded hidden loaded-field hidden-field view site bundle tool"))
                .isEqualTo("own=7 ");
    }

    @Test
    void aStaticPoolTakesWorkButNeitherItNorAStaticThreadShowsWhatOtherCallsLeft() throws Exception {
        UserProgram program = program("""
                static final Thread THREAD = new Thread(new Runnable() { int runs; public void run() { runs++; } });
                static final ThreadPoolExecutor POOL = new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().daemon().factory());
                static final ThreadPoolExecutor CLOSED = new ScheduledThreadPoolExecutor(1, (task, pool) -> pool.getQueue().size());
                static { CLOSED.shutdown(); }

                @Knot static String use(String how) throws Exception {
                    switch (how) {
                        case "submit" -> POOL.submit(() -> 1).get();
                        case "reject" -> CLOSED.execute(() -> {});
                        case "own" -> new Thread(() -> new ScheduledThreadPoolExecutor(1).getQueue()).run();
                        case "run" -> THREAD.run();
                        case "start" -> THREAD.start();
                        case "queue" -> POOL.getQueue();
                        case "factory" -> POOL.getThreadFactory();
                        default -> POOL.getTaskCount();
                    }
                    return how + " ";
                }

                public static void main(String[] args) throws Exception {
                    for (String how : args[0].split(" ")) {
                        try { System.out.print(use(how)); }
                        catch (KnotworkException e) { System.out.print(e.getMessage().contains("Make it inside the function") ? "" : e); }
                    }
                }
                """);

        assertThat(cluster.run(program, "submit reject own run start queue factory count"))
                .isEqualTo("submit reject own ");
    }
}

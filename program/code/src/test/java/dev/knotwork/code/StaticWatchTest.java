package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Changes by {@code main} that show only in the objects. */
class StaticWatchTest {
    private static Sample program(String members, String main, String body) {
        return Sample.of("static class C { int n = 1, other; } " + members + " @Knot static Object f() { " + body + " }"
                + " static Object client() { return f(); }"
                + " static Object test() throws Exception { " + main + " return f(); }");
    }

    private static Object run(Sample sample) throws Throwable {
        return Sample.test(sample.load(new Recorder() {
                    @Override
                    public Object call(Routine function, Object[] arguments) throws Throwable {
                        function.checkStatics();
                        return super.call(function, arguments);
                    }
                })
                .loader());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Model.X | true  | static final List<C> X = List.of(new C()); | var all = new ArrayList<C>(); all.addAll(X); all.get(0).n = 2; | return X.get(0).n;
            Model.X | true  | static final List<C> X = List.of(new C()); @Knot static int g() { return X.get(0).n; } | f(); var all = new ArrayDeque<C>(); X.forEach(all::push); all.pop().n++; | return g();
            Model.X | true  | static final int[] X = {1}; | var held = new AtomicReference<int[]>(); held.set(X); held.get()[0] = 2; | return X[0];
            Model.X | false | static final C X = new C(); | C.class.getDeclaredField("n").setInt(X, 2); | return X.n;
            Model.X | false | static final TreeMap<Integer, Integer> X = new TreeMap<>(Map.of(1, 1)); | X.navigableKeySet().pollLast(); | return X.size();
            Model.X | true  | static final Date X = new Date(0); | var all = new HashSet<Date>(); all.add(X); for (Date day : all) day.setTime(5); | return X.getTime();
            Model.X | false | static final int[] X = new int[2_000_000]; | f(); java.nio.IntBuffer.wrap(new int[] {2}).get(0, X, 1_999_999, 1); | return Arrays.stream(X).sum();
            Model.X | true  | static final ThreadLocal<C> X = ThreadLocal.withInitial(C::new); | var all = new ArrayList<C>(); all.add(X.get()); all.get(0).n = 2; | return X.get().n;
            Model.X | false | static final ThreadLocal<int[]> X = new ThreadLocal<>() { protected int[] initialValue() { return new int[1]; } }; | var all = new ArrayList<int[]>(); all.add(new int[1]); all.add(X.get()); all.get(1)[0] = 2; | return X.get()[0];
            Model.X | false | static final List<Integer> X = Collections.synchronizedList(new ArrayList<>()); | var all = new ArrayList<List<Integer>>(); all.add(X); all.get(0).add(2); | return X.size();
            Model.X | true  | static final ClassValue<C> X = new ClassValue<>() { protected C computeValue(Class<?> type) { return new C(); } }; | var all = new ArrayList<C>(); all.add(X.get(C.class)); all.get(0).n = 2; | return X.get(C.class).n;
            E.all   | true  | enum E { A; final List<String> all = new ArrayList<>(); } | var by = new HashMap<E, List<String>>(); by.put(E.A, E.A.all); by.get(E.A).add("a"); | return E.A.all.size();
            Model.x | true  | static C x; static C x() { if (x == null) x = new C(); return x; } | var all = new ArrayList<C>(); all.add(x()); all.get(0).n = 2; | return x().n;
            Model.X | false | static final C X = new C(); static class Late { static final int TWICE = 2 * X.n; } | var all = new ArrayList<C>(); all.add(X); all.get(0).n = 2; | return Late.TWICE;
            """)
    void aCallIsRefusedOnceWhatItReadsHasChanged(
            String named, boolean inClientToo, String members, String main, String body) throws Exception {
        Sample sample = program(members, main, body);
        assertThatThrownBy(() -> run(sample))
                .isInstanceOf(KnotworkException.class)
                .hasMessageStartingWith("Model.f() reads the field " + named);
        if (inClientToo) {
            assertThatThrownBy(sample.routine("client")::identity).hasMessageContaining("reads the field " + named);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            static final List<C> X = List.of(new C()); | var all = new ArrayList<C>(); all.addAll(X); all.get(0).other = 2; | return X.get(0).n;
            static final Map<Integer, List<Integer>> X = new ConcurrentHashMap<>(); static List<Integer> g(int n) { return X.computeIfAbsent(n, k -> new ArrayList<>(List.of(k))); } | Stream.of(4).map(Model::g).collect(Collectors.groupingBy(List::size)).get(1).clear(); | return g(4).size();
            static final ThreadLocal<C> X = ThreadLocal.withInitial(C::new); static int g(int n) { X.get().n = n; return X.get().n; } | g(2); | return g(3);
            static final ThreadLocal<StringBuilder> X = ThreadLocal.withInitial(StringBuilder::new); static String g(int n) { X.get().setLength(0); return X.get().append(n).toString(); } | g(2); | return g(3);
            static final List<Integer> X = Collections.nCopies(Integer.MAX_VALUE, 1); | X.size(); | return X.get(1);
            static final List<Integer> X = Collections.unmodifiableList(new AbstractList<Integer>() { public int size() { return 1; } public Integer get(int i) { throw new AssertionError(); } }); | X.size(); | return X.size();
            static final List<Integer> X = new ArrayList<>() { public Object[] toArray() { throw new AssertionError(); } }; | X.size(); | return X.size();
            static class Bad { static int n = Integer.parseInt("x"); } | try { int n = Bad.n; } catch (LinkageError e) {} | return 1;
            static final int[] BIG = new int[2_000_000]; enum E { A; E() { All.X.put(name(), this); } } static class All { static final Map<String, E> X = new HashMap<>(); } | E.values(); | return E.A.name() + All.X.keySet();
            static final ThreadLocal<byte[]> X = ThreadLocal.withInitial(() -> new byte[4]); static int g(byte n) { Base64.getEncoder().encode(new byte[] {n}, X.get()); return X.get()[0]; } | g((byte) 2); | return g((byte) 9);
            static final C X = new C(), Y = new C(); | Y.n = 2; | return X.n;
            static final List<C> X = List.of(new C()); | var all = new ArrayList<>(X); all.replaceAll(c -> new C()); all.get(0).n = 2; | return X.get(0).n;
            static class K { int h; public int hashCode() { if (h == 0) h = 7; return h; } } static final List<K> X = List.of(new K()); | new HashSet<>(X); | return X.size();
            static <T, R> Function<T, R> memo(Function<T, R> f) { var m = new ConcurrentHashMap<T, R>(); return t -> m.computeIfAbsent(t, f); } static final Function<Integer, Integer> X = memo(i -> i); | X.apply(2); | return X.apply(3);
            static final int[] X = new int[9]; static int g(int i) { if (X[i] == 0) X[i] = i; return X[i]; } | g(2); | return g(3);
            static Map<Integer, Integer> x; static Map<Integer, Integer> x() { if (x == null) { x = new HashMap<>(); x.put(1, 2); } return x; } | x(); | return x().get(1);
            enum E { A; E() { All.X.put(name(), this); } } static class All { static final Map<String, E> X = new HashMap<>(); } | E.values(); | return E.A.name() + All.X.keySet();
            static final Map<String, Integer> X = new HashMap<>(Map.of("a", 1)); static final Calendar DAY = new GregorianCalendar(2020, 1, 1); | X.keySet(); X.values(); DAY.getTime(); | return X.keySet() + "" + DAY.get(Calendar.YEAR);
            """)
    void harmlessChangesAreAllowed(String members, String main, String body) throws Throwable {
        Sample sample = program(members, main, body);
        assertThat(run(sample)).isEqualTo(sample.plain());
        assertThat(sample.routine("client").identity()).isNotNull();
    }
}

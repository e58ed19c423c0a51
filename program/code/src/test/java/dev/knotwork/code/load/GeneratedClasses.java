package dev.knotwork.code.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The source of random classes, made of the habits that can mislead a copier. Each is an {@code IntFunction<String>}, whose
 * argument chooses a change to make or a question to answer.
 */
final class GeneratedClasses {
    /** In each text, # stands for the field's number. */
    private record Habit(String members, String construct, String change, String question, String edit) {}

    private static final List<Habit> HABITS = List.of(
            new Habit("private @T int f#;", "f# = seed;", "f# += n", "f#", ""),
            new Habit("private final @T int[] f#;", "f# = new int[] {seed};", "f#[0] += n", "f#[0]", ""),
            new Habit("private final List<Integer> f# = new ArrayList<>();", "", "f#.add(n)", "f#", ""),
            new Habit(
                    "private String f#;",
                    "f# = \"s\" + seed;",
                    "poke(this, \"f#\", \"p\" + n)",
                    "f#",
                    "void set#() { f# = null; }"),
            new Habit(
                    "private @T double f#; double get#() { if (f# == 0) { f# = base[0] + 0.5; } return f#; }",
                    "",
                    "get#()",
                    "get#()",
                    "boolean has#() { return f# != 0; }"),
            new Habit(
                    "private @T String f#; String get#() { if (f# == null) { f# = \"usual\"; } return f#; }",
                    "",
                    "poke(this, \"f#\", \"p\" + n)",
                    "get#()",
                    "boolean has#() { return f# != null; }"),
            new Habit(
                    "private @T String f#; String get#() { if (f# == null) { f# = \"usual\"; } return f#; }",
                    "",
                    "f# = \"set\" + n",
                    "get#()",
                    ""),
            new Habit(
                    "private @T List<Integer> f#; List<Integer> get#() { if (f# == null) { f# = new ArrayList<>(); } return f#; }",
                    "",
                    "get#().add(n)",
                    "get#()",
                    "boolean has#() { return f# != null; }"),
            new Habit(
                    "private int[] f#; private void fill#() { f# = base.clone(); }"
                            + " int get#() { if (f# == null) { fill#(); } return f#[0]; }",
                    "",
                    "get#()",
                    "get#()",
                    ""),
            new Habit(
                    "private static final Object NONE# = new Object(); private @T Object f# = NONE#;",
                    "",
                    "f# = n % 2 == 0 ? NONE# : new Object()",
                    "f# == NONE#",
                    ""),
            new Habit(
                    "private static final int[] NONE# = {}; private int[] f# = NONE#;",
                    "",
                    "f# = n % 2 == 0 ? NONE# : new int[0]",
                    "f# == NONE#",
                    ""),
            new Habit(
                    "private final IntFunction<String> f#; private final Object g#;",
                    "f# = @PART; g# = seed % 2 == 0 ? f# : @PART;",
                    "f#.apply(n)",
                    "(f# == g#) + f#.apply(-1)",
                    ""));

    private static final List<String> HOOKS = List.of(
            "",
            "",
            "private Object readResolve() { return new @C(base[0]); }",
            "private Object readResolve() { return this; }",
            "private Object writeReplace() { return new Proxy@C(base[0]); } static final class Proxy@C implements"
                    + " java.io.Serializable { final int seed; Proxy@C(int seed) { this.seed = seed; }"
                    + " Object readResolve() { return new @C(seed); } }");

    private final Random random;
    private final boolean edited;

    /** @param edited whether to add methods that nobody calls */
    private GeneratedClasses(long seed, boolean edited) {
        this.random = new Random(seed);
        this.edited = edited;
    }

    /** The classes {@code C0} and so on, and {@code make(which, seed)}, as members of another. */
    static String members(long seed, int count, boolean edited) {
        GeneratedClasses classes = new GeneratedClasses(seed, edited);
        return IntStream.range(0, count).mapToObj(classes::next).collect(Collectors.joining("\n"))
                + """
                static void poke(Object owner, String name, Object value) {
                    try {
                        var field = owner.getClass().getDeclaredField(name);
                        field.setAccessible(true);
                        field.set(owner, value);
                    } catch (ReflectiveOperationException e) { throw new AssertionError(e); }
                }
                public static Object make(int which, int seed) { return switch (which) { %s default -> null; }; }
                """.formatted(IntStream.range(0, count)
                        .mapToObj(i -> "case %d -> new C%d(seed);".formatted(i, i))
                        .collect(Collectors.joining()));
    }

    private String next(int number) {
        List<Habit> chosen = new ArrayList<>();
        for (int count = 1 + random.nextInt(4); count > 0; count--) {
            chosen.add(HABITS.get(random.nextInt(HABITS.size() - (number == 0 ? 1 : 0))));
        }
        StringBuilder members = new StringBuilder(HOOKS.get(random.nextInt(HOOKS.size())));
        StringBuilder construct = new StringBuilder();
        StringBuilder changes = new StringBuilder();
        StringBuilder questions = new StringBuilder();
        for (int i = 0; i < chosen.size(); i++) {
            Habit habit = chosen.get(i);
            String field = String.valueOf(i);
            members.append((habit.members + (edited ? habit.edit : ""))
                    .replace("@T", random.nextBoolean() ? "transient" : "")
                    .replace("#", field));
            construct.append(habit.construct
                    .replace("@PART", "new C" + random.nextInt(Math.max(1, number)) + "(seed)")
                    .replace("#", field));
            changes.append("case # -> { %s; }".formatted(habit.change).replace("#", field));
            questions.append((" + \" \" + (" + habit.question + ")").replace("#", field));
        }
        if (random.nextBoolean()) {
            members.append("public boolean equals(Object o) { return o instanceof @C c && c.base[0] == base[0]; }"
                    + " public int hashCode() { return base[0]; }");
        }
        return """
                public static final class @C implements IntFunction<String>, java.io.Serializable {
                    private final int[] base;
                    %s
                    @C(int seed) { base = new int[] {seed}; %s }
                    public String apply(int n) {
                        if (n < 0) { return base[0] %s; }
                        switch (n %% %d) { %s default -> base[0]++; }
                        return "";
                    }
                }""".formatted(members, construct, questions, chosen.size() + 1, changes)
                .replace("@C", "C" + number);
    }
}

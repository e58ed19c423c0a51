package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import dev.knotwork.Knot;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.RunningCall;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.junit.jupiter.api.Test;

/** Edits a program at random. Wherever two versions give a function one identity, plain Java must give one answer. */
class MutationTest {
    private static final Pattern PLACE = Pattern.compile("«([^»]*)»");
    private static final int ROUNDS = Integer.getInteger("mutation.rounds", 1);

    private final Map<Key, String> answers = new HashMap<>();
    private final Map<String, Set<String>> answersByFunction = new HashMap<>();
    private List<Path> libraries = List.of();
    private final Map<String, Path> jars = new HashMap<>();
    private int reused;

    /** The functions that run code which no search finds. A worker must refuse these, and no others. */
    private Set<String> toBeRefused = Set.of();

    @Test
    void anEditNeverGetsAnOldAnswer() throws Throwable {
        mutate("mutable-model.txt", 35, 2);
    }

    @Test
    void norWhenRealLibrariesReachTheEditByReflection() throws Throwable {
        libraries = Stream.of(
                        ObjectMapper.class,
                        JsonFactory.class,
                        JsonProperty.class,
                        ImmutableList.class,
                        MethodUtils.class)
                .map(Sample::jarOf)
                .toList();
        mutate("mutable-library-model.txt", 21, 1);
    }

    @Test
    void norWhenAnArgumentHidesTheEdit() throws Throwable {
        toBeRefused = Set.of("uncheckedCast");
        mutate("mutable-small-library-model.txt", 8, 0);
    }

    @Test
    void norWhenReflectionGoesOnToANeighbour() throws Throwable {
        toBeRefused = Set.of("outerMethod", "byMethodReference");
        mutate("mutable-reflective-library-model.txt", 6, 0);
    }

    /** @param leastReuse how many times each identity must on average be met again */
    private void mutate(String model, int functions, int leastReuse) throws Throwable {
        String template;
        try (InputStream in = getClass().getResourceAsStream(model)) {
            template = new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
        template = template.substring(template.indexOf('\n'));
        int places = (int) PLACE.matcher(template).results().count();
        Random random = new Random(20270105);
        // The last choice is the content of a resource. One edit at a time, so that no other can hide it.
        int[] choices = new int[places + 1];
        for (int round = 0; round < ROUNDS; round++) {
            check(template, choices);
            for (int place = 0; place <= places; place++) {
                int before = choices[place]++;
                check(template, choices);
                choices[place] = random.nextBoolean() ? before : choices[place];
            }
            choices = random.ints(places + 1, 0, 6).toArray();
        }
        assertThat(answersByFunction)
                .hasSize(functions)
                .allSatisfy((name, seen) -> assertThat(seen)
                        .as("answers of %s, which some edit must change", name)
                        .hasSizeGreaterThan(1));
        assertThat(reused).isGreaterThan(leastReuse * answers.size());
    }

    private void check(String template, int[] choices) throws Throwable {
        AtomicInteger place = new AtomicInteger();
        String source = PLACE.matcher(template).replaceAll(match -> {
            String[] options = match.group(1).split("¦", -1);
            return Matcher.quoteReplacement(options[choices[place.getAndIncrement()] % options.length]);
        });
        String[] parts = source.split("// Its library:\n", -1);
        Sample sample = Sample.compileWith(parts.length == 1 ? libraries : List.of(library(parts[1])), parts[0])
                .with("rates.txt", "rate " + choices[place.get()])
                .with("plugin.txt", libraries.isEmpty() ? "" : "Model$Configured");
        if (answers.isEmpty()) {
            assertThat(refusedOnWorker(sample)).isEqualTo(toBeRefused);
        }
        Program program = sample.load(new Recorder());
        sample.inPlainJava(loader -> {
            for (Method function : loader.loadClass("Model").getDeclaredMethods()) {
                if (function.isAnnotationPresent(Knot.class)) {
                    function.setAccessible(true);
                    Object argument = ((Map<?, ?>) Sample.test(loader)).get(function.getName());
                    String answer = String.valueOf(function.invoke(null, argument == null ? 3 : argument));
                    String saved = answers.putIfAbsent(
                            program.routine(Routine.nameOf(function)).identity(), answer);
                    if (saved != null && !toBeRefused.contains(function.getName())) {
                        assertThat(saved).as("%s in %s", function, source).isEqualTo(answer);
                        reused++;
                    }
                    answersByFunction
                            .computeIfAbsent(function.getName(), _ -> new HashSet<>())
                            .add(answer);
                }
            }
            return answers;
        });
    }

    /** The program's manifest names the jar, so one that is not edited must stay where it is. */
    private Path library(String source) throws IOException {
        if (!jars.containsKey(source)) {
            jars.put(source, Sample.compile(source).asLibrary());
        }
        return jars.get(source);
    }

    private static Set<String> refusedOnWorker(Sample sample) throws Throwable {
        Set<String> refused = new HashSet<>();
        Recorder worker = new Recorder() {
            private Routine running;

            @Override
            public Routine running() {
                return running;
            }

            @Override
            Object run(String how, Routine function, Object[] arguments) throws Throwable {
                Routine caller = running;
                running = function;
                try {
                    return super.run(how, function, arguments);
                } finally {
                    running = caller;
                }
            }

            @Override
            public RunningCall runningCall() {
                Dispatcher dispatcher = this;
                return new RunningCall() {
                    @Override
                    public void mishap(Throwable failure) {
                        dispatcher.mishap(failure);
                    }

                    @Override
                    public String routineName() {
                        return running == null ? null : running.name();
                    }
                };
            }

            @Override
            public void mishap(Throwable failure) {
                assertThat(failure).hasMessageContaining("an edit to that method would not make it run again");
                refused.add(running.label().replaceAll("Model.|\\(.*", ""));
            }
        };
        MemoryChunks chunks = new MemoryChunks();
        Program program = Program.load(sample.bundle().publish(chunks), chunks, worker);
        Thread.currentThread().setContextClassLoader(program.loader());
        try {
            Routine test = program.routine(Routine.nameOf(Sample.method(program.loader(), "test")));
            Map<?, ?> arguments = (Map<?, ?>) worker.call(test, new Object[0]);
            for (Method function : program.loader().loadClass("Model").getDeclaredMethods()) {
                if (function.isAnnotationPresent(Knot.class)) {
                    Object argument = arguments.get(function.getName());
                    Throwable thrown = catchThrowable(() -> worker.call(
                            program.routine(Routine.nameOf(function)), new Object[] {argument == null ? 3 : argument}));
                    assertThat(thrown == null || refused.contains(function.getName()))
                            .as("%s threw %s", function, thrown)
                            .isTrue();
                }
            }
            return refused;
        } finally {
            Thread.currentThread().setContextClassLoader(Sample.class.getClassLoader());
        }
    }
}

package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableList;
import dev.knotwork.Knot;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.Key;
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
    private int reused;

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
        Sample sample = Sample.compileWith(libraries, source)
                .with("rates.txt", "rate " + choices[place.get()])
                .with("plugin.txt", libraries.isEmpty() ? "" : "Model$Configured");
        Program program = sample.load(new Recorder());
        sample.inPlainJava(loader -> {
            for (Method function : loader.loadClass("Model").getDeclaredMethods()) {
                if (function.isAnnotationPresent(Knot.class)) {
                    function.setAccessible(true);
                    Object argument = ((Map<?, ?>) Sample.test(loader)).get(function.getName());
                    String answer = String.valueOf(function.invoke(null, argument == null ? 3 : argument));
                    String saved = answers.putIfAbsent(
                            program.routine(Routine.nameOf(function)).identity(), answer);
                    if (saved != null) {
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
}

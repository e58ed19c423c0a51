package dev.knotwork.code;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.Knot;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.Key;
import java.io.InputStream;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Edits a program at random. Wherever two versions give a function one identity, plain Java must give one answer. */
class MutationTest {
    private static final Pattern PLACE = Pattern.compile("«([^»]*)»");
    private static final int ROUNDS = Integer.getInteger("mutation.rounds", 1);

    private final Map<Key, String> answers = new HashMap<>();
    private final Map<String, Set<String>> answersByFunction = new HashMap<>();
    private int reused;

    @Test
    void anEditNeverGetsAnOldAnswer() throws Throwable {
        String template;
        try (InputStream in = getClass().getResourceAsStream("mutable-model.txt")) {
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
                .hasSize(35)
                .allSatisfy((name, seen) -> assertThat(seen)
                        .as("answers of %s, which some edit must change", name)
                        .hasSizeGreaterThan(1));
        assertThat(reused).isGreaterThan(2 * answers.size());
    }

    private void check(String template, int[] choices) throws Throwable {
        AtomicInteger place = new AtomicInteger();
        String source = PLACE.matcher(template).replaceAll(match -> {
            String[] options = match.group(1).split("¦", -1);
            return Matcher.quoteReplacement(options[choices[place.getAndIncrement()] % options.length]);
        });
        Sample sample = Sample.compile(source).with("rates.txt", "rate " + choices[place.get()]);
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

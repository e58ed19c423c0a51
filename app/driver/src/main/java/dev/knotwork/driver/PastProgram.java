package dev.knotwork.driver;

import dev.knotwork.client.SaltLease;
import dev.knotwork.client.Session;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.load.Edition;
import dev.knotwork.code.load.Program;
import dev.knotwork.json.ValueJson;
import dev.knotwork.protocol.RecordedCall;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Abridged;
import dev.knotwork.values.content.ChunkStore;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The program of a past run, loaded as a worker loads it, so that it sees that run's settings. One thread may use it. */
public final class PastProgram {
    final Program program;
    final SavedChildren dispatcher;
    private final ChunkStore chunks;
    private final Map<Routine, List<String>> names = new HashMap<>();
    private @Nullable ValueJson json;

    public PastProgram(Key bundle, Session session, ChunkStore chunks) {
        this.chunks = chunks;
        SaltLease salts = new SaltLease(session, true);
        dispatcher = new SavedChildren(session, () -> edition().mayHaveLostAnswers(salts.current()));
        program = Program.load(bundle, chunks, dispatcher);
        program.values().openRefsInContext();
    }

    public PastCall callOf(RecordedCall call) {
        Routine asked = program.routine(call.routine());
        Routine function =
                asked.step() == Step.ADOPTING || asked.step() == Step.DRAFTING ? asked.at(Step.ENTRY) : asked;
        LocalCall local = new LocalCall(function, Abridged.restore(call.arguments(), chunks));
        return new PastCall(this, null, call.number(), local, call.outcome());
    }

    Edition edition() {
        return new Edition(program);
    }

    ValueJson json() {
        if (json == null) {
            json = new ValueJson(program);
        }
        return json;
    }

    /** Does work that may run the program's code. */
    <T extends @Nullable Object> T inside(Supplier<T> work) {
        Thread thread = Thread.currentThread();
        ClassLoader outer = thread.getContextClassLoader();
        thread.setContextClassLoader(program.loader());
        try {
            return work.get();
        } finally {
            thread.setContextClassLoader(outer);
        }
    }

    /** Most class files have no names for parameters. One is then named after its class, or else by its place. */
    List<String> argumentNames(Routine function) {
        return names.computeIfAbsent(function, _ -> {
            Method method = CallJson.methodOf(function, program.loader());
            List<String> all = new ArrayList<>(Modifier.isStatic(method.getModifiers()) ? List.of() : List.of("this"));
            int place = 0;
            for (Parameter parameter : method.getParameters()) {
                Class<?> type = parameter.getType();
                String name = type.getSimpleName();
                boolean isTelling = type.getClassLoader() == program.loader()
                        && !type.isArray()
                        && !name.isEmpty()
                        && Arrays.stream(method.getParameterTypes())
                                        .filter(type::equals)
                                        .count()
                                == 1;
                place++;
                all.add(
                        parameter.isNamePresent()
                                ? parameter.getName()
                                : isTelling
                                        ? Character.toLowerCase(name.charAt(0)) + name.substring(1)
                                        : "argument" + place);
            }
            return all;
        });
    }
}

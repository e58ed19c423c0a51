package dev.knotwork.cli.program;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.program.JsonWriter.Numbers;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers lines of JSON that ask for calls, each as soon as it can. Every line gets exactly one answer. */
final class CallServer {
    /** No more lines are read while this many are unanswered. */
    private static final int MOST_OPEN = 4096;

    private static final String FORM = "A request is {\"id\":1,\"function\":\"NAME\",\"arguments\":[...]}";

    private record Request(String function, List<String> arguments, Numbers numbers) {}

    private final JarRun run;
    private final ValueJson json;
    private final PrintWriter out;

    CallServer(JarRun run, PrintWriter out) {
        this.run = run;
        this.json = new ValueJson(run.program());
        this.out = out;
    }

    /** Returns when the input has ended and all of it is answered, or once an answer could not be written. */
    void serve(InputStream input) throws IOException {
        // Each line is decoded by itself, so that bad bytes fail only their own request.
        BufferedReader in = new BufferedReader(new InputStreamReader(input, ISO_8859_1));
        Semaphore room = new Semaphore(MOST_OPEN);
        out.println("{\"ready\":true}");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String line = in.readLine(); line != null && !out.checkError(); line = in.readLine()) {
                String request = line;
                room.acquireUninterruptibly();
                threads.execute(() -> {
                    try {
                        out.println(JsonText.escaped(answer(request).toString()));
                    } finally {
                        room.release();
                    }
                });
            }
        }
    }

    /** @param bytes a line, with one character for each byte */
    private ObjectNode answer(String bytes) {
        Thread.currentThread().setContextClassLoader(run.program().loader());
        ObjectNode answer = JsonNodeFactory.instance.objectNode().putNull("id");
        try {
            Request request = read(bytes.getBytes(ISO_8859_1), answer);
            Invocation invocation = Invocation.parse(json, request.function, request.arguments);
            run.renew();
            Object result = run.dispatcher().call(invocation.routineIn(run.program()), invocation.arguments());
            Type type = invocation.function().getGenericReturnType();
            return answer.putRawValue("result", new RawValue(json.write(result, type, request.numbers)));
        } catch (Throwable thrown) {
            String type = thrown.getClass().getName();
            answer.putObject("error")
                    .put("type", type)
                    .put("message", orElse(thrown::getMessage, null))
                    .put("trace", orElse(() -> traceOf(thrown), type + " (its own code failed to describe it)"));
            return answer;
        }
    }

    private static String traceOf(Throwable thrown) {
        thrown.setStackTrace(MainThread.withoutLauncher(thrown.getStackTrace()));
        StringWriter trace = new StringWriter();
        thrown.printStackTrace(new PrintWriter(trace));
        return trace.toString();
    }

    /** An exception describes itself by the program's code, which may throw in its turn. */
    private static @Nullable String orElse(Supplier<@Nullable String> description, @Nullable String otherwise) {
        try {
            return description.get();
        } catch (Throwable _) {
            return otherwise;
        }
    }

    /** Puts the id in the answer as soon as it is read, so that an error further on can be matched to its request. */
    private static Request read(byte[] bytes, ObjectNode answer) throws IOException {
        String line = new String(bytes, UTF_8);
        Numbers numbers = Numbers.BARE_NAN;
        @Nullable String function = null;
        List<String> arguments = new ArrayList<>();
        try (JsonParser in = JsonText.parser(line)) {
            expect(in, in.nextToken() == JsonToken.START_OBJECT);
            while (in.nextToken() == JsonToken.FIELD_NAME) {
                String name = in.currentName();
                JsonToken value = in.nextToken();
                switch (name) {
                    case "id" ->
                        answer.putRawValue("id", new RawValue(JsonText.print(JsonText.parse(textOfValue(in, line)))));
                    case "function" -> function = in.getText();
                    case "markDecimals" -> numbers = in.getBooleanValue() ? Numbers.MARKED_DECIMALS : numbers;
                    case "arguments" -> {
                        expect(in, value == JsonToken.START_ARRAY);
                        while (in.nextToken() != JsonToken.END_ARRAY) {
                            arguments.add(textOfValue(in, line));
                        }
                    }
                    default -> expect(in, false);
                }
            }
            expect(in, in.nextToken() == null);
        } catch (JsonProcessingException e) {
            throw new KnotworkException(FORM + ". " + e.getOriginalMessage() + ".");
        }
        if (function == null) {
            throw new KnotworkException(FORM + ". This one names no function.");
        }
        if (!Arrays.equals(line.getBytes(UTF_8), bytes)) {
            throw new KnotworkException(FORM + ". This one is not in UTF-8.");
        }
        return new Request(function, arguments, numbers);
    }

    private static void expect(JsonParser in, boolean condition) throws IOException {
        if (!condition) {
            throw new JsonParseException(in, "This one has '" + in.getText() + "' out of place");
        }
    }

    /** A value is cut out as it was written, since reading it without its type would round its numbers. */
    private static String textOfValue(JsonParser in, String line) throws IOException {
        int start = (int) in.currentTokenLocation().getCharOffset();
        in.skipChildren();
        in.finishToken();
        return line.substring(start, (int) in.currentLocation().getCharOffset());
    }
}

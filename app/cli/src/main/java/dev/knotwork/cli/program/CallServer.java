package dev.knotwork.cli.program;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.knotwork.KnotworkException;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Answers lines of JSON that ask for calls, each as soon as it can. Every line gets exactly one answer. */
final class CallServer {
    /** No more lines are read while this many are unanswered. */
    private static final int MOST_OPEN = 4096;

    private static final String FORM = "A request is {\"id\":1,\"function\":\"NAME\",\"arguments\":[...]}";

    private final JarRun run;
    private final ValueJson json;
    private final PrintWriter out;

    CallServer(JarRun run, PrintWriter out) {
        this.run = run;
        this.json = new ValueJson(run.program().loader());
        this.out = out;
    }

    /** Returns when the input has ended and all of it is answered, or once an answer could not be written. */
    void serve(BufferedReader in) throws IOException {
        Semaphore room = new Semaphore(MOST_OPEN);
        out.println("{\"ready\":true}");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String line = in.readLine(); line != null && !out.checkError(); line = in.readLine()) {
                String request = line;
                room.acquireUninterruptibly();
                threads.execute(() -> {
                    try {
                        out.println(answer(request));
                    } finally {
                        room.release();
                    }
                });
            }
        }
    }

    private ObjectNode answer(String line) {
        Thread.currentThread().setContextClassLoader(run.program().loader());
        ObjectNode answer = JsonNodeFactory.instance.objectNode().putNull("id");
        try {
            Invocation invocation = read(line, answer);
            run.renew();
            Object result = run.dispatcher().call(invocation.routineIn(run.program()), invocation.arguments());
            return answer.putRawValue(
                    "result",
                    new RawValue(
                            json.writeWithBareNaN(result, invocation.function().getGenericReturnType())));
        } catch (Throwable thrown) {
            thrown.setStackTrace(MainThread.withoutLauncher(thrown.getStackTrace()));
            StringWriter trace = new StringWriter();
            thrown.printStackTrace(new PrintWriter(trace));
            answer.putObject("error")
                    .put("type", thrown.getClass().getName())
                    .put("message", thrown.getMessage())
                    .put("trace", trace.toString());
            return answer;
        }
    }

    /** Puts the id in the answer as soon as it is read, so that an error further on can be matched to its request. */
    private Invocation read(String line, ObjectNode answer) throws IOException {
        @Nullable String function = null;
        List<String> arguments = new ArrayList<>();
        try (JsonParser in = json.parser(line)) {
            expect(in, in.nextToken() == JsonToken.START_OBJECT);
            while (in.nextToken() == JsonToken.FIELD_NAME) {
                String name = in.currentName();
                JsonToken value = in.nextToken();
                switch (name) {
                    case "id" -> answer.putRawValue("id", new RawValue(textOfValue(in, line)));
                    case "function" -> function = in.getText();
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
        return Invocation.parse(json, function, arguments);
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

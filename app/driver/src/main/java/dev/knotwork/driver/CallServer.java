package dev.knotwork.driver;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.SaltLease;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.json.Invocation;
import dev.knotwork.json.JsonText;
import dev.knotwork.json.JsonWriter.Numbers;
import dev.knotwork.json.Turns;
import dev.knotwork.json.ValueJson;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.values.Parking;
import dev.knotwork.values.UserText;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers lines of JSON that ask for calls, each as soon as it can. Every line gets exactly one answer. */
public final class CallServer {
    /** No more lines are read while this many are unanswered. */
    private static final int MOST_OPEN = 4096;

    private static final int MOST_GROUPS = 1 << 16;

    /** Begins the line in which a writer that is exiting gives its status as one byte. It gets no answer. */
    private static final String EXIT = "exit ";

    private static final String FORM = "A request is {\"id\":1,\"function\":\"NAME\",\"arguments\":[...]}";

    /**
     * @param function null if it only withdraws its group's calls, or says goodbye
     * @param isQuestion whether it only asks if the function may reach a first answer
     */
    private record Request(
            @Nullable String function,
            boolean isQuestion,
            List<String> arguments,
            Numbers numbers,
            @Nullable String label,
            @Nullable String group,
            @Nullable Ending goodbye) {}

    /** A request's place in the input. Arguments are made in that order, as a loop would make them. */
    private record Place(CompletableFuture<?> earlierRead, CompletableFuture<Boolean> read) {
        Invocation inOrder(Supplier<Invocation> reading) {
            Parking.join(earlierRead);
            try {
                return Turns.take(reading);
            } finally {
                read.complete(true);
            }
        }
    }

    private final JarRun run;
    private final ValueJson json;
    private final PrintWriter out;

    /** Requests are read side by side, so one may come to light after the withdrawal of its group. */
    private final Set<String> withdrawn = ConcurrentHashMap.newKeySet();

    private final Map<TopLevelCall, String> groups = new ConcurrentHashMap<>();

    /**
     * The groups that have lately sent a call, each with the number of the run's drops by then. Their further calls wait out an
     * outage, and fail after another drop, as those of any map do.
     */
    private final Map<String, Integer> begun = latestGroups();

    private final Map<String, GroupOrder> orders = latestGroups();

    private volatile Ending ending;
    private volatile boolean anyFailed;

    /** @param awaitsGoodbye the input may end because its writer has died */
    public CallServer(JarRun run, PrintWriter out, boolean awaitsGoodbye) {
        this.ending = awaitsGoodbye ? Ending.ABANDONED : Ending.FINISHED;
        this.run = run;
        this.json = new ValueJson(run.program(), run::salts);
        this.out = out;
    }

    private static <T> Map<String, T> latestGroups() {
        return Collections.synchronizedMap(new LinkedHashMap<>(16, 0.75f, true) {
            @Override
            protected boolean removeEldestEntry(Map.Entry<String, T> eldest) {
                return size() > MOST_GROUPS;
            }
        });
    }

    /** Returns how the run has ended, once all the input is answered or an answer could not be written. */
    public Ending serve(InputStream input) throws IOException {
        // Each line is decoded by itself, so that bad bytes fail only their own request.
        BufferedReader in = new BufferedReader(new InputStreamReader(input, ISO_8859_1));
        Semaphore room = new Semaphore(MOST_OPEN);
        Turns turns = new Turns();
        CompletableFuture<?> allRead = CompletableFuture.completedFuture(true);
        out.println("{\"ready\":true}");
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (String line = in.readLine(); line != null && !out.checkError(); line = in.readLine()) {
                if (line.startsWith(EXIT)) {
                    ending = line.equals(EXIT + '\0') ? ending : Ending.FAILED;
                    continue;
                }
                String request = line;
                room.acquireUninterruptibly();
                Place place = new Place(allRead, new CompletableFuture<>());
                allRead = CompletableFuture.allOf(allRead, place.read);
                threads.execute(() -> {
                    try {
                        turns.among(() -> print(answer(request, place)));
                    } catch (RuntimeException | Error unanswered) {
                        giveUp(unanswered);
                    } finally {
                        place.read.complete(true);
                        room.release();
                    }
                });
            }
        }
        return anyFailed ? Ending.FAILED : out.checkError() ? Ending.ABANDONED : ending;
    }

    private void print(ObjectNode answer) {
        List<String> line;
        try {
            line = partsOf(answer);
        } catch (OutOfMemoryError e) {
            line = partsOf(failed(answer.retain("id"), e));
        }
        synchronized (this) {
            line.forEach(out::print);
            out.println();
        }
    }

    /** A result's text is escaped already, and may be too large to copy. */
    private static List<String> partsOf(ObjectNode answer) {
        if (answer.get("result") instanceof POJONode result && result.getPojo() instanceof RawValue text) {
            return List.of("{\"id\":" + answer.get("id") + ",\"result\":", (String) text.rawValue(), "}");
        }
        return List.of(JsonText.escaped(answer.toString()));
    }

    /** Only the end of the process can now tell the writer not to wait. */
    private static void giveUp(Throwable why) {
        try {
            System.err.println("knotwork: cannot answer a request: " + why);
        } finally {
            System.exit(1);
        }
    }

    /** @param bytes a line, with one character for each byte */
    private ObjectNode answer(String bytes, Place place) {
        Thread.currentThread().setContextClassLoader(run.program().loader());
        ObjectNode answer = JsonNodeFactory.instance.objectNode().putNull("id");
        GroupOrder.Place position = null;
        try {
            Request request = read(bytes.getBytes(ISO_8859_1), answer);
            String group = request.group;
            if (request.goodbye != null) {
                ending = request.goodbye;
                return answer.putNull("result");
            }
            if (request.function == null) {
                withdraw(Objects.requireNonNull(group));
                return answer.putNull("result");
            }
            String function = request.function;
            if (request.isQuestion) {
                return answer.put(
                        "result",
                        Invocation.overloads(json, function).stream().anyMatch(run.program()::dependsOnFiles));
            }
            if (group != null) {
                Parking.join(place.earlierRead);
                position = orders.computeIfAbsent(group, _ -> new GroupOrder()).next();
            }
            GroupOrder.Place own = position;
            Invocation invocation =
                    place.inOrder(() -> Invocation.parse(json, function, request.arguments, request.label));
            answer.putRawValue(
                    "result", new RawValue(invocation.answer(json, request.numbers, each -> call(each, group, own))));
            if (position != null) {
                position.end(true);
            }
            return answer;
        } catch (Throwable thrown) {
            if (position != null) {
                position.end(false);
            }
            return failed(answer, thrown);
        }
    }

    private ObjectNode failed(ObjectNode answer, Throwable thrown) {
        anyFailed = true;
        String type = thrown.getClass().getName();
        Turns.run(() -> answer.putObject("error")
                .put("type", type)
                .put("message", orElse(thrown::getMessage, null))
                .put("trace", orElse(() -> traceOf(thrown), type + " (its own code failed to describe it)")));
        return answer;
    }

    private @Nullable Object call(Invocation invocation, @Nullable String group, GroupOrder.@Nullable Place position) {
        Supplier<@Nullable Object> calling = () -> run.dispatcher()
                .call(invocation.routineIn(run.program()), invocation.arguments(), position, call -> join(call, group));
        try {
            return group != null && begun.containsKey(group) ? JarRun.patiently(calling) : calling.get();
        } finally {
            Integer drops = group == null ? null : begun.get(group);
            if (drops != null && drops < run.drops().size()) {
                SaltLease.refuseMap(run.drops().get(drops));
            }
        }
    }

    private void join(TopLevelCall call, @Nullable String group) {
        if (group != null) {
            begun.putIfAbsent(group, run.drops().size());
            groups.put(call, group);
            call.whenDone(() -> groups.remove(call));
            if (withdrawn.contains(group)) {
                call.withdraw();
            }
        }
    }

    private void withdraw(String group) {
        withdrawn.add(group);
        groups.forEach((call, own) -> {
            if (own.equals(group)) {
                call.withdraw();
            }
        });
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
        String decoded = new String(bytes, UTF_8);
        String line = UserText.of(decoded);
        Numbers numbers = Numbers.BARE_NAN;
        @Nullable String function = null;
        @Nullable String label = null;
        @Nullable String group = null;
        @Nullable Ending goodbye = null;
        boolean withdraws = false;
        boolean isQuestion = false;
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
                    case "group", "withdraw" -> {
                        expect(in, group == null && value == JsonToken.VALUE_STRING);
                        group = in.getText();
                        withdraws = name.equals("withdraw");
                    }
                    case "goodbye" -> {
                        expect(in, Set.of("finished", "failed", "abandoned").contains(in.getText()));
                        goodbye = Ending.valueOf(in.getText().toUpperCase(Locale.ROOT));
                    }
                    case "label" -> {
                        expect(in, value == JsonToken.VALUE_STRING);
                        label = in.getText();
                    }
                    case "dependsOnFiles" -> isQuestion = in.getBooleanValue();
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
        if (withdraws && function != null) {
            throw new KnotworkException(FORM + ". One that withdraws a group names no function.");
        }
        if (goodbye != null && (withdraws || function != null)) {
            throw new KnotworkException(FORM + ". One that says goodbye asks for nothing else.");
        }
        if (function == null && !withdraws && goodbye == null) {
            throw new KnotworkException(FORM + ". This one names no function.");
        }
        if (!Arrays.equals(decoded.getBytes(UTF_8), bytes)) {
            throw new KnotworkException(FORM + ". This one is not in UTF-8.");
        }
        return new Request(function, isQuestion, arguments, numbers, label, group, goodbye);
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

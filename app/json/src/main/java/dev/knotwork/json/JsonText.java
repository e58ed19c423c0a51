package dev.knotwork.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** JSON's text, to and from a tree of maps, lists, strings, booleans, {@link Numeral}s and nulls. */
public final class JsonText {
    /** A number as it is written. It is rounded only once, when its type is known. */
    record Numeral(String text) {}

    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxStringLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .build())
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .build();

    /** Half a surrogate pair has no UTF-8, and the others could steer a terminal. */
    private static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cs}\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private JsonText() {}

    public static JsonParser parser(String text) throws IOException {
        return FACTORY.createParser(text);
    }

    public static @Nullable Object parse(String text) throws IOException {
        try (JsonParser in = parser(text)) {
            in.nextToken();
            Object tree = parse(in);
            if (in.nextToken() != null) {
                throw new JsonParseException(in, "Something follows the value");
            }
            return tree;
        }
    }

    private static @Nullable Object parse(JsonParser in) throws IOException {
        return switch (in.currentToken()) {
            case START_OBJECT -> {
                Map<String, @Nullable Object> members = new LinkedHashMap<>();
                while (in.nextToken() != JsonToken.END_OBJECT) {
                    String name = in.currentName();
                    in.nextToken();
                    members.put(name, parse(in));
                }
                yield members;
            }
            case START_ARRAY -> {
                List<@Nullable Object> items = new ArrayList<>();
                while (in.nextToken() != JsonToken.END_ARRAY) {
                    items.add(parse(in));
                }
                yield items;
            }
            case VALUE_STRING -> in.getText();
            case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> new Numeral(in.getText());
            case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
            case VALUE_NULL -> null;
            case null, default -> throw new JsonParseException(in, "There is no value");
        };
    }

    public static String print(@Nullable Object tree) throws IOException {
        return print(tree, new IdentityHashMap<>());
    }

    /** @param wrappers the members of an object to put around a part of the tree */
    static String print(@Nullable Object tree, IdentityHashMap<Object, Map<String, @Nullable Object>> wrappers)
            throws IOException {
        TextPieces text = new TextPieces();
        try (JsonGenerator out = FACTORY.createGenerator(text)) {
            print(tree, wrappers, out);
        }
        return escaped(text.take());
    }

    private static void print(
            @Nullable Object tree, IdentityHashMap<Object, Map<String, @Nullable Object>> wrappers, JsonGenerator out)
            throws IOException {
        Map<String, @Nullable Object> marks = wrappers.get(tree);
        if (marks == null || marks.isEmpty()) {
            printBare(tree, wrappers, out);
            return;
        }
        out.writeStartObject();
        for (String name : marks.keySet()) {
            out.writeFieldName(name);
            printBare(marks.get(name), wrappers, out);
        }
        out.writeFieldName(ClassJson.ELEMENTS);
        printBare(tree, wrappers, out);
        out.writeEndObject();
    }

    private static void printBare(
            @Nullable Object tree, IdentityHashMap<Object, Map<String, @Nullable Object>> wrappers, JsonGenerator out)
            throws IOException {
        switch (tree) {
            case null -> out.writeNull();
            case Map<?, ?> members -> {
                out.writeStartObject();
                for (Map.Entry<?, ?> member : members.entrySet()) {
                    out.writeFieldName((String) member.getKey());
                    print(member.getValue(), wrappers, out);
                }
                out.writeEndObject();
            }
            case List<?> items -> {
                out.writeStartArray();
                for (Object item : items) {
                    print(item, wrappers, out);
                }
                out.writeEndArray();
            }
            case Numeral number -> out.writeNumber(number.text());
            case Boolean truth -> out.writeBoolean(truth);
            default -> out.writeString((String) tree);
        }
    }

    /** The same JSON, safe to print. It must have no white space between its tokens but blanks. */
    public static String escaped(String json) {
        return UNPRINTABLE
                .matcher(json)
                .replaceAll(found -> Matcher.quoteReplacement(found.group()
                        .chars()
                        .mapToObj(unit -> "\\u%04x".formatted(unit))
                        .collect(Collectors.joining())));
    }
}

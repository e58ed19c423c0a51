package dev.knotwork.host.parcel;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.SubmittedRun.Stored;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A list of stored files, which is itself stored as JSON and keeps them from being freed. The components' names are its format. */
public sealed interface Parcel {
    ObjectMapper JSON = new ObjectMapper()
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
            .setDefaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL));

    /**
     * What an attempt starts from.
     *
     * @param command the words after {@code knotwork}
     * @param properties the submitter's zone, locales and charsets, and the system properties that they have named
     * @param program the jar and its libraries, which go in {@link #PROGRAM}
     * @param files what the working folder holds at the start
     * @param flags the submitter's other flags for the JVM
     * @param umask the submitter's, in octal
     * @param home how the submitter's folder differs. Earlier releases lack some of these last three.
     */
    record Inputs(
            List<String> command,
            Map<String, String> properties,
            List<Item> program,
            List<Item> files,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> flags,
            @JsonSetter(nulls = Nulls.AS_EMPTY) String umask,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Home home)
            implements Parcel {
        /** Relative to the working folder. */
        public static final String PROGRAM = "../program";

        @Override
        public Stream<Item> items() {
            return Stream.concat(program.stream(), files.stream());
        }
    }

    /**
     * What an attempt left.
     *
     * @param omitted a sentence for each thing in its folder that is not among the files
     * @param removed the inputs that have gone. Their content is not kept.
     */
    record Outputs(
            Item out,
            Item err,
            List<Item> files,
            List<String> omitted,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Item> removed)
            implements Parcel {
        @Override
        public Stream<Item> items() {
            return Stream.concat(Stream.of(out, err), files.stream());
        }
    }

    Stream<Item> items();

    /** Forgetting spares it for as long as the result is reachable. */
    default Stored store(ChunkStore chunks) throws IOException {
        List<Key> named = items().flatMap(item -> item.parts().stream()).toList();
        return new Stored(
                Content.write(chunks, new ByteArrayInputStream(JSON.writeValueAsBytes(this)), named),
                items().mapToLong(Item::bytes).sum());
    }

    static <P extends Parcel> P read(ChunkStore chunks, Key key, Class<P> type) throws IOException {
        try (InputStream in = Content.read(chunks, key)) {
            return JSON.readValue(in, type);
        } catch (JacksonException e) {
            throw new KnotworkException("The run's list of files cannot be read: " + e.getOriginalMessage(), e);
        }
    }
}

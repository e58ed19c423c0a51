package dev.knotwork.protocol;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The fields that every message has at one {@link Level}. */
final class MessageLayout {
    final RecordCodec hello;

    /** Stands for all its {@link #shapes}. */
    final int digest;

    private final int level;
    private final Map<Class<?>, Integer> tags = new HashMap<>();
    private final Map<Integer, RecordCodec> codecs = new TreeMap<>();

    MessageLayout(int level) {
        this.level = level;
        hello = RecordCodec.of(Hello.class, level);
        register(Message.class);
        digest = shapes().hashCode();
    }

    private void register(Class<?> kind) {
        if (!RecordCodec.exists(kind, level)) {
            return;
        }
        if (kind.isSealed()) {
            Arrays.stream(kind.getPermittedSubclasses()).forEach(this::register);
            return;
        }
        int tag = kind.getSimpleName().hashCode() & Integer.MAX_VALUE;
        tags.put(kind, tag);
        if (codecs.put(tag, RecordCodec.of(kind, level)) != null) {
            throw new IllegalStateException(kind + " has the tag of another message. Give it another name.");
        }
    }

    /** The hash of a message's simple name, so that adding a message moves no tag. */
    int tagOf(Message message) {
        Integer tag = tags.get(message.getClass());
        if (tag == null) {
            throw new IllegalArgumentException(
                    "Level " + level + " has no " + message.getClass().getSimpleName());
        }
        return tag;
    }

    RecordCodec codec(int tag) {
        RecordCodec codec = codecs.get(tag);
        if (codec == null) {
            throw new WireException("no record has the tag " + tag);
        }
        return codec;
    }

    /** Those of the messages that leave a worker's machine. A worker and its child processes are always of one build. */
    List<String> shapes() {
        return Stream.concat(
                        Stream.of(hello),
                        tags.entrySet().stream()
                                .filter(kind -> !ChildMessage.class.isAssignableFrom(kind.getKey()))
                                .map(kind -> codec(kind.getValue())))
                .map(RecordCodec::shape)
                .sorted()
                .toList();
    }
}

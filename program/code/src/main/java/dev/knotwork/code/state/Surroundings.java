package dev.knotwork.code.state;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;
import dev.knotwork.values.Key;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The system properties and environment variables that a program's own code names, as they were in the user's process.
 * Only digests of their values travel, since they may be secrets. Also that process's default locale and time zone.
 *
 * @param properties the names of all the properties that it was given
 */
public record Surroundings(List<Value> values, List<String> properties, Locale locale, ZoneId zone) {
    record Value(boolean variable, String name, Key digest) {
        static @Nullable Value here(boolean variable, String name) {
            String value = variable ? System.getenv(name) : System.getProperty(name);
            return value == null
                    ? null
                    : new Value(variable, name, new Digest().add(name, value).finish());
        }

        boolean isAmong(Set<Origin.Root> reads) {
            return variable
                    ? reads.contains(new Origin.Variable(name)) || reads.contains(new Origin.Variable(null))
                    : reads.contains(new Origin.Property(name)) || reads.contains(new Origin.Property(null));
        }
    }

    public static Surroundings capture(Collection<byte[]> authored) {
        SortedSet<String> names = new TreeSet<>();
        boolean reads = false;
        boolean setsLocale = false;
        for (byte[] bytes : authored) {
            for (PoolEntry constant : ClassFile.of().parse(bytes).constantPool()) {
                if (constant instanceof StringEntry text && !text.stringValue().isEmpty()) {
                    names.add(text.stringValue());
                }
                if (constant instanceof MethodRefEntry call) {
                    reads |= JdkCalls.readsSurroundings(Symbol.of(call));
                    setsLocale |= Setting.writtenBy(Symbol.of(call)).contains(Setting.LOCALE);
                }
            }
        }
        List<Value> values = new ArrayList<>();
        for (String name : reads ? names : Set.<String>of()) {
            for (boolean variable : List.of(false, true)) {
                Value value = Value.here(variable, name);
                if (value != null) {
                    values.add(value);
                }
            }
        }
        List<String> properties = System.getProperties().stringPropertyNames().stream()
                .filter(name -> !isTheJvms(name))
                .sorted()
                .toList();
        // Main has yet to run, and SharedState lets it set only a locale that formats like this one.
        return new Surroundings(values, properties, setsLocale ? Locale.US : localeHere(), ZoneId.systemDefault());
    }

    /** Whether every JVM has a property, or Knotwork's own libraries do. */
    static boolean isTheJvms(String property) {
        return property.matches(
                "(java|jdk|sun|os|user|file|line|path|native|std(in|out|err)|io\\.netty|knotwork)\\..*");
    }

    public static Surroundings read(DataInput in) throws IOException {
        List<Value> values = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            values.add(new Value(in.readBoolean(), in.readUTF(), new Key(in.readLong(), in.readLong())));
        }
        List<String> properties = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            properties.add(in.readUTF());
        }
        return new Surroundings(values, properties, Locale.forLanguageTag(in.readUTF()), ZoneId.of(in.readUTF()));
    }

    public void write(DataOutput out) throws IOException {
        out.writeInt(values.size());
        for (Value value : values) {
            out.writeBoolean(value.variable);
            out.writeUTF(value.name);
            out.writeLong(value.digest.high());
            out.writeLong(value.digest.low());
        }
        out.writeInt(properties.size());
        for (String name : properties) {
            out.writeUTF(name);
        }
        out.writeUTF(locale.toLanguageTag());
        out.writeUTF(zone.getId());
    }

    /** The ones that a function reads, which are part of its identity. It is refused if one is different here. */
    public List<Value> seenBy(Symbol function, Set<Origin.Root> reads) {
        List<Value> seen = values.stream().filter(value -> value.isAmong(reads)).toList();
        for (Value value : seen) {
            if (!Objects.equals(value, Value.here(value.variable, value.name))) {
                throw new KnotworkException(function.label() + " reads the "
                        + (value.variable ? "environment variable " : "system property ") + value.name
                        + ", which has another value on the worker than in your process. Read it in main, and pass it"
                        + " as an argument.");
            }
        }
        return seen;
    }

    /** Likewise for what it sees of the default locale and time zone. */
    public List<String> settingsSeenBy(Symbol function, Set<Origin.Root> reads) {
        List<String> seen = new ArrayList<>();
        for (Setting setting : Setting.values()) {
            if (reads.contains(setting)) {
                String difference = differenceIn(setting);
                if (difference != null) {
                    throw new KnotworkException(
                            function.label() + " uses " + setting.label() + ", which " + difference);
                }
                seen.add(setting.under(locale, zone));
            }
        }
        return seen;
    }

    /** How a setting differs here and what to do about that, or null if it does not. */
    @Nullable
    String differenceIn(Setting setting) {
        if (setting.under(locale, zone).equals(setting.under(localeHere(), ZoneId.systemDefault()))) {
            return null;
        }
        return setting == Setting.ZONE
                ? "is " + zone + " in your process and " + ZoneId.systemDefault()
                        + " on the worker. Name the zone, or pass it as an argument."
                : "is " + locale + " in your process and " + localeHere()
                        + " on the worker. Name one, as in String.format(Locale.ROOT, ...), or start main with"
                        + " Locale.setDefault(Locale.US).";
    }

    private static Locale localeHere() {
        return Locale.getDefault(Locale.Category.FORMAT);
    }
}

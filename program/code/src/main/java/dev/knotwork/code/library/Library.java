package dev.knotwork.code.library;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Header;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one jar or folder, in order of name and without timestamps. They stay compressed in memory, since most
 * of a library is never read. Its key is its checksum.
 */
public final class Library {
    public static final String CLASS = ".class";
    private static final int VERSION = 1;

    /** One file. It has a header if it is a class that can be loaded by this name. */
    public record Entry(byte[] packed, @Nullable Header header) {
        static Entry of(String name, byte[] bytes) {
            ByteArrayOutputStream packed = new ByteArrayOutputStream(bytes.length / 2);
            try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                    DeflaterOutputStream out = new DeflaterOutputStream(packed, deflater, 4096)) {
                out.write(bytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return new Entry(packed.toByteArray(), name.endsWith(CLASS) ? header(name, bytes) : null);
        }

        private static @Nullable Header header(String name, byte[] bytes) {
            try {
                ClassModel model = ClassFile.of().parse(bytes);
                boolean loadable =
                        !model.isModuleInfo() && name.equals(model.thisClass().asInternalName() + CLASS);
                return loadable ? Header.of(model) : null;
            } catch (IllegalArgumentException notAClass) {
                return null; // As in plain Java, this is an error only for a program that loads it.
            }
        }

        public byte[] bytes() {
            try (InputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
                return in.readAllBytes();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private final SortedMap<String, Entry> entries;
    private final Key key;

    Library(Map<String, Entry> entries) {
        this.entries = new TreeMap<>(entries);
        this.key = Content.keyOf(open());
    }

    public Library(Key key, InputStream content) throws IOException {
        this.entries = new TreeMap<>();
        this.key = key;
        DataInputStream in = new DataInputStream(content);
        checkVersion(in.readInt(), VERSION);
        for (int left = in.readInt(); left > 0; left--) {
            String name = in.readUTF();
            byte[] packed = in.readNBytes(in.readInt());
            entries.put(name, new Entry(packed, in.readBoolean() ? Header.read(in) : null));
        }
    }

    public static String className(String file) {
        return file.substring(0, file.length() - CLASS.length());
    }

    public static void checkVersion(int found, int known) {
        if (found != known) {
            throw new KnotworkException("The code was uploaded in format " + found + " and this node reads format "
                    + known + ". Use the same version of Knotwork on clients and workers.");
        }
    }

    public Key key() {
        return key;
    }

    public SortedMap<String, Entry> entries() {
        return Collections.unmodifiableSortedMap(entries);
    }

    /** The form in which it is stored. */
    public InputStream open() {
        return stored(out -> {
            out.writeInt(VERSION);
            out.writeInt(entries.size());
            for (Map.Entry<String, Entry> file : entries.entrySet()) {
                out.writeUTF(file.getKey());
                out.writeInt(file.getValue().packed().length);
                out.write(file.getValue().packed());
                Header header = file.getValue().header();
                out.writeBoolean(header != null);
                if (header != null) {
                    header.write(out);
                }
            }
        });
    }

    public interface Writer {
        void write(DataOutputStream out) throws IOException;
    }

    public static InputStream stored(Writer writer) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            writer.write(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new ByteArrayInputStream(bytes.toByteArray());
    }
}

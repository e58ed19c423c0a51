package dev.knotwork.code.classfile;

import java.nio.ByteBuffer;
import java.util.Set;
import org.objectweb.asm.ClassReader;

/**
 * Hides the type annotations inside a class's methods, which no running program can see. Some versions of javac give
 * them positions outside the method, as in Log4j 2.24. The JVM does not mind, but the JDK's class file library refuses.
 */
public final class CodeAnnotations {
    private static final Set<String> NAMES = Set.of("RuntimeVisibleTypeAnnotations", "RuntimeInvisibleTypeAnnotations");

    private final ClassReader reader;
    private final ByteBuffer file;
    private final char[] text;

    private CodeAnnotations(byte[] bytes) {
        reader = new ClassReader(bytes);
        file = ByteBuffer.wrap(bytes);
        text = new char[reader.getMaxStringLength()];
    }

    /** Changes a class file in place, by giving each such attribute a name that means nothing, and returns it. */
    public static byte[] hide(byte[] bytes) {
        try {
            new CodeAnnotations(bytes).hideAll();
        } catch (IllegalArgumentException | IndexOutOfBoundsException _) {
            // It is no class file of a known version, and whoever reads it next says so.
        }
        return bytes;
    }

    private void hideAll() {
        file.position(reader.header + 6);
        skip(2 * count());
        for (int fieldsThenMethods = 0; fieldsThenMethods < 2; fieldsThenMethods++) {
            for (int members = count(); members > 0; members--) {
                skip(4);
                attributes(file.getShort(), false);
            }
        }
    }

    /** @param descriptor the place of the member's descriptor among the constants, which serves as that name */
    private void attributes(short descriptor, boolean inCode) {
        for (int left = count(); left > 0; left--) {
            int start = file.position();
            String name = reader.readUTF8(start, text);
            int length = file.getInt(start + 2);
            file.position(start + 6);
            if (inCode && NAMES.contains(name)) {
                file.putShort(start, descriptor);
            } else if (!inCode && "Code".equals(name)) {
                skip(4);
                skip(file.getInt());
                skip(8 * count());
                attributes(descriptor, true);
            }
            file.position(start + 6 + length);
        }
    }

    private int count() {
        return Short.toUnsignedInt(file.getShort());
    }

    private void skip(int bytes) {
        file.position(file.position() + bytes);
    }
}

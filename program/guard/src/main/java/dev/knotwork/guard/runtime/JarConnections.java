package dev.knotwork.guard.runtime;

import java.io.IOException;
import java.net.JarURLConnection;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The JDK keeps one open jar for all {@code jar:} URLs of a file. On a worker, that is left only for reading the programs'
 * own jars, which never change. Nobody is given such a jar, so nobody can close it for the others.
 */
public final class JarConnections {
    /** The paths in the URLs of programs' jars match this. Only a worker has it. */
    private static volatile @Nullable Pattern code;

    private JarConnections() {}

    /** @param jars a pattern for their paths within the folder */
    public static void shareOnlyUnder(Path folder, String jars) {
        code = Pattern.compile(Pattern.quote(folder.toUri().getRawPath()) + jars);
    }

    /** The patched JDK calls it as it connects. */
    public static boolean mayShare(boolean usesCaches, JarURLConnection connection) {
        Pattern own = code;
        return usesCaches
                && (own == null
                        || own.matcher(connection.getJarFileURL().getPath()).matches());
    }

    /** The patched JDK passes a connection's content through here. The source gives the asker's own table of jars. */
    @SuppressWarnings("unchecked")
    public static @Nullable Object handOut(@Nullable Object content, JarURLConnection connection, int source)
            throws IOException {
        if (code == null || !(content instanceof JarFile) || !mayShare(connection.getUseCaches(), connection)) {
            return content;
        }
        if (!(Inputs.report(source, null, null) instanceof Map<?, ?> table)) {
            return content;
        }
        var given = (Map<Object, JarFile>) table;
        JarFile jar = given.get(connection);
        if (jar == null) {
            jar = given.get(content);
            if (jar == null || isClosed(jar)) {
                JarURLConnection own = (JarURLConnection) connection.getURL().openConnection();
                own.setUseCaches(false);
                jar = own.getJarFile();
                given.put(content, jar);
            }
            given.put(connection, jar);
        }
        return jar;
    }

    private static boolean isClosed(JarFile jar) {
        try {
            var _ = jar.getComment();
            return false;
        } catch (IllegalStateException _) {
            return true;
        }
    }
}

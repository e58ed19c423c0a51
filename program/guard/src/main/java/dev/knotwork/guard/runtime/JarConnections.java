package dev.knotwork.guard.runtime;

import java.io.IOException;
import java.net.JarURLConnection;
import java.nio.file.Path;
import java.util.jar.JarFile;
import org.jspecify.annotations.Nullable;

/**
 * The JDK keeps one open jar for all {@code jar:} URLs of a file. On a worker, that is left only for reading the programs'
 * own jars, which never change. Nobody is given such a jar, so nobody can close it for the others.
 */
public final class JarConnections {
    /** The paths in the URLs of programs' jars begin with this. Only a worker has it. */
    private static volatile @Nullable String code;

    private JarConnections() {}

    public static void shareOnlyUnder(Path folder) {
        code = folder.toUri().getRawPath();
    }

    /** The patched JDK calls it as it connects. */
    public static boolean mayShare(boolean usesCaches, JarURLConnection connection) {
        String folder = code;
        return usesCaches
                && (folder == null || connection.getJarFileURL().getPath().startsWith(folder));
    }

    /** The patched JDK passes a connection's content through here. */
    public static @Nullable Object handOut(@Nullable Object content, JarURLConnection connection) throws IOException {
        if (code == null || !(content instanceof JarFile) || !mayShare(connection.getUseCaches(), connection)) {
            return content;
        }
        JarURLConnection own = (JarURLConnection) connection.getURL().openConnection();
        own.setUseCaches(false);
        return own.getJarFile();
    }
}

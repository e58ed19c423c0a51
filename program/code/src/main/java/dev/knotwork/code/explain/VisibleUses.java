package dev.knotwork.code.explain;

import dev.knotwork.code.inputs.Use;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The members of the JDK by which programs usually reach files, sockets, processes, native code and the machine. */
final class VisibleUses {
    /** @param members matches an owner, a dot, a name and a descriptor */
    record Kind(Use use, String deed, Pattern members) {
        private Kind(Use use, String deed, String... members) {
            this(use, deed, Pattern.compile("java/(" + String.join("|", members) + ").*"));
        }
    }

    private static final String BY_NAME = "\\.<init>\\(Ljava/(lang/String|io/File);";

    /** The first that matches counts. */
    private static final List<Kind> KINDS = List.of(
            new Kind(Use.TEMPORARY_FILE, "makes a temporary file", "(io/File|nio/file/Files)\\.createTemp"),
            new Kind(
                    Use.FILE_CHANGE,
                    "changes a file",
                    "nio/file/Files\\.(write|delete|create|move|set|newOutputStream|newBufferedWriter)",
                    "nio/file/Files\\.copy\\(.*;Ljava/nio/file/Path;",
                    "io/File\\.(delete|mkdir|createNewFile|renameTo|set)",
                    "(io/(FileOutputStream|FileWriter|PrintWriter|PrintStream)|util/Formatter)" + BY_NAME),
            new Kind(
                    Use.FILE_READ,
                    "reads a file, or asks about one",
                    "nio/(file/Files\\.|file/Path\\.toRealPath|channels/\\w*FileChannel\\.open)",
                    "io/File\\.(exists|is(File|Directory)|can|length|lastModified|list|get\\w+Space)",
                    "(io/(FileInputStream|FileReader|RandomAccessFile)|util/(zip/Zip|jar/Jar)File)" + BY_NAME,
                    "util/Scanner\\.<init>\\(Ljava/(io/File|nio/file/Path);"),
            new Kind(
                    Use.NETWORK,
                    "uses the network",
                    "net/(Server|Datagram)?Socket\\.(<init>\\([^)]|connect|bind)",
                    "net/(http/HttpClient\\.send|InetAddress\\.getLocalHost)",
                    "nio/channels/\\w*(Socket|Datagram)Channel\\.(connect|bind|open\\(Ljava/net/SocketAddress)"),
            new Kind(Use.PROCESS, "starts a process", "lang/(ProcessBuilder\\.start|Runtime\\.exec)"),
            new Kind(
                    Use.NATIVE_CODE,
                    "loads native code",
                    "lang/(System|Runtime)\\.load",
                    "lang/foreign/(Linker\\.downcallHandle|SymbolLookup\\.libraryLookup)"),
            new Kind(Use.PIPE, "reads standard input", "lang/(System\\.inL|IO\\.readln)"),
            new Kind(
                    Use.MACHINE,
                    "reads the state of its machine or JVM",
                    "lang/(Runtime\\.(free|total)Memory|ProcessHandle\\.pid|Thread\\.getName)",
                    "lang/management/ManagementFactory\\.get"));

    private VisibleUses() {}

    static Optional<Kind> of(String member) {
        return KINDS.stream()
                .filter(kind -> kind.members.matcher(member).matches())
                .findFirst();
    }
}

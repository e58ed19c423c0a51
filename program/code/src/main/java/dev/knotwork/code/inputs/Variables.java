package dev.knotwork.code.inputs;

import dev.knotwork.code.settings.Environment;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The environment variables that a user has chosen, as opposed to those that any machine or terminal sets for itself. */
public final class Variables {
    private static final Pattern NAME = Pattern.compile("[A-Za-z_]\\w*");

    private static final Pattern OF_MACHINE = Pattern.compile(
            String.join(
                    "|",
                    "_|HOME|HOSTNAME|LOGNAME|(OLD)?PWD|(MAN|INFO|LD_LIBRARY_|CLASS)?PATH|TE?MP(DIR)?|USER(NAME)?|MAIL|SHELL|SHLVL",
                    "LANG(UAGE)?|LC_.*|TZ|(COLOR)?TERM|TERM(CAP|INFO.*|_PROGRAM.*|_SESSION_ID|INAL_EMULATOR)|TMUX|COLUMNS|LINES|NO_COLOR|CLICOLOR.*|LS_COLORS|DISPLAY|EDITOR|PAGER|PS[1-4]",
                    "LESS(OPEN|CLOSE)?|MOTD_SHOWN|HIST(SIZE|FILE(SIZE)?|CONTROL)|DEBUGINFOD_URLS|VISUAL|STY|WINDOWID|XAUTHORITY|WAYLAND_DISPLAY",
                    "(SUDO|SELINUX|GNOME|GTK|QT|VTE|VSCODE|MALLOC|KUBERNETES)_.*|DESKTOP_SESSION|SESSION_MANAGER|GDMSESSION",
                    "(SSH|XDG|DBUS|TMUX|SYSTEMD|KNOTWORK)_.*|INVOCATION_ID|JOURNAL_STREAM|JAVA_HOME|.*JAVA(_TOOL)?_OPT(ION)?S"));

    /** In a submitted {@code main}, those that its submitter has set, and that this process lacks or has otherwise. */
    private static volatile Set<String> lost = Set.of();

    private Variables() {}

    public static boolean isChosen(String name) {
        return !OF_MACHINE.matcher(name).matches();
    }

    /** The chosen ones that a process's command or scripts name, and that it has not been given a value of its own for. */
    static Stream<String> namedBy(ProcessBuilder process) {
        return CommandText.find(process, NAME).filter(name -> isChosen(name) && isInherited(name, process));
    }

    private static boolean isInherited(String name, ProcessBuilder process) {
        return Objects.equals(process.environment().get(name), System.getenv(name));
    }

    /**
     * This process's, each with a digest of its value. One whose name suggests a secret has none, unless the program names it.
     *
     * @param isNamed whether the authors' code has this string
     */
    public static Map<String, String> digests(Predicate<String> isNamed) {
        Map<String, String> digests = new TreeMap<>(Map.of("", "")); // So that having none differs from not telling.
        System.getenv().forEach((name, value) -> {
            if (isChosen(name)) {
                boolean isTold = !EnvironmentProbe.SECRET.matcher(name).find() || isNamed.test(name);
                digests.put(name, isTold ? Environment.digest(name, value) : Environment.UNTOLD);
            }
        });
        return digests;
    }

    /** Of a user's {@link #digests}, those that this process lacks or has otherwise. */
    static Set<String> lostOf(Map<String, String> digests) {
        Map<String, String> own = digests(name -> !Environment.UNTOLD.equals(digests.get(name)));
        Set<String> names = new TreeSet<>(digests.keySet());
        names.removeIf(name -> Objects.equals(digests.get(name), own.get(name)));
        return names;
    }

    /** Makes this process stand for a submitter that has these {@link #digests}. */
    public static LostVariables standFor(Map<String, String> submitters) {
        lost = lostOf(submitters);
        return new LostVariables(lost);
    }

    static Set<String> lost() {
        return lost;
    }
}

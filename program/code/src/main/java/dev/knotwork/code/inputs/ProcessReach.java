package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which environment variables a process can read. It is any of them, unless all its code is in sight: executables that neither
 * list the variables nor run other code, and plain shell commands made of those. Such code reads only the ones that it names.
 */
final class ProcessReach {
    private static final int MOST_BYTES = 16 << 20;
    private static final Pattern OF_RUNTIME =
            Pattern.compile("(LD|GLIBC|GCONV|RES)_.*|LOCPATH|POSIXLY_CORRECT|(BASH_)?ENV");
    private static final Pattern OPENS =
            Pattern.compile("\0(_*environ|f?exec[lv]\\w*|posix_spawnp?|system|popen|dlm?open)\0");

    /** The file tools link it. It has such calls, and they use none. */
    private static final String SELINUX = "libselinux.so";

    private static final Pattern SHELL = Pattern.compile("(/usr)?(/bin/)?(env )?(ba|da)?sh");
    private static final Pattern SHEBANG = Pattern.compile("#! ?(.*)");
    private static final Pattern COMPUTES_NAMES = Pattern.compile("\\$\\{!|\\$\\(\\(|/proc/|PATH=");
    private static final Pattern COMMAND_ENDS = Pattern.compile("[;|()`\n]|(?<![<>])&");
    private static final Pattern BEFORE_COMMAND =
            Pattern.compile("^(\\s*(if|then|elif|else|while|until|do|!|\\{|\\w+=[^\\s\"'\\\\]*)(\\s|$))*\\s*");
    private static final Pattern HARMLESS =
            Pattern.compile("|#.*|echo|printf|exit|read|wait|true|false|:|test|\\[|for|fi|done|}");

    /** By digest, an executable's text, or nothing if it may read any variable. */
    private static final Cache<String, Optional<String>> TEXTS = Caffeine.newBuilder()
            .maximumWeight(MOST_BYTES)
            .<String, Optional<String>>weigher(
                    (_, text) -> 1000 + text.orElse("").length())
            .executor(Runnable::run)
            .build();

    private final ProcessBuilder process;
    private final List<String> texts = new ArrayList<>();
    private final Set<Path> seen = new HashSet<>();

    private ProcessReach(ProcessBuilder process) {
        this.process = process;
    }

    /** Those of these variables that it may read. */
    static List<String> among(List<String> names, ProcessBuilder process) {
        ProcessReach reach = new ProcessReach(process);
        try {
            return names.isEmpty() || !reach.seesAll()
                    ? names
                    : names.stream().filter(reach::isNamed).toList();
        } catch (IOException | InvalidPathException _) {
            return names;
        }
    }

    private boolean isNamed(String name) {
        Pattern word = Pattern.compile(Pattern.quote(name) + "\\b");
        return OF_RUNTIME.matcher(name).matches()
                || texts.stream().anyMatch(text -> word.matcher(text).find());
    }

    private boolean seesAll() throws IOException {
        List<String> words = process.command();
        texts.addAll(words);
        if (words.size() < 2 || !SHELL.matcher(words.getFirst()).matches()) {
            return !words.isEmpty() && seesProgram(words.getFirst(), System.getenv("PATH"));
        }
        return words.get(1).equals("-c")
                ? words.size() > 2 && seesScript(words.get(2))
                : seesScript(read(inFolder(words.get(1))));
    }

    /** A sign that is quoted cuts the text too, which only makes a piece that is no known command. */
    private boolean seesScript(String script) throws IOException {
        texts.add(script);
        for (String command : COMMAND_ENDS.split(script, -1)) {
            String name = BEFORE_COMMAND.matcher(command).replaceFirst("").split("\\s", 2)[0];
            if (!HARMLESS.matcher(name).matches()
                    && !seesProgram(name, process.environment().get("PATH"))) {
                return false;
            }
        }
        return !COMPUTES_NAMES.matcher(script).find();
    }

    private boolean seesProgram(String name, @Nullable String path) throws IOException {
        Stream<String> places = name.contains("/")
                ? Stream.of(name)
                : Stream.of((path == null ? "/bin:/usr/bin" : path).split(File.pathSeparator))
                        .map(folder -> Path.of(folder, name).toString());
        Path file = places.map(this::inFolder)
                .filter(each -> Files.isRegularFile(each) && Files.isExecutable(each))
                .findFirst()
                .orElse(null);
        if (file == null || Files.size(file) > MOST_BYTES) {
            return false;
        }
        if (!seen.add(file)) {
            return true;
        }
        String content = read(file);
        Matcher shebang = SHEBANG.matcher(content);
        if (shebang.lookingAt()) {
            return SHELL.matcher(shebang.group(1)).matches() && seesScript(content);
        }
        String digest = NativeFiles.digestOf(file).orElseThrow(IOException::new);
        Optional<String> text = TEXTS.getIfPresent(digest);
        if (text == null) {
            text = textOf(file, content);
            TEXTS.put(digest, text);
        }
        text.ifPresent(texts::add);
        return text.isPresent();
    }

    /** One that is linked statically names none of its calls. */
    private static Optional<String> textOf(Path executable, String content) throws IOException {
        if (!content.contains("\0libc.so") || OPENS.matcher(content).find()) {
            return Optional.empty();
        }
        StringBuilder all = new StringBuilder(content);
        for (Path library : NativeFiles.neededBy(executable)) {
            String text = read(library);
            if (!library.toFile().getName().startsWith(SELINUX)
                    && OPENS.matcher(text).find()) {
                return Optional.empty();
            }
            all.append(text);
        }
        return Optional.of(all.toString());
    }

    private Path inFolder(String name) {
        File folder = process.directory();
        return folder == null ? Path.of(name) : folder.toPath().resolve(name);
    }

    private static String read(Path file) throws IOException {
        if (!Files.isRegularFile(file) || Files.size(file) > MOST_BYTES) {
            throw new IOException(file + " is no file of a size to be searched.");
        }
        return Files.readString(file, ISO_8859_1);
    }
}

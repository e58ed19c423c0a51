package dev.knotwork.code.inputs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** What a process reads is not seen, but the names in its command and in its scripts are. */
public final class CommandText {
    private static final int MOST_SCRIPT_BYTES = 1 << 20;
    private static final Pattern SCRIPT =
            Pattern.compile("(?i).*\\.((ba|z|k)?sh|py|r|pl|rb|m?js|jl|lua|sql|awk|groovy|java)");
    private static final Pattern COMMENT = Pattern.compile("(?m)^\\s*(#|//|-- ).*");

    private CommandText() {}

    /** The pieces of that text that have some form. */
    public static Stream<String> find(ProcessBuilder process, Pattern form) {
        List<String> texts = new ArrayList<>(process.command());
        for (String word : process.command()) {
            File file = new File(word).isAbsolute() ? new File(word) : new File(process.directory(), word);
            if (file.isFile() && file.length() <= MOST_SCRIPT_BYTES) {
                String text = read(file);
                if (text.startsWith("#!") || SCRIPT.matcher(word).matches()) {
                    texts.add(COMMENT.matcher(text).replaceAll(""));
                }
            }
        }
        return texts.stream()
                .flatMap(text -> form.matcher(text).results())
                .map(MatchResult::group)
                .distinct();
    }

    private static String read(File file) {
        try {
            return new String(Files.readAllBytes(file.toPath()), UTF_8);
        } catch (IOException _) {
            return ""; // The process cannot read it either.
        }
    }
}

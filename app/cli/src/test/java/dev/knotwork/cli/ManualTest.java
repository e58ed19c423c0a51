package dev.knotwork.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class ManualTest {
    @Test
    void theReferenceNamesEveryCommandAndOption() throws IOException {
        List<String> names = Main.commandLine().getSubcommands().values().stream()
                .map(CommandLine::getCommandSpec)
                .filter(command -> !command.helpCommand())
                .<String>mapMulti((command, add) -> {
                    add.accept("`" + command.name() + "`");
                    command.options().stream()
                            .filter(option -> !option.hidden() && !option.versionHelp())
                            .forEach(option -> add.accept(option.longestName()));
                })
                .toList();

        assertThat(Files.readString(Path.of("../../docs/commands.md"))).contains(names);
    }
}

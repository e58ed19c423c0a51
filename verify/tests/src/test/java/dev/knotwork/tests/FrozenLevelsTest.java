package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.SectionDraft;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.Since;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.TrunkMessage;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.Rules;
import dev.knotwork.values.call.Template;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares this build's forms at each released level with those that the release had. See docs/compatibility.md. */
class FrozenLevelsTest {
    private static final Path FROZEN = Path.of("src/test/resources/levels");

    /** What coordinators store for each other, or send outside {@link Wire}. What these hold is followed. */
    private static final String SHARED_RECORDS = """
            replication.raft.Message$Envelope store.forget.ShardOrder store.forget.ShardOrder$Step
            protocol.Status protocol.RunSummary protocol.RunRecord protocol.SubmittedRun protocol.DayUsage protocol.AuditEvent
            coordinator.backup.Request coordinator.backup.Request$Progress coordinator.backup.Request$Opened
            coordinator.control.Outlook host.parcel.Parcel$Inputs host.parcel.Parcel$Outputs
            coordinator.growth.Growth$Fetch coordinator.growth.Growth$Fetched coordinator.growth.Growth$Progress
            coordinator.control.Change coordinator.control.RunDetails coordinator.control.Submission
            coordinator.control.CensusResult coordinator.control.Hold$State coordinator.control.Upgrade$Outcome
            coordinator.control.ForgetJobs$Entry coordinator.control.ForgetJobs$Report coordinator.control.Tally$Source
            coordinator.control.LostWorkers$Stored coordinator.control.RunHistory$Ended
            """;

    /** A format that changes at a level keeps its old constant, for writing below that level. */
    private static final String FORMATS = """
            protocol.Wire.VERSION protocol.RecordPart.FORMAT values.content.Envelope.FORMAT values.content.Manifest.VERSION
            replication.link.Transport.PROTOCOL replication.folder.DataFolder.FORMAT replication.folder.DataFolder.WHOLE_FORMAT
            store.Manifest.VERSION store.base.Format.VERSION coordinator.control.Change.VERSION
            """;

    /** Only clients and workers of one edition need agree on these. */
    private static final String FORMATS_OF_RULES =
            "code.bundle.Bundle.VERSION code.constants.LibraryConstants.VERSION code.library.LibraryIndex.VERSION";

    private static final String EDITION = "edition ";

    @Test
    void noReleasedLevelHasChanged() throws Exception {
        Path written = Files.createDirectories(Path.of("target/levels"));
        for (int level = Level.oldest(); level <= Level.newest(); level++) {
            Files.write(written.resolve(level + ".txt"), describe(level));
        }
        assertThat(FROZEN.resolve(Level.oldest() + ".txt")).exists();
        for (int level = Level.oldest(); Files.exists(FROZEN.resolve(level + ".txt")); level++) {
            List<String> frozen = linesOf(FROZEN, level);
            boolean hasSameRules = frozen.stream().anyMatch(line -> line.startsWith(EDITION + Rules.edition() + " "));
            Predicate<String> binds = line -> hasSameRules || !line.startsWith(EDITION);
            assertThat(linesOf(written, level))
                    .filteredOn(binds)
                    .as("Level %d is released. Put the change at the next, as docs/compatibility.md says", level)
                    .containsExactlyInAnyOrderElementsOf(
                            frozen.stream().filter(binds).toList());
        }
    }

    private static List<String> linesOf(Path dir, int level) throws IOException {
        return Files.readAllLines(dir.resolve(level + ".txt"));
    }

    private static List<String> describe(int level) throws ClassNotFoundException, IOException {
        List<String> lines = new ArrayList<>();
        for (String name : words(FORMATS)) {
            lines.add("format " + constant(name));
        }
        for (String name : words(FORMATS_OF_RULES)) {
            lines.add(EDITION + Rules.edition() + " " + constant(name));
        }
        Wire.shapes(level).forEach(shape -> lines.add("message " + shape));
        for (Message message : codedByHand()) {
            FrameDraft frame = new FrameDraft(0);
            frame.speak(level);
            frame.add(message, message instanceof KeyMessage.Watch ? FrameDraft.HURRIED_NANOS : 0);
            lines.add("frame " + message.getClass().getSimpleName() + " "
                    + HexFormat.of().formatHex(frame.bytes().toArray()));
        }
        Set<String> records = new TreeSet<>();
        for (String name : words(SHARED_RECORDS)) {
            nameOf(Class.forName("dev.knotwork." + name), level, records);
        }
        lines.addAll(records);
        return lines;
    }

    private static List<String> words(String text) {
        return List.of(text.strip().split("\\s+", -1));
    }

    /** It reads the class file. The tests' classes are other tests' programs, which are refused if they open private members. */
    private static String constant(String name) throws IOException {
        int dot = name.lastIndexOf('.');
        String file = "/dev/knotwork/" + name.substring(0, dot).replace('.', '/') + ".class";
        try (InputStream in = FrozenLevelsTest.class.getResourceAsStream(file)) {
            return ClassFile.of().parse(in.readAllBytes()).fields().stream()
                    .filter(field -> field.fieldName().equalsString(name.substring(dot + 1)))
                    .flatMap(field -> field.findAttribute(Attributes.constantValue()).stream())
                    .map(value -> name + " " + value.constant().constantValue())
                    .findAny()
                    .orElseThrow();
        }
    }

    private static List<Message> codedByHand() {
        Key key = new Key(1, 2);
        byte[] bytes = {3, 4, 5};
        SectionDraft section = new SectionDraft();
        section.claim(6, 7);
        section.commit(8, 9, bytes);
        Ticket ticket = new Ticket(10, 11);
        WorkMessage.Answer answer = new WorkMessage.Answer(12, ticket, bytes);
        Task task = new Task(key, "f", bytes, 13, ticket);
        List<Task> tasks = List.of(
                task,
                task.after(new Loss(Loss.Kind.DEATH, 3), 14),
                new Task(new Key(15, 16), "g", bytes, 17, null),
                Task.span(key, "f", Block.Listed.of(List.of(bytes, new byte[] {18})), ticket),
                Task.span(key, "g", new Block.Counted(new Template(bytes, new byte[] {19}), 20, 21), ticket));
        return List.of(
                new KeyMessage.Claim(key),
                new KeyMessage.Watch(key),
                new KeyMessage.Hold(key),
                new KeyMessage.Commit(key, bytes),
                new KeyMessage.Release(key, CrashCount.ONCE),
                new KeyMessage.Fail(key, bytes),
                new KeyMessage.Saved(key, bytes),
                new KeyMessage.Won(key, 22),
                new KeyMessage.Granted(key, CrashCount.TWICE),
                new KeyMessage.Wait(key),
                new KeyMessage.Failed(key, bytes),
                section.finish(23),
                new SectionMessage.Verdict(24, 25, true, 26, 27, 28),
                new TrunkMessage.LaneFrame(29, 30, bytes),
                answer,
                new WorkMessage.Answers(
                        12, List.of(answer, new WorkMessage.Answer(12, new Ticket(10, 31), new byte[] {32}))),
                new WorkMessage.Tasks(33, tasks));
    }

    /** Also adds a line for each record, enum and sealed type that it comes to. */
    private static String nameOf(Type type, int level, Set<String> lines) {
        if (type instanceof ParameterizedType generic) {
            return Stream.of(generic.getActualTypeArguments())
                    .map(argument -> nameOf(argument, level, lines))
                    .collect(Collectors.joining(",", nameOf(generic.getRawType(), level, lines) + "<", ">"));
        }
        if (!(type instanceof Class<?> kind)) {
            return type.getTypeName();
        }
        Stream<String> parts = Stream.empty();
        if (kind.isRecord()) {
            parts = Stream.of(kind.getRecordComponents())
                    .filter(component -> isAt(level, component))
                    .map(component -> nameOf(component.getGenericType(), level, lines) + " " + component.getName());
        } else if (kind.isEnum()) {
            parts = Stream.of(kind.getFields())
                    .filter(field -> field.isEnumConstant() && isAt(level, field))
                    .map(field -> field.getName());
        } else if (kind.isSealed() && kind.getName().startsWith("dev.knotwork.")) {
            parts = Stream.of(kind.getPermittedSubclasses())
                    .filter(each -> isAt(level, each))
                    .map(each -> nameOf(each, level, lines));
        }
        List<String> all = parts.toList();
        if (!all.isEmpty()) {
            lines.add("record " + kind.getSimpleName() + all);
        }
        return kind.getSimpleName();
    }

    private static boolean isAt(int level, AnnotatedElement part) {
        Since since = part.getAnnotation(Since.class);
        return since == null || since.value() <= level;
    }
}

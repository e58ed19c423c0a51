package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.knotwork.values.Pinned;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/**
 * Slots and the scheduler share no lock with a thread that can leave its slot while it has that lock, or is next in line
 * for it. Nothing says which threads run a method. So the code that they have in common locks only through {@link Pinned}.
 */
class SharedLocksTest {
    private static final Pattern COMMON_CODE =
            Pattern.compile("dev\\.knotwork\\.(worker\\.(slot|core|call|isolation)\\..*"
                    + "|.*\\.(EarlyResults|StopCheck|Lessons|Stamps|HeldNames|KeyCache)(\\$.*)?)");

    private static final Pattern HAS_LOCKS = Pattern.compile("java/util/(Hashtable|Vector|concurrent/(ConcurrentHashMap"
            + "|CopyOnWrite\\w+|\\w+Blocking\\w+|Semaphore|locks/\\w+Lock))\\.(<init>|newKeySet)"
            + "|java/util/Collections\\.synchronized\\w+");

    private static final Map<String, String> EXCUSED = Map.of(
            "Cell.<init>",
            "strands only read under it, which takes no lock",
            "HeldNames.<clinit>",
            "no strand begins or ends a recording",
            "LoadedProgram.<init>",
            "no slot or scheduler loads or surveys a program",
            "CachedChunks.<init>",
            "it adds to that queue while pinned",
            "Pipe.<init>",
            "it adds to that queue while pinned");

    @Test
    void theCodeThatStrandsShareWithTheirSlotsAndSchedulerLocksOnlyWhilePinned() throws IOException {
        Set<String> locking = new TreeSet<>();
        for (JavaClass type : new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("dev.knotwork.worker", "dev.knotwork.code", "dev.knotwork.values")) {
            if (COMMON_CODE.matcher(type.getName()).matches()) {
                try (InputStream file =
                        type.getSource().orElseThrow().getUri().toURL().openStream()) {
                    ClassFile.of().parse(file.readAllBytes()).methods().stream()
                            .filter(SharedLocksTest::locks)
                            .forEach(method -> locking.add(type.getSimpleName() + "."
                                    + method.methodName().stringValue()));
                }
            }
        }
        assertThat(locking).containsExactlyInAnyOrderElementsOf(EXCUSED.keySet());
    }

    private static boolean locks(MethodModel method) {
        return method.flags().has(AccessFlag.SYNCHRONIZED)
                || method.code().stream()
                        .flatMap(CodeModel::elementStream)
                        .anyMatch(step -> step instanceof MonitorInstruction
                                || (step instanceof InvokeInstruction call
                                        && HAS_LOCKS
                                                .matcher(call.owner().asInternalName() + "."
                                                        + call.name().stringValue())
                                                .matches()));
    }
}

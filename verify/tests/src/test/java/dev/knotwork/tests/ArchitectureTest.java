package dev.knotwork.tests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The rules that keep the modules as the architecture page draws them. */
class ArchitectureTest {
    private static final List<String> ROLES = List.of(
            "dev.knotwork.worker..", "dev.knotwork.hub..", "dev.knotwork.coordinator..", "dev.knotwork.client..");

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.knotwork");

    @Test
    void rolesKnowEachOtherOnlyThroughTheProtocol() {
        for (String role : ROLES) {
            String[] others =
                    ROLES.stream().filter(other -> !other.equals(role)).toArray(String[]::new);
            noClasses()
                    .that()
                    .resideInAPackage(role)
                    .should()
                    .dependOnClassesThat()
                    .resideInAnyPackage(others)
                    .check(PRODUCT);
        }
    }

    /** That is what lets a simulator stand in for the network. */
    @Test
    void workersAndHubsTouchNoSockets() {
        noClasses()
                .that()
                .resideInAnyPackage("dev.knotwork.worker..", "dev.knotwork.hub..", "dev.knotwork.protocol..")
                .should()
                .dependOnClassesThat()
                .resideInAnyPackage("dev.knotwork.net..", "io.netty..")
                .check(PRODUCT);
    }

    /** That is what lets the simulator run the real elections, admission and catch-up. */
    @Test
    void raftTouchesNoFilesSocketsOrThreads() {
        classes()
                .that()
                .resideInAPackage("dev.knotwork.replication.raft")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage(
                        "dev.knotwork.replication.raft",
                        "java.lang..",
                        "java.util",
                        "java.util.function",
                        "java.util.random",
                        "java.util.stream",
                        "org.jspecify..",
                        "")
                .check(PRODUCT);
    }

    /** The others run a {@code ForkJoinPool}'s tasks in the middle of the wait, or add threads to it. */
    @Test
    void aProgramsThreadWaitsOnlyByParking() {
        Pattern helpsPool = Pattern.compile("java\\.util\\.concurrent\\.(\\w*Future\\.(join|get)\\(.*"
                + "|ForkJoin(Task|Pool)\\.(join|get|invoke|invokeAll|managedBlock)\\(.*|Phaser\\..*"
                + "|locks\\.Condition\\.await(Uninterruptibly)?\\(\\)|\\w*(Queue|Deque)\\.(take|put)\\w*\\(.*)");
        noClasses()
                .that()
                .resideInAnyPackage(
                        "dev.knotwork",
                        "dev.knotwork.values..",
                        "dev.knotwork.code..",
                        "dev.knotwork.guard.runtime..",
                        "dev.knotwork.client..",
                        "dev.knotwork.worker.call..",
                        "dev.knotwork.json..",
                        "dev.knotwork.driver..",
                        "dev.knotwork.cli.past..",
                        "dev.knotwork.cli.program..")
                .and()
                .haveNameNotMatching(".*\\.(Parking|CommonPoolWait)")
                .and()
                .haveNameNotMatching(".*\\.(\\w+Command|SavedCall)") // They wait on the command's own thread.
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "is a wait that helps a pool",
                        access -> helpsPool
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .because("Parking has waits that only park")
                .check(PRODUCT);
    }

    @Test
    void theModelUsesTheApiAlone() {
        classes()
                .that()
                .resideInAPackage("dev.knotwork.stress..")
                .should()
                .onlyDependOnClassesThat()
                .resideInAnyPackage("dev.knotwork", "dev.knotwork.stress..", "java..", "org.jspecify..")
                .check(PRODUCT);
    }

    @Test
    void onlyTheCommandLineKnowsTheModel() {
        noClasses()
                .that()
                .resideOutsideOfPackages("dev.knotwork.stress..", "dev.knotwork.cli..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("dev.knotwork.stress..")
                .check(PRODUCT);
    }

    /** The rows are those of that module's {@code package-info.java}. */
    @Test
    void eachPackageOfUserCodeUsesOnlyThoseBeforeIt() {
        List<String> rows = List.of(
                "classfile",
                "library",
                "reach reads branch deadlock",
                "settings firstanswer",
                "inputs constants",
                "statics",
                "hooks",
                "weave ahead bundle",
                "identity",
                "load",
                "explain");
        List<String> before = new ArrayList<>();
        for (String row : rows) {
            List<String> packages = Stream.of(row.split(" "))
                    .map(name -> "dev.knotwork.code." + name)
                    .toList();
            for (String one : packages) {
                classes()
                        .that()
                        .resideInAPackage(one)
                        .should()
                        .onlyDependOnClassesThat(resideOutsideOfPackage("dev.knotwork.code..")
                                .or(resideInAPackage(one))
                                .or(resideInAnyPackage(before.toArray(String[]::new))))
                        .check(PRODUCT);
            }
            before.addAll(packages);
        }
        classes()
                .that()
                .resideInAPackage("dev.knotwork.code..")
                .and()
                .doNotHaveSimpleName("package-info")
                .should()
                .resideInAnyPackage(before.toArray(String[]::new))
                .check(PRODUCT);
    }

    @Test
    void dependenciesRunOneWay() {
        slices().matching("dev.knotwork.(*)..").should().beFreeOfCycles().check(PRODUCT);
        for (String module :
                List.of("cli", "code", "coordinator", "host", "replication", "store", "values", "worker")) {
            slices().matching("dev.knotwork." + module + ".(*)..")
                    .should()
                    .beFreeOfCycles()
                    .check(PRODUCT);
        }
    }
}

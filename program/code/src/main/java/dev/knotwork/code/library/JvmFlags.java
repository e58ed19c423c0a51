package dev.knotwork.code.library;

import dev.knotwork.KnotworkException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.jar.Attributes;

/** The flags with which this JVM was started, as far as they change what a program's classes do. */
public final class JvmFlags {
    private static final String AGENT = "-javaagent:";

    /** The agents of debuggers, test runners and monitors. */
    private static final List<String> OBSERVERS = List.of(
            "co.elastic.apm.",
            "com.intellij.",
            "com.microsoft.applicationinsights.",
            "com.newrelic.",
            "datadog.",
            "io.opentelemetry.",
            "io.prometheus.",
            "kotlinx.coroutines.",
            "net.bytebuddy.agent.",
            "org.eclipse.jdt.",
            "org.jacoco.",
            "org.jetbrains.",
            "org.jolokia.",
            "org.mockito.");

    private JvmFlags() {}

    public static List<String> all() {
        return ClassPath.canManage() ? ManagementFactory.getRuntimeMXBean().getInputArguments() : List.of();
    }

    /** The JVM does not tell what an agent has made of a class, and workers run what is on the disk. */
    public static void requireNoRewriting(Collection<String> vouched) throws IOException {
        for (String flag : all()) {
            if (flag.startsWith(AGENT)) {
                Path jar = Path.of(flag.substring(AGENT.length()).split("=", 2)[0]);
                String agent = ClassPath.attribute(jar, new Attributes.Name("Premain-Class"));
                if (OBSERVERS.stream().noneMatch(agent::startsWith) && !vouched.contains(agent)) {
                    throw new KnotworkException("The Java agent " + jar
                            + " may change this program's classes, which workers would run unchanged. Start without it. If it changes no answer, list "
                            + agent + " in META-INF/knotwork/caches.");
                }
            }
        }
    }
}

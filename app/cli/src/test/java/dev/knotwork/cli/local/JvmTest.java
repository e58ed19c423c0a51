package dev.knotwork.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class JvmTest {
    static Stream<String> namedMethods() {
        return Stream.of("node", "worker")
                .flatMap(file -> Jvm.flagsIn(file).stream())
                .filter(flag -> flag.contains("::"))
                .map(flag -> flag.split(",", -1)[1]);
    }

    /** The JVM ignores a flag about a method that has been renamed. */
    @ParameterizedTest
    @MethodSource("namedMethods")
    void everyMethodThatAFlagNamesExists(String name) throws ClassNotFoundException {
        String[] parts = name.split("::", -1);
        Class<?> type = Class.forName(parts[0], false, getClass().getClassLoader());
        assertThat(type.getDeclaredMethods()).extracting(Method::getName).contains(parts[1]);
    }
}

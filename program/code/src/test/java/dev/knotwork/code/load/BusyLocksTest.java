package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.branch.Lessons;
import dev.knotwork.code.hooks.BusyLocks;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.RunningCall;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.StampedLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BusyLocksTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTryThatFailsGivesUpAnyCopyInWhichItsFunctionIsNotAloneThoughTheLessonIsOld(boolean isAlone) {
        Lessons lessons = new Lessons();
        lessons.runAlone("f");
        List<String> called = new ArrayList<>();
        Routine routine = answering(Routine.class, Map.of("name", "f"), called);
        Map<String, Object> answers = Map.of(
                "running",
                routine,
                "lessons",
                lessons,
                "isAlone",
                isAlone,
                "runsBesideOthers",
                true,
                "runningCall",
                RunningCall.NONE);
        StampedLock lock = new StampedLock();
        lock.writeLock();

        assertThat(new BusyLocks(answering(Dispatcher.class, answers, called)).tryWriteLock(lock))
                .isZero();
        assertThat(called.contains("spoil")).isNotEqualTo(isAlone);
    }

    private static <T> T answering(Class<T> type, Map<String, Object> answers, List<String> called) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> {
            called.add(method.getName());
            return answers.getOrDefault(method.getName(), false);
        }));
    }
}

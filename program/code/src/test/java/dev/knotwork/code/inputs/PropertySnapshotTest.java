package dev.knotwork.code.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PropertySnapshotTest {
    @Test
    void itHoldsUntilAnyChangeByAnyRoute() {
        Random random = new Random(1);
        int changes = 0;
        for (int trial = 0; trial < 3000; trial++) {
            Properties properties = new Properties();
            properties.setProperty("first", "1");
            for (int left = random.nextInt(60); left > 0; left--) {
                properties.setProperty(name(random), "old");
            }
            Map<Object, Object> before = new HashMap<>(properties);
            BooleanSupplier snapshot = PropertySnapshot.of(properties);
            assertThat(snapshot.getAsBoolean()).isTrue();

            for (int left = 1 + random.nextInt(3); left > 0; left--) {
                change(properties, random);
            }
            if (!before.equals(properties)) {
                changes++;
                assertThat(snapshot.getAsBoolean()).as("trial %d", trial).isFalse();
            }
        }
        assertThat(changes).isGreaterThan(2000);
    }

    private static void change(Properties properties, Random random) {
        String name = name(random);
        switch (random.nextInt(6)) {
            case 0 -> properties.setProperty(name, "new");
            case 1 -> properties.keySet().remove(name);
            case 2 ->
                properties.entrySet().stream()
                        .filter(entry -> entry.getKey().equals(name))
                        .forEach(entry -> entry.setValue("set"));
            case 3 -> {
                if (properties.remove(name) != null) {
                    properties.put(random.nextBoolean() ? name : name(random), "swapped");
                }
            }
            case 4 -> IntStream.range(0, 200).forEach(i -> properties.put("grown" + i, ""));
            default -> {
                Map<Object, Object> all = new HashMap<>(properties);
                properties.clear();
                all.replace(name, "refilled");
                properties.putAll(all);
            }
        }
    }

    private static String name(Random random) {
        return "name." + Integer.toHexString(random.nextInt(60) * 0x9E3779B9);
    }

    @Test
    void itNeverHoldsForPropertiesThatItCannotRead() {
        Properties colliding = new Properties(128);
        List<String> alike = List.of("AaAa", "AaBB", "BBAa", "BBBB");
        alike.forEach(one -> alike.forEach(other -> colliding.setProperty(one + other, "")));
        Properties subclass = new Properties() {};
        subclass.setProperty("name", "");

        assertThat(List.of(colliding, subclass, new Properties()))
                .noneMatch(properties -> PropertySnapshot.of(properties).getAsBoolean());
    }

    @Test
    void thisJdksOwnTablesCanBeRead() {
        // Another test may change a property between a snapshot and its test.
        assertThat(IntStream.range(0, 1000))
                .anyMatch(_ -> PropertySnapshot.ofThisProcess().getAsBoolean());
    }
}

package dev.knotwork.guard.caches;

import static org.assertj.core.api.Assertions.assertThat;

import com.acme.Loaders;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;

class CacheSitesTest {
    @Test
    void aStorePassesOnlyIfItsKeyDecidesItsValue() throws IOException {
        ClassNode type = new ClassNode();
        new ClassReader(Loaders.class.getName()).accept(type, 0);
        CacheSites sites = new CacheSites(
                CacheSitesTest::bytesOf,
                () -> Stream.concat(Stream.of(type.name), type.nestMembers.stream())
                        .toList());
        Map<String, Boolean> passes = new TreeMap<>();

        for (MethodNode method : type.methods) {
            int line = 0;
            for (AbstractInsnNode instruction : method.instructions) {
                line = instruction instanceof LineNumberNode number ? number.line : line;
                if (Terms.calls(instruction, ".*\\.(get|put|computeIfAbsent)\\(.*")) {
                    passes.put(method.name, sites.faultOfStore(Loaders.class.getName(), line, "a:b:c") == null);
                }
            }
        }

        assertThat(passes)
                .hasSize(50)
                .allSatisfy((name, passed) -> assertThat(passed).as(name).isEqualTo(name.startsWith("sound")));
    }

    static class Entity {
        int id;

        @Override
        public boolean equals(Object other) {
            return other instanceof Entity entity && entity.id == id;
        }

        @Override
        public int hashCode() {
            return id;
        }
    }

    static final class Trade extends Entity {
        int size;
    }

    @Test
    void anInheritedEqualsLeavesOutTheFieldsOfASubclass() {
        CacheSites sites = new CacheSites(CacheSitesTest::bytesOf, List::of);

        assertThat(sites.ignoredByEquals(Entity.class.getName())).isNull();
        assertThat(sites.ignoredByEquals(Trade.class.getName())).endsWith("Trade.size");
    }

    private static byte @Nullable [] bytesOf(String type) {
        try (InputStream in = Loaders.class.getResourceAsStream("/" + type + ".class")) {
            return in == null || type.startsWith("java/") ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

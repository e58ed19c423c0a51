package dev.knotwork.code.inputs;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A map of variables that has the names of the {@link LostVariables} too. Only a look at the value of one is refused. */
final class VariableView extends AbstractMap<String, String> {
    private final Map<String, String> known;
    private final Set<String> lost;
    private final Consumer<String> refuse;

    VariableView(Map<String, String> known, Collection<String> lost, Consumer<String> refuse) {
        this.known = known;
        this.lost = new TreeSet<>(lost);
        this.refuse = refuse;
    }

    /** Those that have been neither replaced nor removed. */
    List<String> lost() {
        return List.copyOf(lost);
    }

    @Override
    public @Nullable String get(Object name) {
        if (lost.contains(name)) {
            refuse.accept((String) name);
        }
        return known.get(name);
    }

    @Override
    public boolean containsKey(Object name) {
        return lost.contains(name) || known.containsKey(name);
    }

    @Override
    public @Nullable String put(String name, String value) {
        String before = known.put(name, value);
        return lost.remove(name) ? null : before;
    }

    @Override
    public @Nullable String remove(Object name) {
        String before = known.remove(name);
        return lost.remove(name) ? null : before;
    }

    @Override
    public void clear() {
        known.clear();
        lost.clear();
    }

    private Set<String> names() {
        Set<String> names = new LinkedHashSet<>(known.keySet());
        names.addAll(lost);
        return names;
    }

    @Override
    public Set<Entry<String, String>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return names().size();
            }

            @Override
            public Iterator<Entry<String, String>> iterator() {
                Iterator<String> names = names().iterator();
                return new Iterator<>() {
                    private String last = "";

                    @Override
                    public boolean hasNext() {
                        return names.hasNext();
                    }

                    @Override
                    public Entry<String, String> next() {
                        last = names.next();
                        return new Variable(last);
                    }

                    @Override
                    public void remove() {
                        names.remove();
                        VariableView.this.remove(last);
                    }
                };
            }
        };
    }

    /** Its value is read only when it is asked for. */
    private final class Variable implements Entry<String, String> {
        private final String name;

        Variable(String name) {
            this.name = name;
        }

        @Override
        public String getKey() {
            return name;
        }

        @Override
        public String getValue() {
            return Objects.requireNonNullElse(get(name), "");
        }

        @Override
        public String setValue(String value) {
            String before = getValue();
            put(name, value);
            return before;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return Map.entry(name, getValue()).equals(other);
        }

        @Override
        public int hashCode() {
            return Map.entry(name, getValue()).hashCode();
        }

        @Override
        public String toString() {
            return name + "=" + getValue();
        }
    }
}

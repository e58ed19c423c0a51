package org.library;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** It makes a place for its state on demand, and has a command that is not named like one. */
public final class Element {
    private static final class Attributes {
        int size;

        void grow(String name) {
            size += name.length();
        }
    }

    private Attributes attributes;
    private List<String> children;
    private final Map<String, String> bindings = new HashMap<>();

    private List<String> children() {
        if (children == null) {
            children = new ArrayList<>();
        }
        return children;
    }

    public Element text(String child) {
        children().add(child);
        return this;
    }

    public void bind(String name) {
        bindings.put(name, name);
    }

    private Attributes attributes() {
        if (attributes == null) {
            attributes = new Attributes();
        }
        return attributes;
    }

    public Element attribute(String name) {
        attributes().grow(name);
        return this;
    }

    public int size() {
        return attributes().size + children().size() + bindings.size();
    }
}

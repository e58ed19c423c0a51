package dev.knotwork.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The three kinds of node. */
public enum Role {
    COORDINATOR,
    HUB,
    WORKER;

    /** The name of the command that runs such a node. */
    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

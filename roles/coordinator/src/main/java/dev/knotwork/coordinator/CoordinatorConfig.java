package dev.knotwork.coordinator;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Stripes;
import java.nio.file.Path;

/**
 * @param listen where it binds. Raft takes the next port.
 * @param advertised where others reach it, which is one of the machines of {@code stripes}
 * @param stripes the same on every machine
 * @param dir where it keeps its data
 */
public record CoordinatorConfig(
        String name, Address listen, Address advertised, Stripes stripes, Path dir, Credentials credentials) {}

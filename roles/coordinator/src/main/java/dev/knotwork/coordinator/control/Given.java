package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Caller;

/**
 * How an order was given, for the {@link Audit}.
 *
 * @param id is the same each time that one command sends its order
 * @param words what the operator typed after the command's name, or no text if this is only a step of another order
 */
public record Given(Caller caller, String id, String words) {
    Given saying(String text) {
        return new Given(caller, id, text);
    }
}

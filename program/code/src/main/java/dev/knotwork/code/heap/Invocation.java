package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import java.lang.classfile.Opcode;
import java.util.List;
import java.util.Set;

/**
 * What an {@link OutsideCall} calls, and with what.
 *
 * @param library whether the method is a library's, as opposed to the JDK's or Knotwork's
 * @param arguments with a receiver first
 */
record Invocation(Symbol method, Opcode opcode, boolean library, List<Set<Thing>> arguments) {
    boolean isStatic() {
        return opcode == Opcode.INVOKESTATIC;
    }

    Set<Thing> receivers() {
        return argument(isStatic() ? -1 : 0);
    }

    /** Nothing, for a position that it does not have. */
    Set<Thing> argument(int index) {
        return index >= 0 && index < arguments.size() ? arguments.get(index) : Set.of();
    }

    boolean isGivenShared() {
        return arguments.stream().anyMatch(things -> Pass.rootOf(things).isPresent());
    }
}

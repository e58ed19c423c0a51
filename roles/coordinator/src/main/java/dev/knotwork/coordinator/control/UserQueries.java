package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.UserMessage;
import java.util.function.Consumer;

/** The queries about users: {@code revoke NAME EXCEPT}, {@code revoked}, {@code knows NAME}, {@code share NAME WEIGHT}, {@code shares}, {@code usage AFTER} and {@code audit AFTER}. */
record UserQueries(Rights rights, Audit audit, Weights weights, UsageBook usage) {
    /** Returns false if it is none of these. */
    boolean answer(Caller caller, NodeMessage.Query query, SubmitQueries submits, long now, Consumer<Object> reply) {
        switch (query.verb()) {
            case "revoke" ->
                rights.revoke(
                        given(caller, query),
                        new UserMessage.Revocation(argument(query, 0), argument(query, 1)),
                        submits,
                        now,
                        reply::accept);
            case "knows" -> reply.accept(rights.knows(argument(query, 0)));
            case "revoked" -> reply.accept(rights.revoked());
            case "share" ->
                weights.change(
                        given(caller, query),
                        argument(query, 0),
                        argument(query, 1),
                        audit,
                        () -> reply.accept(weights.list()));
            case "shares" -> reply.accept(weights.list());
            case "usage" -> reply.accept(usage.after(argument(query, 0)));
            case "audit" -> reply.accept(audit.after(number(argument(query, 0))));
            default -> {
                return false;
            }
        }
        return true;
    }

    /** A command ends its arguments with a random id, so only its own repeats are the same order. */
    private static Given given(Caller caller, NodeMessage.Query query) {
        return new Given(caller, query.verb() + query.arguments(), "");
    }

    private static String argument(NodeMessage.Query query, int index) {
        if (index >= query.arguments().size()) {
            throw new KnotworkException("The query " + query.verb() + " lacks an argument.");
        }
        return query.arguments().get(index);
    }

    private static long number(String text) {
        if (!text.matches("\\d{1,18}")) {
            throw new KnotworkException("That query takes a whole number.");
        }
        return Long.parseLong(text);
    }
}

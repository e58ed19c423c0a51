package dev.knotwork.protocol;

import java.util.List;
import java.util.Optional;

/** Who may do what. A hub says who each of its clients is, and the control leader decides. */
public sealed interface UserMessage extends Message {
    /** Up, from a hub: what a client said about a run. */
    record From(Caller caller, RunMessage message) implements UserMessage {}

    /** The same for a query. */
    record Asked(Caller caller, NodeMessage.Query query) implements UserMessage {}

    /** Down to a hub, ahead of the answer to an Open: what concerns the run is to go to this caller. */
    record Entitled(Caller caller, long run) implements UserMessage {}

    /** Down to a hub, and on to a client, whose link then closes: it is not to come back. */
    record Denied(Caller caller, long run, String reason) implements UserMessage {}

    /** Down to hubs, on a new link and on every change: all the users who are shut out. */
    record Revoked(List<Revocation> users) implements UserMessage {
        /** Why this caller may do nothing, if that is so. */
        public Optional<String> refusal(Caller caller) {
            if (caller.kind() == Caller.Kind.UNNAMED && !users.isEmpty()) {
                return Optional.of(
                        "This hub cannot tell users apart, and some are revoked. Copy node/ca.pem to every coordinator and hub, and restart those that lacked it.");
            }
            return users.stream()
                    .filter(revocation -> revocation.covers(caller))
                    .findAny()
                    .map(_ -> "The credentials of the user " + caller.user()
                            + " have been revoked. Ask the cluster's operator for new ones.");
        }
    }

    /** @param except the {@link Caller#proof} of the one certificate of this user that still holds, or no text */
    record Revocation(String user, String except) {
        boolean covers(Caller caller) {
            return caller.kind() == Caller.Kind.USER
                    && caller.user().equals(user)
                    && !caller.proof().equals(except);
        }
    }
}

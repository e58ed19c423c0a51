package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun.Exit;
import dev.knotwork.protocol.SubmittedRun.Request;
import dev.knotwork.protocol.SubmittedRun.Stored;
import java.util.Optional;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A submitted run, as the control log keeps it in {@link Json}.
 *
 * <p>Each attempt makes its calls in a {@link Run} of its own, whose id is this one's plus the attempt's number. So no answer
 * to an earlier attempt can reach a later one, and cancelling that run shuts the attempt out.
 */
record Submission(Order order, Attempt attempt, @Nullable End end) {
    record Order(long id, String name, String user, long millis, Request request) {}

    /**
     * The latest start of {@code main}.
     *
     * @param worker empty before the first, and once it is lost
     * @param pass the secret by which it is known
     * @param losses the weight of all the attempts that were lost
     * @param note why the last of them was
     */
    record Attempt(int number, String worker, String pass, int losses, String note) {}

    record End(Ending ending, long millis, @Nullable Exit exit, boolean deleted) {}

    static Submission of(Order order) {
        return new Submission(order, new Attempt(0, "", "", 0, ""), null);
    }

    static Submission of(Change.Submitted change) {
        return Json.read(change.json(), Submission.class);
    }

    Change.Submitted toChange() {
        return new Change.Submitted(id(), Json.write(this));
    }

    long id() {
        return order.id;
    }

    String user() {
        return order.user;
    }

    /** The run of its latest attempt, or else the one that uploaded it. */
    long latestRun() {
        return order.id + attempt.number;
    }

    LongStream runs() {
        return LongStream.rangeClosed(0, attempt.number).map(number -> order.id + number);
    }

    Status.State state() {
        if (end != null) {
            return Status.State.valueOf(end.ending.name());
        }
        return attempt.worker.isEmpty() ? Status.State.WAITING : Status.State.RUNNING;
    }

    boolean admits(String pass) {
        return state() == Status.State.RUNNING && attempt.pass.equals(pass);
    }

    Optional<Exit> exit() {
        return Optional.ofNullable(end).map(End::exit);
    }

    /** The content that must stay for its sake. */
    Optional<Stored> content() {
        return end == null ? Optional.of(order.request.inputs()) : exit().map(Exit::outputs);
    }

    boolean deleted() {
        return end != null && end.deleted;
    }

    Submission startedOn(String worker, String pass) {
        return new Submission(order, new Attempt(attempt.number + 1, worker, pass, attempt.losses, attempt.note), null);
    }

    Submission lost(int weight, String why) {
        String note = "Attempt " + attempt.number + " on " + attempt.worker + " " + why;
        return new Submission(order, new Attempt(attempt.number, "", "", attempt.losses + weight, note), null);
    }

    /** Its next attempt is to make again what the last one left. */
    Submission reopened(String why) {
        return new Submission(order, new Attempt(attempt.number, "", "", attempt.losses, why), null);
    }

    Submission ended(End how) {
        return new Submission(order, attempt, how);
    }
}

package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Stripes;

/**
 * What {@code backup --every} tells each member of the control group every few seconds, as JSON. Coordinators of commit
 * 6d27e7b0 refuse it.
 *
 * @param trouble what keeps failing, or no text
 */
public record BackupReport(String place, State state, String trouble) {
    public static final String VERB = "backup-report";

    public enum State {
        /** Its first backup is under way. That counts as silence, since it may fail at each start. */
        STARTING,
        RUNNING,
        ENDED
    }

    /**
     * @param stripes where this member knows the machines to be
     * @param leads whether it has taken note of the report
     * @param wasScheduled whether the place had a schedule
     */
    public record Answer(Stripes stripes, boolean leads, boolean wasScheduled) {}
}

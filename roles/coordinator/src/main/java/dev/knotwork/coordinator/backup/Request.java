package dev.knotwork.coordinator.backup;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.knotwork.coordinator.control.Outlook;
import dev.knotwork.replication.driver.Pin;
import java.util.List;

/** What a backup asks of a coordinator's operator service, as JSON. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(Request.LookOut.class),
    @JsonSubTypes.Type(Request.Ask.class),
    @JsonSubTypes.Type(Request.Open.class),
    @JsonSubTypes.Type(Request.Check.class),
    @JsonSubTypes.Type(Request.Read.class),
    @JsonSubTypes.Type(Request.Close.class)
})
public sealed interface Request {
    String VERB = "backup";

    /** The most that one {@link Read} gives. */
    int PAGE_BYTES = 1 << 20;

    /** Only the control leader answers, with an {@link Outlook}. */
    record LookOut() implements Request {}

    /** Any member answers, with its {@link Progress}. */
    record Ask(String group) implements Request {}

    /** Pins a checkpoint, after a short wait for the member to apply this entry. The answer is {@link Opened}. */
    record Open(String group, long index) implements Request {}

    /** Reads a pinned file against its own checksums. */
    record Check(String pin, String file, long bytesPerSecond) implements Request {}

    record Read(String pin, String file, long from, int length) implements Request {}

    record Close(String pin) implements Request {}

    record Progress(long term, long applied, boolean leads) {}

    /** @param format that of the coordinator's whole folder */
    record Opened(String pin, String format, long cluster, long term, long index, List<Pin.File> files) {}
}

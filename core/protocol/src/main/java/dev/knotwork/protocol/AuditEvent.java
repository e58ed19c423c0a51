package dev.knotwork.protocol;

/**
 * One line of the audit record. The query {@code audit NUMBER} gives, as JSON, a page of those after that number.
 *
 * @param time in UTC, by the control leader's clock
 * @param credentials what the user showed: {@code operator}, {@code user}, {@code worker} or {@code unnamed}
 * @param action the name of the command
 */
public record AuditEvent(long number, String time, String user, String credentials, String action, String subject) {}

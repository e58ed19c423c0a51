package dev.knotwork.protocol;

/**
 * What one user's runs used on one day. The query {@code usage KEY} gives, as JSON, a page of those after that key.
 *
 * @param day in UTC
 * @param cpuNanos the time that their calls spent on slots
 * @param storedBytes the results and the content that they saved, counted once however many coordinators keep them
 */
public record DayUsage(String day, String user, long cpuNanos, long storedBytes) {
    public String key() {
        return day + " " + user;
    }

    public DayUsage plus(DayUsage more) {
        return new DayUsage(day, user, cpuNanos + more.cpuNanos, storedBytes + more.storedBytes);
    }
}

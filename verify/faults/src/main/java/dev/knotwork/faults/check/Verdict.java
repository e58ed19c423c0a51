package dev.knotwork.faults.check;

import java.util.List;

/**
 * What a record shows about one promise.
 *
 * @param tested whether the record holds anything that could have broken it
 * @param evidence what was checked, with figures
 */
public record Verdict(String promise, boolean tested, String evidence, List<String> violations) {
    private static final int SHOWN = 5;

    public enum Result {
        HELD,
        BROKEN,
        UNTESTED
    }

    public Result result() {
        return !violations.isEmpty() ? Result.BROKEN : tested ? Result.HELD : Result.UNTESTED;
    }

    public String report() {
        StringBuilder text = new StringBuilder("%s %-8s  %s".formatted(promise, result(), evidence));
        violations.stream().limit(SHOWN).forEach(line -> text.append("\n    ").append(line));
        if (violations.size() > SHOWN) {
            text.append("\n    and ").append(violations.size() - SHOWN).append(" more");
        }
        return text.toString();
    }
}

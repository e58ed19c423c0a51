package dev.knotwork.cli.text;

import java.util.Locale;

/** Quantities as short text. */
public final class Units {
    private Units() {}

    public static String count(long count) {
        return String.format(Locale.ROOT, "%,d", count);
    }

    public static String percent(double share) {
        return String.format(Locale.ROOT, "%.1f%%", 100 * share);
    }

    public static String time(double seconds) {
        if (seconds >= 172_800) {
            return scaled(seconds / 86_400, "days");
        }
        if (seconds >= 120) {
            return seconds >= 7200 ? scaled(seconds / 3600, "h") : scaled(seconds / 60, "min");
        }
        if (seconds >= 1e-3) {
            return seconds >= 1 ? scaled(seconds, "s") : scaled(seconds * 1e3, "ms");
        }
        return scaled(seconds * 1e6, "us");
    }

    public static String bytes(long bytes) {
        if (bytes >= 1_000_000) {
            return bytes >= 1_000_000_000 ? scaled(bytes / 1e9, "GB") : scaled(bytes / 1e6, "MB");
        }
        return bytes >= 1000 ? scaled(bytes / 1e3, "kB") : bytes + " B";
    }

    private static String scaled(double amount, String unit) {
        return String.format(Locale.ROOT, "%.1f %s", amount, unit);
    }
}

package dev.knotwork.cli.common;

import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a length of time, such as {@code 7d}. The unit is required, since a guess could be costly. */
public final class TimeSpan implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
        if (!text.matches("\\d{1,9}[smhd]")) {
            throw new TypeConversionException("give a whole number and s, m, h or d, such as 7d");
        }
        return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }
}

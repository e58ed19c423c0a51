package dev.knotwork.cli.text;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Text in aligned columns. */
public final class Table {
    private static final Pattern CONTROLS = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private final List<String> titles;
    private final List<List<String>> rows = new ArrayList<>();

    /** A title that starts with {@code >} aligns its column to the right. */
    public Table(String... titles) {
        this.titles = List.of(titles);
        rows.add(this.titles.stream().map(title -> title.replace(">", "")).toList());
    }

    public void add(Object... cells) {
        rows.add(Arrays.stream(cells).map(cell -> printable(cell.toString())).toList());
    }

    /** One user's text must not be able to steer another's terminal. */
    public static String printable(String text) {
        return CONTROLS.matcher(text).replaceAll("?");
    }

    public void print(PrintWriter out) {
        int[] widths = new int[titles.size()];
        for (List<String> row : rows) {
            Arrays.setAll(
                    widths, column -> Math.max(widths[column], row.get(column).length()));
        }
        for (List<String> row : rows) {
            StringBuilder line = new StringBuilder();
            for (int column = 0; column < widths.length; column++) {
                String cell = row.get(column);
                String gap = " ".repeat(widths[column] - cell.length());
                line.append(titles.get(column).startsWith(">") ? gap + cell : cell + gap)
                        .append("  ");
            }
            out.println(line.toString().stripTrailing());
        }
        out.flush();
    }
}

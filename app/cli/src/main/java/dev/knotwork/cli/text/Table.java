package dev.knotwork.cli.text;

import dev.knotwork.values.UserText;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Text in aligned columns. */
public final class Table {
    private final List<String> titles;
    private final List<List<String>> rows = new ArrayList<>();

    /** A title that starts with {@code >} aligns its column to the right. */
    public Table(String... titles) {
        this.titles = List.of(titles);
        rows.add(this.titles.stream().map(title -> title.replace(">", "")).toList());
    }

    public void add(Object... cells) {
        rows.add(Arrays.stream(cells)
                .map(cell -> UserText.printable(cell.toString()))
                .toList());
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

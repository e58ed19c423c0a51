import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.ArrayList;
import java.util.List;

/** Changes a static table by a way that its bytecode does not show, at the moment that its argument names. */
public class Bumps {
    static final List<double[]> CURVES = List.of(new double[] {1});

    @Knot
    static double rate(int day) {
        return CURVES.getFirst()[0] + day;
    }

    public static void main(String[] args) {
        List<double[]> all = new ArrayList<>();
        all.addAll(CURVES);
        List<Integer> days = List.of(1, 2, 1);
        rate(1);
        switch (args[0]) {
            case "before" -> {
                all.getFirst()[0] = 2;
                rate(1);
            }
            case "during" -> Knotwork.map(days, day -> {
                all.getFirst()[0] = day;
                return rate(day);
            });
            default -> Knotwork.map(List.of(1, 2), day -> {
                double rate = rate(day);
                all.getFirst()[0] = 2;
                return rate;
            });
        }
    }
}

import dev.knotwork.Knot;

public class Shock {
    @Knot
    static int value(int shock) { return 100 - shock; }

    public static void main(String[] args) {
        String shock = System.getenv(args[0]);
        System.out.println(value(shock == null ? 0 : Integer.parseInt(shock)));
    }
}

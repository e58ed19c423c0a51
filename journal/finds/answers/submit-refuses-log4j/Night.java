import dev.knotwork.Knot;
import org.apache.logging.log4j.LogManager;

public class Night {
    @Knot
    static int value(int shock) { return 100 - shock; }

    public static void main(String[] args) {
        LogManager.getLogger().info("starting");
        System.out.println(value(25));
    }
}

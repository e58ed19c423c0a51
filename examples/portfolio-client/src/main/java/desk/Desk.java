package desk;

import dev.knotwork.Cluster;
import java.util.List;
import portfolio.Main;
import portfolio.Model;
import portfolio.Model.Portfolio;
import portfolio.Model.Scenario;

/** Prints what {@link Main} prints, from a program that plain java starts and that connects to a cluster itself. */
public final class Desk {
    private Desk() {}

    public static void main(String[] arguments) {
        List<Portfolio> portfolios = Main.portfolios();
        Scenario scenario = new Scenario(Main.DAY);
        try (Cluster cluster = Cluster.connect(System.getenv("KNOTWORK_CLUSTER"))) {
            Main.print(portfolios, cluster.map(portfolios, portfolio -> Model.value(portfolio, scenario)));
        }
    }
}

import dev.knotwork.Knot;
import java.io.File;
import java.io.IOException;

public class Template {
    @Knot(acceptFirstAnswer = true)
    static String query(String file) throws IOException {
        return new String(new ProcessBuilder("envsubst").redirectInput(new File(file)).start().getInputStream().readAllBytes());
    }

    public static void main(String[] args) throws IOException {
        System.out.print(query(args[0]));
    }
}

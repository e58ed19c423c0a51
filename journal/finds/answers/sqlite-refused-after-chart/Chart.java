import dev.knotwork.Knot;
import java.awt.image.BufferedImage;

public class Chart {
    @Knot(acceptFirstAnswer = true)
    static int width(String label) {
        return new BufferedImage(9, 9, BufferedImage.TYPE_INT_RGB).createGraphics().getFontMetrics().stringWidth(label);
    }

    public static void main(String[] args) {
        System.out.println(width("EUR"));
    }
}

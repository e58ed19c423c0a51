import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.stream.IntStream;

public class Steps {
    /** If it is picky, it ends only when it is given the state that the item before has left. */
    @Knot
    static int step(int index, int state, boolean isPicky) {
        while (isPicky && state < index) {
            try {
                Thread.sleep(50);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
        return state + 1;
    }

    public static void main(String[] args) {
        boolean isPicky = Boolean.parseBoolean(args[0]);
        int[] state = {0};
        long began = System.nanoTime();
        int last = Knotwork.map(IntStream.range(0, 40).boxed().toList(), index -> {
            int next = step(index, state[0], isPicky);
            state[0] = next;
            return next;
        }).getLast();
        System.out.println(last + " " + (System.nanoTime() - began) / 1_000_000_000);
    }
}

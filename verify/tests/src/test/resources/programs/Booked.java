import dev.knotwork.Knot;

/** Commit 02897ca5 ran this text. */
public class Booked {
    @Knot(acceptFirstAnswer = true)
    static double price() {
        return Math.random();
    }

    @Knot(acceptFirstAnswer = true)
    static double booked() {
        return price();
    }

    public static void main(String[] args) {
        System.out.println(price());
        System.out.println(booked());
    }
}

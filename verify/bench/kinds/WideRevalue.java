/**
 * {@link Revalue} with markets of 650 KB.
 *
 * <p>Arguments: SEED SCENARIOS.
 */
public class WideRevalue {
  public static void main(String[] args) {
    Revalue.run(2_000, args);
  }
}

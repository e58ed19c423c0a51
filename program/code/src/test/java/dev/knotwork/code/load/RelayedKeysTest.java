package dev.knotwork.code.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.bundle.Salts;
import dev.knotwork.values.call.Signature;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The key that release 0.1.0 gave a large argument shows which of its equal parts are one object, wherever it has been before. */
class RelayedKeysTest {
    private static final String SOURCE = """
            class Model {
                record Issuer(String name) {}
                record Trade(int id, Issuer issuer) {}

                @Knot(acceptFirstAnswer = true) static String marks(List<Trade> book) { return ""; }
                @Knot static String value(List<Trade> book) { return marks(book); }
                @Knot static int report(List<Trade> book) { return value(book).length(); }
                @Knot static List<Trade> checked(List<Trade> book) { return book; }
                @Knot static Object untyped(List<Trade> book) { return book; }
                @Knot static Ref<List<Trade>> stored(List<Trade> book) { return Ref.of(book); }

                static class Stale extends RuntimeException {
                    List<Trade> book;
                    Stale(List<Trade> book) { this.book = book; }
                }
                static class Expired extends Stale { Expired(List<Trade> book) { super(book); } }
                @Knot static double thrown(List<Trade> book) { throw new Stale(book); }
                @Knot static double inherited(List<Trade> book) { throw new Expired(book); }
                @Knot static double caused(List<Trade> book) {
                    try { return thrown(book); } catch (RuntimeException e) { throw new IllegalStateException(e); }
                }
                @Knot static double referred(List<Trade> book) { throw Optional.of(book).map(Stale::new).get(); }

                static final int[] TENORS = {1, 2};
                @Knot(acceptFirstAnswer = true) static String outer(List<Trade> book, int[] tenors) { return marks(book) + (tenors == TENORS); }

                static Object test() {
                    Issuer one = new Issuer("Norland");
                    List<Trade> book = new ArrayList<>();
                    for (int id = 0; id < 40_000; id++) {
                        book.add(new Trade(id, id %% 3 == 0 ? one : new Issuer("Norland")));
                    }
                    return new Object[] {%s};
                }
            }""";

    @ParameterizedTest
    @CsvSource({
        "value, book",
        "value, List.copyOf(book)",
        "report, List.copyOf(book)",
        "checked, List.copyOf(book)",
        "untyped, book",
        "stored, List.copyOf(book)",
        "thrown, List.copyOf(book)",
        "inherited, List.copyOf(book)",
        "caused, List.copyOf(book)",
        "referred, List.copyOf(book)",
        "outer, 'book, TENORS'"
    })
    void aFunctionsCopyHasTheKeyOfItsOriginal(String function, String book) throws Throwable {
        Program program = Program.load(
                Sample.compile(SOURCE.formatted(book)).bundle().with(Salts.UPGRADED),
                new MemoryChunks(),
                new Recorder());
        Object[] original = (Object[]) Sample.test(program.loader());
        Signature relay = signatureOf(program, function);
        Signature first = signatureOf(program, "marks");

        Object[] copy = relay.decodeArguments(relay.pass(original).bytes());

        assertThat(first.pass(new Object[] {copy[0]}).bytes())
                .isEqualTo(first.pass(new Object[] {original[0]}).bytes());
    }

    private static Signature signatureOf(Program program, String name) throws ClassNotFoundException {
        return Signature.of(program.values(), Sample.method(program.loader(), name));
    }
}

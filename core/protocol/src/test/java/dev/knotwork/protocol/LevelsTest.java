package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.Example;

@SuppressWarnings("SameNameButDifferent") // A shape has the simple names in it.
class LevelsTest {
    private static final Hello HELLO = new Hello(Hello.Role.WORKER, "w", Hello.HUB);

    public enum Colour {
        RED,
        @Since(2)
        GREEN,
        BLUE
    }

    public record Paint(
            Colour colour,
            @Until(1) int tins,
            @Since(2) Optional<Colour> base,
            @Since(2) List<String> uses,
            long price) {}

    /** The same messages, as the release before has them. */
    interface Earlier {
        enum Colour {
            RED,
            BLUE
        }

        record Paint(Colour colour, int tins, long price) {}
    }

    public record WithoutBlank(@Since(2) Colour colour) {}

    @Example
    void anEarlierLevelHasTheEarlierReleasesShapeAndBytes() {
        Paint paint = new Paint(Colour.BLUE, 3, Optional.of(Colour.GREEN), List.of("doors"), 9);
        RecordCodec ours = RecordCodec.of(Paint.class, 1);
        RecordCodec theirs = RecordCodec.of(Earlier.Paint.class, 1);
        Earlier.Paint plain = new Earlier.Paint(Earlier.Colour.BLUE, 3, 9);

        assertThat(ours.shape()).isEqualTo(theirs.shape());
        assertThat(pass(paint, ours, theirs)).isEqualTo(plain);
        assertThat(pass(plain, theirs, ours)).isEqualTo(new Paint(Colour.BLUE, 3, Optional.empty(), List.of(), 9));
    }

    @Example
    void aLaterLevelHasWhatWasAddedAndNotWhatWasRemoved() {
        RecordCodec codec = RecordCodec.of(Paint.class, 2);

        assertThat(pass(new Paint(Colour.GREEN, 3, Optional.of(Colour.BLUE), List.of("doors"), 9), codec, codec))
                .isEqualTo(new Paint(Colour.GREEN, 0, Optional.of(Colour.BLUE), List.of("doors"), 9));
    }

    @Example
    void whatALevelCannotSayIsNeverWrittenAsSomethingElse() {
        RecordCodec codec = RecordCodec.of(Colour.class, 1);

        assertThatThrownBy(() -> pass(Colour.GREEN, codec, codec)).hasMessageContaining("has no GREEN");
        assertThatThrownBy(() -> RecordCodec.of(WithoutBlank.class, 1)).hasMessageContaining("make it an Optional");
    }

    @Example
    void aGreetingIsReadAtTheLevelThatBothOffer() {
        assertThat(greet(0, Level.newest(), Level.newest() + 1)).isEqualTo(HELLO);
    }

    @Example
    void aGreetingWithNoCommonLevelOrWithOtherFieldsIsRefused() {
        assertThatThrownBy(() -> greet(0, 98, 99))
                .isInstanceOf(WireException.class)
                .hasMessageContainingAll("the caller works at level 98 or 99", "Use the same version");
        assertThatThrownBy(() -> greet(1, Level.newest()))
                .isInstanceOf(WireException.class)
                .hasMessageContaining("the caller has the messages");
    }

    @Example
    void aLevelThatThisBuildLacksIsNeverPutInForce() {
        assertThatThrownBy(() -> Level.enter(Level.newest() + 1))
                .isInstanceOf(KnotworkException.class)
                .hasMessageContaining("run the newer release");
        assertThat(Level.inForce()).isLessThanOrEqualTo(Level.newest());
    }

    @Example
    void aBuildIsNamedForTheFolderOfItsJars() {
        assertThat(Build.nameOf("jar:file:/opt/k/lib/9.9.9-20270110.101500/knotwork-protocol.jar!/B.class"))
                .isEqualTo(Build.VERSION + "-20270110.101500");
        assertThat(Build.nameOf("jar:file:/k/target/builds/0123456789abcdef/knotwork-protocol.jar!/B.class"))
                .isEqualTo(Build.VERSION + "-0123456789abcdef");
        assertThat(Build.nameOf("jar:file:/home/mara/model.jar!/B.class")).isEqualTo(Build.VERSION);
    }

    /** Any level but this build's newest has a form that it could not read. */
    private static Hello greet(int digestOff, int... levels) {
        WireWriter own = new WireWriter(0);
        Wire.writeHello(HELLO, own);
        WireWriter out = new WireWriter(0);
        out.append(own.array(), 0, Long.BYTES + 1);
        out.number(levels.length);
        MessageLayout layout = new MessageLayout(Level.newest());
        for (int level : levels) {
            WireWriter form = new WireWriter(0);
            if (level == Level.newest()) {
                layout.hello.writer().accept(form, HELLO);
            }
            out.number(level);
            out.fixedInteger(layout.digest + digestOff);
            out.bytes(form.toArray());
        }
        return Wire.readHello(new WireReader(out.array(), 0, out.size()));
    }

    private static Object pass(Object value, RecordCodec from, RecordCodec to) {
        WireWriter out = new WireWriter(0);
        from.writer().accept(out, value);
        WireReader in = new WireReader(out.array(), 0, out.size());
        Object read = to.reader().apply(in);
        in.expectEnd();
        return read;
    }
}

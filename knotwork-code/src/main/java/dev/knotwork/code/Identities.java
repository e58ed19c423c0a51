package dev.knotwork.code;

import dev.knotwork.values.Key;
import java.nio.charset.StandardCharsets;

/** Gives each function of a bundle its identity. */
final class Identities {
    private final Bundle bundle;

    @SuppressWarnings("UnusedVariable")
    Identities(Bundle bundle, Classes classes) {
        this.bundle = bundle;
    }

    Key of(Member function) {
        return Key.ofContent(
                (bundle.key() + " " + Runtime.version().feature() + " " + function).getBytes(StandardCharsets.UTF_8));
    }
}

package dev.knotwork.client;

import dev.knotwork.code.statics.FingerprintText;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Signature;
import org.jspecify.annotations.Nullable;

/** The method of a lambda, in code that the cluster has. */
record LambdaBody(LambdaCalls.Shipped code, String name, Signature signature) {
    /** The same, named with the fingerprint of the static state that it reads, as that is now. */
    LambdaBody now() {
        return new LambdaBody(code, code.statics().withFingerprint(name), signature);
    }

    /** The same, for a call whose result is to show that the static state agrees for other calls too. */
    LambdaBody strict() {
        return new LambdaBody(code, FingerprintText.strict(name), signature);
    }

    /** Reads an outcome that {@linkplain Outcomes#standsAlone stands alone}. */
    @Nullable
    Object decode(byte[] outcome) {
        try {
            return signature.decodeOutcome(outcome);
        } catch (Throwable thrown) {
            throw Blocking.rethrow(thrown);
        }
    }

    TopLevelCall call(@Nullable Object[] arguments) {
        return new TopLevelCall(code.bundle().key(), name, signature, arguments);
    }
}

package dev.knotwork.net;

import java.lang.invoke.MethodHandles;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.spec.ECGenParameterSpec;
import javax.crypto.Cipher;
import javax.net.ssl.SSLContext;

/** Sets up what a first link needs, on other cores, while a short command is still reading its options. */
public final class Preparation {
    private interface Step {
        Object run() throws GeneralSecurityException, IllegalAccessException;
    }

    private Preparation() {}

    /** Returns at once. */
    public static void begin() {
        start(
                () -> CertificateFactory.getInstance("X.509"),
                () -> SSLContext.getInstance("TLSv1.3"),
                () -> Cipher.getInstance("AES/GCM/NoPadding"));
        start(
                Preparation::fillTablesOfCurve,
                () -> KeyPairGenerator.getInstance("X25519").generateKeyPair());
        start(() -> MethodHandles.lookup().ensureInitialized(Sockets.class));
    }

    private static Object fillTablesOfCurve() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static void start(Step... steps) {
        Thread.ofPlatform().name("knotwork-prepare").daemon().start(() -> {
            try {
                for (Step step : steps) {
                    var _ = step.run();
                }
            } catch (GeneralSecurityException | IllegalAccessException _) {
                // If the link needs it, that fails in the same way, and has a user to tell.
            }
        });
    }
}

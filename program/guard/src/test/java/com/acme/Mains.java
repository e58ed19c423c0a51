package com.acme;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.google.common.cache.CacheBuilder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.library.Catalog;
import org.library.Tables;

/** Things that a main does, some of which change static state. */
@SuppressWarnings("all")
public final class Mains {

    static final class Settings {
        static final Map<String, double[]> CURVES = new HashMap<>(Map.of("usd", new double[2]));
        static final double[] USD = CURVES.get("usd");
        static final int[] OTHER = {1};
        static int scale;
    }

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final ObjectMapper UNTOUCHED = new ObjectMapper();
    private static final ThreadLocal<int[]> LOCAL = ThreadLocal.withInitial(() -> new int[1]);

    private static final com.google.common.cache.Cache<String, Integer> PRELOADED =
            CacheBuilder.newBuilder().build();

    private Mains() {}

    public static void preloadsACache() {
        PRELOADED.put("a", 1);
    }

    private static final com.google.common.cache.Cache<String, Integer> OVERRIDES =
            CacheBuilder.newBuilder().build();

    public static void preloadsACacheByReference() {
        Map.of("a", 1).forEach(OVERRIDES::put);
    }

    public static void assigns() throws Throwable {
        Settings.scale = 2;
    }

    public static void changesAnAlias() throws Throwable {
        Settings.USD[1] = Settings.OTHER[0];
    }

    public static void configuresALibrary() throws Throwable {
        MAPPER.enable(SerializationFeature.INDENT_OUTPUT);
    }

    public static void fillsACache() throws Throwable {
        UNTOUCHED.readValue("[1]", List.class);
    }

    public static void registers() throws Throwable {
        Tables.register("a", "b");
    }

    public static void writesToItsThreadsCopy() throws Throwable {
        LOCAL.get()[0]++;
    }

    public static void buildsAndRegisters() {
        Catalog.buildUnit("BTC");
    }

    private static final ByteBuffer PRICES = ByteBuffer.allocateDirect(64);
    private static final ByteBuffer RATES = ByteBuffer.allocateDirect(512);

    public static void fillsADirectBuffer() {
        PRICES.putDouble(0, 1.5);
    }

    public static void fillsAView() {
        RATES.asDoubleBuffer().put(new double[64]);
    }

    static final org.library.Ledger LEDGER = new org.library.Ledger();

    public static void editsADocument() {
        LEDGER.set("rate", "2");
    }

    private static final java.util.Random DICE = new java.util.Random();
    private static final Map<String, String> QUOTES = new HashMap<>();
    private static final double[] FACTORS = new double[1];

    static final class Job extends Thread {
        static double shock;
    }

    public static void seedsAGenerator() {
        DICE.setSeed(42);
    }

    public static void setsAThreadsField() {
        Job.shock = 0.25;
    }

    public static void hasALibraryFillItsMap() {
        org.library.MortgagePool.read("USD", QUOTES);
    }

    public static void fillsOnAPoolsThread() throws Exception {
        org.library.MortgagePool.fillElsewhere(FACTORS);
    }
}

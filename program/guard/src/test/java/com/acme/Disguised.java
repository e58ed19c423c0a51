package com.acme;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Random;
import java.util.TimeZone;
import java.util.concurrent.Semaphore;
import org.apache.commons.math3.random.JDKRandomGenerator;
import org.apache.commons.math3.random.RandomDataGenerator;
import org.library.Catalog;
import org.library.Ledger;
import org.library.MortgagePool;
import org.library.Tables;

/** Changes to shared state that look like the work of a cache, a pool, a lock or an unseeded generator. */
@SuppressWarnings("all")
public final class Disguised {
    static final class Counting extends Random {
        private static final long serialVersionUID = 1;
        int state;

        @Override
        protected int next(int bits) {
            return state++;
        }
    }

    private static final Random RESEEDED = new Random();
    private static final Random UNSEEDED = new Random();
    private static final Random COUNTING = new Counting();
    private static final Random COMMONS = new JDKRandomGenerator(42);
    private static final RandomDataGenerator LAZY = new RandomDataGenerator();
    private static final SecureRandom REPEATABLE;
    private static final Semaphore PERMITS = new Semaphore(2);
    private static final TimeZone ZONE = TimeZone.getTimeZone("UTC");
    private static final DateTimeFormatterBuilder BUILDER = new DateTimeFormatterBuilder();
    private static final MortgagePool POOL = new MortgagePool(1000);
    private static final Ledger LEDGER = new Ledger();

    static {
        RESEEDED.setSeed(42);
        try {
            REPEATABLE = SecureRandom.getInstance("SHA1PRNG");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
        REPEATABLE.setSeed(42);
    }

    private Disguised() {}

    public static Object generatorSeededLater() {
        return RESEEDED.nextInt();
    }

    public static Object generatorSeededByEachCall() {
        UNSEEDED.setSeed(1);
        return 0;
    }

    public static Object generatorWithItsOwnState() {
        return COUNTING.nextInt();
    }

    public static Object librarysSubclassOfRandom() {
        return COMMONS.nextInt();
    }

    public static Object generatorMadeOnDemand() {
        LAZY.reSeed(42);
        return 0;
    }

    public static Object repeatableSecureRandom() {
        return REPEATABLE.nextInt();
    }

    public static Object semaphore() {
        return PERMITS.tryAcquire();
    }

    public static Object semaphoreGivenMore() {
        PERMITS.release();
        return 0;
    }

    public static Object timeZone() {
        ZONE.setRawOffset(1);
        return 0;
    }

    public static Object builderInAPackageOfValues() {
        return BUILDER.appendLiteral('-');
    }

    public static Object classNamedLikeAPool() {
        return POOL.pay(600);
    }

    public static Object classNamedLikeALock() {
        return Catalog.underLock();
    }

    public static Object fieldNamedLikeACache() {
        return MortgagePool.smoothed(100);
    }

    public static Object deepCounter() {
        return MortgagePool.book();
    }

    public static Object firstCallersSettings() {
        return MortgagePool.getInstance(500);
    }

    public static Object settingBesideAnExecutor() {
        return Tables.product(6, 7);
    }

    public static Object mapFilledByAQuestion() {
        return Tables.alias(" a");
    }

    public static Object documentFilledByAQuestion() {
        return LEDGER.upperCase("b");
    }

    public static Object fieldFilledByAQuestion() {
        return LEDGER.heading("a");
    }
}

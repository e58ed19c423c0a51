package org.library;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** A third party's state, under names that pools and caches have too. */
public final class MortgagePool {
    private static final AtomicLong PAYMENTS = new AtomicLong();
    private static List<Integer> terms;
    private static MortgagePool first;
    private static double cachedPrice;

    private int balance;

    public MortgagePool(int balance) {
        this.balance = balance;
    }

    public static List<Integer> standardTerms() {
        if (terms == null) {
            terms = List.of(15, 30);
        }
        return terms;
    }

    public static synchronized MortgagePool getInstance(int balance) {
        if (first == null) {
            first = new MortgagePool(balance);
        }
        return first;
    }

    public static double smoothed(double price) {
        cachedPrice = (cachedPrice + price) / 2;
        return cachedPrice;
    }

    public static long book() {
        return count();
    }

    private static long count() {
        return PAYMENTS.incrementAndGet();
    }

    public static int read(String text, Map<String, String> into) {
        into.put(text, text);
        return into.size();
    }

    public static void fillElsewhere(double[] factors) throws Exception {
        try (var pool = Executors.newSingleThreadExecutor()) {
            pool.submit(() -> factors[0] = 1).get();
        }
    }

    public int pay(int wanted) {
        int paid = Math.min(wanted, balance);
        balance -= paid;
        return paid;
    }
}

package com.acme;

import com.google.common.cache.Cache;
import com.google.common.cache.LoadingCache;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;

/** Ways to fill a cache, which are only read. Each method's name says whether its key decides its value. */
@SuppressWarnings("all")
public final class Loaders {
    record Position(String currency, int days) {}

    record Month(int days) {
        Month {
            days /= 30;
        }
    }

    static Cache<Object, Integer> a, b, c, d, e, f, g, h, i, j, k, twice, rivals, coarse;
    static Cache<Object, Integer> alias = a;
    static LoadingCache<Object, Integer> loading;

    Cache<Object, Integer> own;
    int scale;

    static int soundRecord(String currency, int days) throws Exception {
        return a.get(new Position(currency, days), () -> currency.length() * days);
    }

    static int soundPart(Position p) throws Exception {
        return b.get(p.currency(), () -> p.currency().length());
    }

    static int soundBucket(int days) throws Exception {
        return c.get(days / 30, () -> days / 30 * 2);
    }

    static int soundText(String currency, LocalDate day) throws Exception {
        return d.get(currency + ":" + day, () -> currency.length() + day.getYear());
    }

    static int soundList(long days, double rate) throws Exception {
        double product = days * rate;
        return e.get(Arrays.asList(days, rate), () -> (int) product);
    }

    static int soundClass(int days) throws Exception {
        return f.get(List.of(days), new Callable<>() {
            public Integer call() {
                return days;
            }
        });
    }

    static int soundPut(String text) {
        Integer known = g.getIfPresent(text);
        if (known == null) {
            int sum = 0;
            for (int n = 0; n < text.length(); n++) {
                sum += text.charAt(n);
            }
            known = sum;
            g.put(text, known);
        }
        return known;
    }

    static int soundEarlyReturn(Position p) {
        Integer known = h.getIfPresent(p.currency());
        if (known != null) {
            return known;
        }
        int made = p.currency().length();
        h.put(p.currency(), made);
        return made;
    }

    static int soundView(String text) {
        return i.asMap().computeIfAbsent(text, Object::hashCode);
    }

    static int soundLookAndLoad(String text) throws Exception {
        Integer known = j.getIfPresent(text);
        if (known == null) {
            known = j.get(text, text::length);
        }
        return known;
    }

    static int soundInALoop(List<String> texts) throws Exception {
        int sum = 0;
        for (String text : texts) {
            sum += k.get(text, () -> text.length());
        }
        return sum;
    }

    static int soundTwice(String one, String other) throws Exception {
        return twice.get(one, () -> one.length()) + twice.get(other, () -> other.length());
    }

    int soundOwner(int days) throws Exception {
        return own.get(days, () -> scale * days);
    }

    static int faultyBucket(int days) throws Exception {
        return Faulty.a.get(days / 30, () -> days);
    }

    static int faultyPart(Position p) throws Exception {
        return Faulty.b.get(p.currency(), () -> p.days());
    }

    static int faultyRecord(int days) throws Exception {
        return Faulty.c.get(new Month(days), () -> days);
    }

    static int faultyText(int one, int other) throws Exception {
        return Faulty.d.get(one + "" + other, () -> one - other);
    }

    static int faultyTexts(String one, String other) throws Exception {
        return Faulty.h.get(one + ":" + other, () -> one.length());
    }

    int step() {
        return scale++;
    }

    int faultyStep() throws Exception {
        return Faulty.i.get(step(), () -> step());
    }

    static int faultyChange(int[] days) throws Exception {
        int key = days[0];
        days[0] = days[1];
        return Faulty.j.get(key, () -> days[0]);
    }

    static int faultyList(int days) throws Exception {
        List<Object> key = new ArrayList<>();
        List<Integer> all = new ArrayList<>();
        all.add(days);
        return Faulty.e.get(key, () -> all.getFirst());
    }

    static int faultyChoice(int days) throws Exception {
        int rate = days > 3 ? 1 : 2;
        return Faulty.f.get("rate", () -> rate);
    }

    static int faultyNext(Iterator<Integer> all) throws Exception {
        Integer key = all.next();
        Integer value = all.next();
        return Faulty.g.get(key, () -> value);
    }

    static int faultyPut(int days) {
        Integer known = coarse.getIfPresent(days / 30);
        if (known == null) {
            coarse.put(days / 30, known = days);
        }
        return known;
    }

    static int faultyFirstSight(String id) {
        Integer known = coarse.getIfPresent(id);
        if (known != null) {
            return known;
        }
        coarse.put(id, 1);
        return 0;
    }

    static int faultyCount(String id) {
        int misses = 0;
        Integer known = coarse.getIfPresent(id);
        if (known == null) {
            misses = 1;
            coarse.put(id, known = 1);
        }
        return known + misses;
    }

    static int faultyRivals() throws Exception {
        return rivals.get("EUR", () -> 1) + rivals.get("EUR", () -> 5);
    }

    static int faultyAlias() throws Exception {
        return alias.get("EUR", () -> 1);
    }

    static int faultyParameter(Cache<Object, Integer> cache) throws Exception {
        return cache.get("EUR", () -> 1);
    }

    static int faultySecondLoader() throws Exception {
        return loading.get("EUR", () -> 1);
    }

    static final class Faulty {
        static Cache<Object, Integer> a, b, c, d, e, f, g, h, i, j;
    }
}

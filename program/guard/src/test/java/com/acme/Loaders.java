package com.acme;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Function;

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

    Cache<Object, Integer> own, memo;
    Function<Object, Integer> loader;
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

    int soundOwnersLoader(int days) {
        return memo.asMap().computeIfAbsent(days, loader);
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

    interface Dated {
        int days();
    }

    static class Bean implements Dated {
        int days;

        public int days() {
            return days;
        }

        void check() {}
    }

    record Copied(List<Integer> all) {
        Copied {
            all = List.copyOf(all);
        }
    }

    static int shift(Bean bean, int by) {
        return bean.days += by;
    }

    static int soundInterface(Dated dated) throws Exception {
        return More.a.get(dated.days(), () -> dated.days());
    }

    static int soundVariable(Bean bean) throws Exception {
        int days = bean.days();
        bean.check();
        shift(bean, 1);
        return More.b.get(days, () -> days);
    }

    static int soundBeanPut(Bean bean) {
        Integer known = More.c.getIfPresent(bean.days());
        if (known == null) {
            List<Integer> all = new ArrayList<>();
            all.add(bean.days());
            known = all.getFirst();
            More.c.put(bean.days(), known);
        }
        return known;
    }

    static int faultyHelper(Bean bean, int by) throws Exception {
        int key = bean.days();
        shift(bean, by);
        return More.d.get(key, () -> bean.days());
    }

    static int faultyOtherName(Bean bean, Runnable change) throws Exception {
        int before = bean.days;
        change.run();
        return More.e.get(bean.days, () -> before);
    }

    static int faultyShift(Bean bean, int by) throws Exception {
        return More.f.get(shift(bean, by) / 2, () -> shift(bean, by) / 2);
    }

    static int faultyEmptied(List<Integer> all) throws Exception {
        int size = all.size();
        all.clear();
        return More.g.get(all, () -> size);
    }

    static int faultyCopy(List<Integer> all, int more) throws Exception {
        Copied key = new Copied(all);
        all.add(more);
        return More.h.get(key, () -> all.getLast());
    }

    static void faultyTurn(int days, int[] all) throws Exception {
        for (int each : all) {
            int before = days;
            if (each > 0) {
                days = each;
            }
            More.i.get(days, () -> before);
        }
    }

    static int soundGetter(int days) throws Exception {
        return More.built().get(days, () -> days);
    }

    static String keyOf(String currency, int days) {
        return currency + ":" + days;
    }

    static String keyOf(String one, String other) {
        return one + ":" + other;
    }

    static Object monthOf(int days) {
        return List.of(days / 30);
    }

    static int soundHelpersKey(String currency, int days) throws Exception {
        return More.j.get(keyOf(currency, days), () -> currency.length() + days);
    }

    static int soundWholeText(String one, String other) throws Exception {
        String pair = one + other;
        return More.k.get(pair, () -> pair.length());
    }

    static int soundFormat(String currency, int days) throws Exception {
        return More.n.get(String.format("%s/%d", currency, days), () -> currency.length() + days);
    }

    static int faultyFormat(double rate) throws Exception {
        return More.o.get("%.1f".formatted(rate), () -> (int) (100 * rate));
    }

    static int faultyHelpersText(String one, String other) throws Exception {
        return More.l.get(keyOf(one, other), () -> one.length());
    }

    static int faultyHelpersKey(int days) throws Exception {
        return More.m.get(monthOf(days), () -> days);
    }

    static int faultyGetterAlias() throws Exception {
        return More.gotten.get("EUR", () -> 1);
    }

    static int faultyTwin() throws Exception {
        return More.twin.get("EUR", () -> 1);
    }

    static int faultyHiddenLoader() throws Exception {
        return More.loads.get("EUR", () -> 1);
    }

    static final class More {
        static Cache<Object, Integer> a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, other;
        static Cache<Object, Integer> built = build(), gotten = built(), twin = other = build();
        static Cache<Object, Integer> loads = CacheBuilder.newBuilder().build(CacheLoader.from(() -> 5));

        static Cache<Object, Integer> build() {
            return CacheBuilder.newBuilder().build();
        }

        static Cache<Object, Integer> built() {
            return built;
        }
    }

    static final class Faulty {
        static Cache<Object, Integer> a, b, c, d, e, f, g, h, i, j;
    }
}

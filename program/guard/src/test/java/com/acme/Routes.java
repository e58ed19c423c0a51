package com.acme;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.guard.runtime.Refusal;
import dev.knotwork.guard.runtime.Scope;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.Deflater;

/** Each way of writing, aimed at shared state before and after the JIT has compiled it on private objects. */
public final class Routes {
    private static final int ROUNDS_TO_COMPILE = 30_000;

    static final class Targets {
        final byte[] bytes = new byte[256];
        final char[] chars = new char[256];
        final int[] ints = new Random(1).ints(128).toArray();
        final double[] doubles = new double[64];
        final double[][] grid = new double[4][4];
        final Object[] objects = new Object[4];
        final List<Integer> list = new ArrayList<>(List.of(2, 1));
        final Map<String, Integer> map = new HashMap<>(Map.of("key", 1));
        final StringBuilder text = new StringBuilder("abc");
        final AtomicLong counter = new AtomicLong();
        int number;
        long wide;
    }

    interface Write {
        void to(Targets targets) throws Throwable;
    }

    private static final Targets SHARED = new Targets();
    private static final byte[] SOURCE = "x".repeat(96).getBytes(UTF_8);
    private static final int[] SHUFFLED = new Random(1).ints(128).toArray();

    private Routes() {}

    private static String coldAndHot(Write write) throws Throwable {
        String cold = outcome(write);
        Targets own = new Targets();
        for (int i = 0; i < ROUNDS_TO_COMPILE; i++) {
            System.arraycopy(SHUFFLED, 0, own.ints, 0, SHUFFLED.length);
            write.to(own);
        }
        return cold + ", " + outcome(write);
    }

    private static String outcome(Write write) throws Throwable {
        Scope scope = new Scope(Scope.Kind.FUNCTION, "route").enter();
        try {
            write.to(SHARED);
            return "missed";
        } catch (Refusal | InternalError | IllegalArgumentException e) {
            return scope.refusal() == null ? e.toString() : "caught";
        } finally {
            scope.exit();
        }
    }

    public static String field() throws Throwable {
        return coldAndHot(t -> t.number = 1);
    }

    public static String wideField() throws Throwable {
        return coldAndHot(t -> t.wide++);
    }

    public static String element() throws Throwable {
        return coldAndHot(t -> t.doubles[3] = 1);
    }

    public static String referenceElement() throws Throwable {
        return coldAndHot(t -> t.objects[0] = "x");
    }

    public static String hoistedLoop() throws Throwable {
        return coldAndHot(t -> {
            double[] a = t.doubles;
            for (int i = 0; i < a.length; i++) {
                a[i] = i;
            }
        });
    }

    public static String loopThatChangesArrays() throws Throwable {
        return coldAndHot(t -> {
            double[][] rows = {new double[4], t.grid[2]};
            for (int i = 0; i < 2; i++) {
                for (int j = 0; j < 4; j++) {
                    rows[i][j] = j;
                }
            }
        });
    }

    public static String newOnOnePathOnly() throws Throwable {
        return coldAndHot(t -> {
            double[] a = t.number < 0 ? new double[1] : t.doubles;
            a[0] = 1;
        });
    }

    public static String fill() throws Throwable {
        return coldAndHot(t -> Arrays.fill(t.doubles, 1));
    }

    public static String arrayCopy() throws Throwable {
        return coldAndHot(t -> System.arraycopy(SOURCE, 0, t.bytes, 0, 9));
    }

    public static String sort() throws Throwable {
        return coldAndHot(t -> Arrays.sort(t.ints));
    }

    public static String nextBytes() throws Throwable {
        return coldAndHot(t -> new Random(1).nextBytes(t.bytes));
    }

    public static String byteBuffer() throws Throwable {
        return coldAndHot(t -> ByteBuffer.wrap(t.bytes).putLong(5));
    }

    public static String segment() throws Throwable {
        return coldAndHot(t -> MemorySegment.ofArray(t.bytes).fill((byte) 3));
    }

    public static String getChars() throws Throwable {
        return coldAndHot(t -> "y".repeat(100).getChars(0, 100, t.chars, 0));
    }

    public static String getWideChars() throws Throwable {
        return coldAndHot(t -> "\u20ac".repeat(100).getChars(0, 100, t.chars, 0));
    }

    public static String base64() throws Throwable {
        return coldAndHot(t -> Base64.getEncoder().encode(SOURCE, t.bytes));
    }

    public static String decoder() throws Throwable {
        return coldAndHot(t -> UTF_8.newDecoder().decode(ByteBuffer.wrap(SOURCE), CharBuffer.wrap(t.chars), true));
    }

    public static String nativeMethod() throws Throwable {
        return coldAndHot(t -> {
            try (Deflater deflater = new Deflater(0)) {
                deflater.setInput(SOURCE);
                deflater.deflate(t.bytes);
            }
        });
    }

    public static String reflectiveArray() throws Throwable {
        return coldAndHot(t -> Array.setInt(t.ints, 0, 4));
    }

    public static String listSet() throws Throwable {
        return coldAndHot(t -> t.list.set(0, 5));
    }

    public static String listSort() throws Throwable {
        return coldAndHot(t -> Collections.sort(t.list));
    }

    public static String mapPut() throws Throwable {
        return coldAndHot(t -> t.map.put("key", 2));
    }

    public static String mapEntry() throws Throwable {
        return coldAndHot(t -> t.map.entrySet().iterator().next().setValue(3));
    }

    public static String builder() throws Throwable {
        return coldAndHot(t -> t.text.setCharAt(0, 'z'));
    }

    public static String atomic() throws Throwable {
        return coldAndHot(t -> t.counter.incrementAndGet());
    }

    public static String varHandle() throws Throwable {
        VarHandle handle = MethodHandles.lookup().findVarHandle(Targets.class, "number", int.class);
        return coldAndHot(t -> handle.set(t, 1));
    }

    public static String arrayVarHandle() throws Throwable {
        VarHandle handle = MethodHandles.arrayElementVarHandle(int[].class);
        return coldAndHot(t -> handle.setVolatile(t.ints, 0, 1));
    }

    public static String setterHandle() throws Throwable {
        MethodHandle handle = MethodHandles.lookup().findSetter(Targets.class, "number", int.class);
        return coldAndHot(t -> handle.invoke(t, 3));
    }

    public static String elementSetterHandle() throws Throwable {
        MethodHandle handle = MethodHandles.arrayElementSetter(int[].class);
        return coldAndHot(t -> handle.invoke(t.ints, 0, 3));
    }

    public static String reflection() throws Throwable {
        Field field = Targets.class.getDeclaredField("number");
        return coldAndHot(t -> field.setInt(t, 2));
    }
}

package feeds;

/** The library of {@code Doors}. */
public class Feeds {
    public static String read(String name) {
        return name + " at " + System.nanoTime();
    }

    /** Its reflection makes a caller's identity cover every library and resource. */
    public static class Reflective {
        public static String read(Object bean) {
            return bean.getClass().getDeclaredFields().length + " at " + System.nanoTime();
        }
    }
}

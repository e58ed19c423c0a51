package dev.knotwork.protocol;

/**
 * Where a top-level call stands in a map whose program does nothing between its calls. Its turn comes once the calls at
 * all lower indexes have returned, which the cluster can tell without the client.
 *
 * @param map a random number
 * @param reached all the items below this index had returned when the call was sent
 */
public record Place(long map, long index, long reached) {
    /** So many calls of a job, from its call {@code from} on, stand one after another in a map. */
    public record Stretch(int from, int count, Place first) {
        public boolean leadsTo(int call, Place place) {
            return call == from + count && place.map == first.map && place.index == first.index + count;
        }
    }
}

package io.lanecast;

/** Where a subscription continues. Store it atomically with the effects of the transactions before it. */
public record Cursor(long nextPosition, long epoch) {
    public static final Cursor START = new Cursor(0, 0);
}

package io.lanecast;

import java.util.Locale;

/** The answer to a submission; see {@code docs/guarantees.md}. Only the first two mean that it is in the order. */
public enum Status {
    ORDERED,
    DUPLICATE,
    /** The ID is in the order with another payload. */
    CONFLICT,
    INVALID,
    UNAUTHORIZED,
    TOO_OLD,
    BUSY,
    UNAVAILABLE,
    /** It may be recorded, now or later. Submit the same posting again, never one with a new ID. */
    UNKNOWN;

    public boolean isAcknowledged() {
        return this == ORDERED || this == DUPLICATE;
    }

    static Status parseName(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT));
    }
}

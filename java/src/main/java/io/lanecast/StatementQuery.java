package io.lanecast;

import java.time.Instant;

/** An account, and the bounds of its statement. A null bound is absent. */
public record StatementQuery(long account, Long from, Long to, Instant since, Instant until) {
    /** Selects all entries that were acknowledged before the request. */
    public static StatementQuery of(long account) {
        return new StatementQuery(account, null, null, null, null);
    }

    /** Both positions are inclusive. */
    public StatementQuery withPositions(Long first, Long last) {
        return new StatementQuery(account, first, last, since, until);
    }

    /** Selects the commit times from {@code start} and before {@code end}. */
    public StatementQuery withTimes(Instant start, Instant end) {
        return new StatementQuery(account, from, to, start, end);
    }

    String formatParameters() {
        return "account=" + Long.toUnsignedString(account) + formatBound("from", from) + formatBound("to", to)
                + formatBound("since", since) + formatBound("until", until);
    }

    private static String formatBound(String name, Object value) {
        return value == null ? "" : "&" + name + "=" + value;
    }
}

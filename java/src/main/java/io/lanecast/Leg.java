package io.lanecast;

import java.util.Map;

/** Moves {@code amount}, in minor units, from the account {@code debit} to the account {@code credit}. */
public record Leg(long debit, long credit, long amount) {
    Map<String, String> toFields() {
        return Map.of("debit", Long.toUnsignedString(debit), "credit", Long.toUnsignedString(credit),
                "amount", Long.toString(amount));
    }
}

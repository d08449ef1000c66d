package io.lanecast;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * An immutable transaction to submit: an ID, an operation and its fields. Amounts are in minor units. Account numbers
 * are unsigned, as in {@link Long#toUnsignedString}.
 *
 * <p>The cluster validates and encodes the fields, so {@link #of} and {@link #with} express every operation of
 * {@code docs/ledger.md}.
 */
public final class Posting {
    private final String transactionId;
    /** The posting that has all earlier fields, or null. */
    private final Posting previous;
    private final String name;
    private final Object value;

    private Posting(String transactionId, Posting previous, String name, Object value) {
        this.transactionId = Objects.requireNonNull(transactionId, "transactionId");
        this.previous = previous;
        this.name = Objects.requireNonNull(name, "name");
        this.value = Objects.requireNonNull(value, name);
    }

    /** Returns a posting without fields. {@code transactionId} has 1 to 64 bytes in UTF-8. */
    public static Posting of(String transactionId, String operation) {
        return new Posting(transactionId, null, "operation", operation);
    }

    public static Posting transfer(String transactionId, long debit, long credit, long amount) {
        return of(transactionId, "transfer").withAccounts(debit, credit).with("amount", amount);
    }

    /** Posts all {@code legs} or none. */
    public static Posting multiTransfer(String transactionId, List<Leg> legs) {
        return of(transactionId, "multi_transfer").withLegs(legs);
    }

    /** Reserves the amount of {@code leg}. The payer chooses the number {@code hold}, and should not reuse it. */
    public static Posting reserve(String transactionId, Leg leg, long hold, Duration timeout) {
        return of(transactionId, "reserve").withAccounts(leg.debit(), leg.credit()).with("amount", leg.amount())
                .withUnsigned("hold", hold).with("timeout_ms", timeout.toMillis());
    }

    /** Transfers the amount of {@code leg}, and releases the rest of the hold. */
    public static Posting postHold(String transactionId, Leg leg, long hold) {
        return of(transactionId, "post").withAccounts(leg.debit(), leg.credit()).with("amount", leg.amount())
                .withUnsigned("hold", hold);
    }

    public static Posting voidHold(String transactionId, long debit, long credit, long hold) {
        return of(transactionId, "void").withAccounts(debit, credit).withUnsigned("hold", hold);
    }

    public static Posting openAccounts(String transactionId, long first, int count, long owner, long overdraftLimit) {
        return of(transactionId, "open_accounts").withUnsigned("first", first).with("count", count)
                .with("owner", owner).with("overdraft_limit", overdraftLimit);
    }

    public static Posting setLimit(String transactionId, long account, long overdraftLimit) {
        return of(transactionId, "set_limit").withUnsigned("account", account).with("overdraft_limit", overdraftLimit);
    }

    public static Posting interestRun(String transactionId, int ratePpb, LocalDate businessDate, long fundingAccount) {
        return of(transactionId, "interest_run").with("rate_ppb", ratePpb)
                .with("business_date", businessDate.toString()).withUnsigned("funding_account", fundingAccount);
    }

    /** Returns a copy with a further field. The cluster refuses an unknown or repeated one. */
    public Posting with(String field, String text) {
        return new Posting(transactionId, this, field, text);
    }

    public Posting with(String field, long number) {
        return with(field, Long.toString(number));
    }

    /** Returns a copy with the number of an account or a hold. */
    public Posting withUnsigned(String field, long number) {
        return with(field, Long.toUnsignedString(number));
    }

    /** Returns a copy with the fields {@code debit} and {@code credit}. */
    public Posting withAccounts(long debit, long credit) {
        return withUnsigned("debit", debit).withUnsigned("credit", credit);
    }

    public Posting withLegs(List<Leg> legs) {
        return new Posting(transactionId, this, "legs", legs.stream().map(Leg::toFields).toList());
    }

    /** For a bank with the ID policy {@code business-date}. The date is part of the ID: store and repeat both. */
    public Posting withIdDate(LocalDate date) {
        return with("transaction_id_date", date.toString());
    }

    public Posting withMemo(String memo) {
        return with("memo", memo);
    }

    public Posting withMemo(byte[] memo) {
        return with("memo", HexFormat.of().formatHex(memo)).with("memo_encoding", "hex");
    }

    public String getTransactionId() {
        return transactionId;
    }

    /** Returns null if the ID has no date. */
    String findIdDate() {
        for (Posting field = this; field != null; field = field.previous) {
            if (field.name.equals("transaction_id_date")) {
                return field.value.toString();
            }
        }
        return null;
    }

    byte[] encodeJson() {
        var output = new ByteArrayBuilder(192);
        try (JsonGenerator json = Row.MAPPER.createGenerator(output)) {
            json.writeStartObject();
            json.writeStringField("transaction_id", transactionId);
            for (Posting field = this; field != null; field = field.previous) {
                if (field.value instanceof String text) {
                    json.writeStringField(field.name, text);
                } else {
                    json.writeObjectField(field.name, field.value);
                }
            }
            json.writeEndObject();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        return output.toByteArray();
    }

    @Override
    public String toString() {
        return new String(encodeJson(), StandardCharsets.UTF_8);
    }
}

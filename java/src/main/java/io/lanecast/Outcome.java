package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;

/** What is known about a posting when its call ends. */
public final class Outcome extends Row {
    private final Status status;

    Outcome(JsonNode json) {
        super(json);
        status = Status.parseName(getText("status"));
    }

    static Outcome buildUnacknowledged(String transactionId, String idDate, Status status, String error) {
        var json = MAPPER.createObjectNode().put("transaction_id", transactionId);
        if (idDate != null) {
            json.put("transaction_id_date", idDate);
        }
        return new Outcome(json.put("status", status.name().toLowerCase(Locale.ROOT)).put("error", error));
    }

    public String getTransactionId() {
        return getText("transaction_id");
    }

    public Status getStatus() {
        return status;
    }

    public OptionalLong findPosition() {
        return findLong("position");
    }

    /** Returns {@code posted}, or the ledger's reason for a rejection. It is empty if that is not known. */
    public Optional<String> findResult() {
        return findText("result");
    }

    /** Returns the cause of a status that is not acknowledged. */
    public Optional<String> findError() {
        return findText("error");
    }

    /** Returns whether the operation is known to have taken effect. */
    public boolean isPosted() {
        return findResult().filter("posted"::equals).isPresent();
    }
}

package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;
import java.util.OptionalLong;

/** What has become of a transaction ID. */
public final class LookupAnswer extends Row {
    LookupAnswer(JsonNode json) {
        super(json);
    }

    public String getTransactionId() {
        return getText("transaction_id");
    }

    /** Returns {@code final}, {@code pending}, {@code not_seen}, {@code expired} or {@code unavailable}. */
    public String getStatus() {
        return getText("status");
    }

    public OptionalLong findPosition() {
        return findLong("position");
    }

    public Optional<String> findResult() {
        return findText("result");
    }
}

package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Optional;

/** A transaction of the order, also one that the ledger has rejected. It has the fields of its operation by name. */
public final class Transaction extends Row {
    Transaction(JsonNode json) {
        super(json);
    }

    public long getPosition() {
        return getLong("position");
    }

    /** Returns the submitter. */
    public long getClientId() {
        return getLong("client_id");
    }

    public String getTransactionId() {
        return getText("transaction_id");
    }

    /** It is empty if the payload is not a ledger operation. */
    public Optional<String> findOperation() {
        return findText("operation");
    }

    public String getResult() {
        return getText("result");
    }

    public boolean isPosted() {
        return getResult().equals("posted");
    }

    /** Returns the amounts that it has moved between accounts, as far as the client may see them, except interest. */
    public List<Leg> listPostedLegs() {
        if (!isPosted()) {
            return List.of();
        }
        List<Row> rows = switch (findOperation().orElse("")) {
            case "transfer", "post", "move_balance" -> List.of(this);
            case "multi_transfer", "post_exchange" -> getRows("legs");
            default -> List.of();
        };
        return rows.stream().map(row -> new Leg(row.getLong("debit"), row.getLong("credit"), row.getLong("amount")))
                .toList();
    }
}

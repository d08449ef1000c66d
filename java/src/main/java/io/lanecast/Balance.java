package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Optional;

/** An account in the state that includes exactly the transactions below {@link #getPosition}. */
public final class Balance extends Row {
    private final long position;

    Balance(JsonNode json, long position) {
        super(json);
        this.position = position;
    }

    public long getAccount() {
        return getLong("account");
    }

    public long getOwner() {
        return getLong("owner");
    }

    public long getBalance() {
        return getLong("balance");
    }

    public long getReserved() {
        return getLong("reserved");
    }

    public Optional<String> findCurrency() {
        return findText("currency");
    }

    public long getOverdraftLimit() {
        return getLong("overdraft_limit");
    }

    public long getPosition() {
        return position;
    }
}

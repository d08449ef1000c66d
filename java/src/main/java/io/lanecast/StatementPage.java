package io.lanecast;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** All entries of an account from {@link #getStartPosition} and below {@link #getEndPosition}. */
public final class StatementPage extends Row {
    StatementPage(JsonNode json) {
        super(json);
    }

    public long getStartPosition() {
        return getLong("start_position");
    }

    public long getEndPosition() {
        return getLong("end_position");
    }

    public long getOpeningBalance() {
        return getLong("opening_balance");
    }

    public long getClosingBalance() {
        return getLong("closing_balance");
    }

    /** Returns whether later transactions may yet be before {@code until}, and change the last balance. */
    public boolean isInterim() {
        return Boolean.parseBoolean(getText("is_interim"));
    }

    /** Each has {@code position}, {@code kind}, {@code amount}, {@code balance} and more. There may be none. */
    public List<Row> getEntries() {
        return getRows("entries");
    }
}

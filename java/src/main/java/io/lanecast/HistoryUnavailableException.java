package io.lanecast;

/** The cluster no longer has the position of a subscription or the range of a statement. */
public final class HistoryUnavailableException extends LanecastException {
    private static final long serialVersionUID = 1;

    private final long earliestPosition;

    HistoryUnavailableException(Row body) {
        super(Status.INVALID, body.getText("error"), null);
        earliestPosition = body.getLong("earliest_position");
    }

    public long getEarliestPosition() {
        return earliestPosition;
    }
}

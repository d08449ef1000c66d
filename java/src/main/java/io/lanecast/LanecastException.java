package io.lanecast;

/** A read has failed, or the credentials are unusable. A refused posting is an {@link Outcome} instead. */
public class LanecastException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Status status;

    LanecastException(Status status, String message, Throwable cause) {
        super(message, cause);
        this.status = status;
    }

    /** Returns {@code INVALID}, {@code UNAUTHORIZED}, or {@code UNAVAILABLE} after which a retry may succeed. */
    public Status getStatus() {
        return status;
    }

    static LanecastException fromErrorBody(Row body) {
        if (body.findText("resume_position").isPresent()) {
            return new RestoredException(body);
        }
        if (body.findText("earliest_position").isPresent()) {
            return new HistoryUnavailableException(body);
        }
        return new LanecastException(Status.parseName(body.getText("status")), body.getText("error"), null);
    }
}

package io.lanecast;

/** A restore of the cluster has changed positions that a subscription or a statement has read. */
public final class RestoredException extends LanecastException {
    private static final long serialVersionUID = 1;

    private final long resumePosition;
    private final long resumeEpoch;

    RestoredException(Row body) {
        super(Status.INVALID, body.getText("error"), null);
        resumePosition = body.getLong("resume_position");
        resumeEpoch = body.getLong("resume_epoch");
    }

    /** Undo the effects of all positions from this cursor on, and subscribe there. */
    public Cursor getResumeCursor() {
        return new Cursor(resumePosition, resumeEpoch);
    }
}

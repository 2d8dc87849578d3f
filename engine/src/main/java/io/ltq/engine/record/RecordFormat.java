package io.ltq.engine.record;

/** The version and the item tags of the log format. A change to any layout requires a new version. */
final class RecordFormat {
    static final int VERSION = 1;

    /** Adds the two kinds of hint. Only records of hints have this version. */
    static final int HINT_VERSION = 2;

    static final int REQUEST = 1;
    static final int RESUME = 2;
    static final int ROW = 3;
    static final int PIN = 4;
    static final int ENDING = 5;
    static final int SLOW_REQUEST = 6;
    static final int FAILED_REQUEST = 7;

    private RecordFormat() {}
}

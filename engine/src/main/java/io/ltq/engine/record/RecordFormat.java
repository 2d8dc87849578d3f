package io.ltq.engine.record;

/** The version and the item tags of the log format. A change to any layout requires a new version. */
final class RecordFormat {
    /** Version 2 only adds tags and JSON fields, so one reader decodes both. */
    static final int VERSION = 2;

    static final int REQUEST = 1;
    static final int RESUME = 2;
    static final int ROW = 3;
    static final int PIN = 4;
    static final int ENDING = 5;

    private RecordFormat() {}
}

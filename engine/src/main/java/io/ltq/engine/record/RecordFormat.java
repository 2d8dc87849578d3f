package io.ltq.engine.record;

/** The version and the item tags of the log format. A change to any layout requires a new version, and so does a change to the triples that a rule needs, or to the values or the order of rows. */
final class RecordFormat {
    /** Version 2 only adds tags and JSON fields, and version 3 only changes rules, so one reader decodes all. */
    static final int VERSION = 3;

    static final int REQUEST = 1;
    static final int RESUME = 2;
    static final int ROW = 3;
    static final int PIN = 4;
    static final int ENDING = 5;

    private RecordFormat() {}
}

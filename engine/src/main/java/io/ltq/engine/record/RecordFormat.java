package io.ltq.engine.record;

/** The version and the item tags of the log format. A change to any layout requires a new version, and so does a change to the triples that a rule needs, or to the values or the order of rows. */
final class RecordFormat {
    /** Later versions only add tags, URL codings and JSON fields, or change rules, so one reader decodes all. */
    static final int VERSION = 4;

    static final int REQUEST = 1;
    static final int RESUME = 2;
    static final int ROW = 3;
    static final int PIN = 4;
    static final int ENDING = 5;
    static final int REUSE = 6;
    static final int CRITICAL_PATH = 7;

    private RecordFormat() {}
}

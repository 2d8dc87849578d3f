package io.ltq.bench.verify;

import io.ltq.api.WireNamed;

/** The properties that make up the engine's promises. */
public enum Check implements WireNamed {
    ANSWER("rows equal Jena ARQ's answer over exactly the manifest's documents"),
    REACHABILITY("the manifest lists exactly the URLs that the rule reaches"),
    LABEL("the label and the counts agree with the manifest"),
    OUTCOME("each outcome is what the pod did"),
    FRESHNESS("each response was fresh or requested after the query"),
    REUSE("each reused entry repeats a recent one of the previous query"),
    SHARING("an anonymous response served a user only where allowed, or is labelled"),
    ISOLATION("each body was obtainable by the query's own user"),
    OFFSETS("offsets are consecutive and always hold the same row"),
    TERMINATION("each accepted query ends and stays readable"),
    ADMISSION("busy comes only before acceptance"),
    POD_LIMIT("no pod receives more than 10 requests in any second");

    private final String description;

    Check(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}

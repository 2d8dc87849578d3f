package io.ltq.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** An enum that JSON spells as the lower-case form of its constant's name. */
public interface WireNamed {
    String name();

    @JsonValue
    default String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }
}

package io.ltq.cluster;

import java.util.regex.Pattern;

/** The syntax of node ids and zone names. */
public final class ClusterNames {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

    private ClusterNames() {}

    /** Throws an {@link IllegalArgumentException} that names {@code optionName} if {@code name} is invalid. */
    public static void validateName(String optionName, String name) {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException(optionName
                    + " must be at most 63 letters, digits, dots, hyphens or underscores, and start with a letter or"
                    + " digit, got '" + name + "'");
        }
    }
}

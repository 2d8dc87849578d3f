package io.ltq.cli.query;

import io.ltq.api.Completeness;
import io.ltq.api.Manifest;
import io.ltq.api.QueryEvent;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Says which option would have let a query read more. */
final class Advice {
    private static final int MAX_LISTED_ORIGINS = 3;

    private Advice() {}

    /** Returns a line per suggestion; {@code manifest} is called only if one needs it. */
    static List<String> listSuggestions(
            QueryEvent.Accepted accepted, QueryEvent.End end, Supplier<Manifest> manifest, boolean isRemote) {
        List<String> suggestions = new ArrayList<>();
        String policyAdvice = isRemote ? "the cluster needs" : "add";
        if (hasReason(end, Reason.BLOCKED_ADDRESS)) {
            suggestions.add("Plain HTTP and local addresses are blocked. To read them, " + policyAdvice
                    + formatOriginOptions("--allow-origin", manifest.get(), Reason.BLOCKED_ADDRESS));
        }
        if (hasReason(end, Reason.CREDENTIAL_WITHHELD)) {
            suggestions.add("A bearer token goes only to listed origins. If you trust them, " + policyAdvice
                    + formatOriginOptions("--bearer-origin", manifest.get(), Reason.CREDENTIAL_WITHHELD));
        }
        if (hasReason(end, Reason.ANONYMOUS_COPY)) {
            suggestions.add("Busy pods were read anonymously. If their public documents are the same for every reader, "
                    + policyAdvice + formatOriginOptions("--uniform-origin", manifest.get(), Reason.ANONYMOUS_COPY));
        }
        if (hasReason(end, Reason.CREDENTIAL_REJECTED)) {
            suggestions.add("A pod rejected the credential. Check whether it has expired.");
        }
        if (hasReason(end, Reason.MAX_DOCUMENTS)) {
            suggestions.add("To read more documents, raise --max-documents.");
        }
        if (hasReason(end, Reason.DEADLINE)) {
            suggestions.add(
                    "To read more documents, raise --timeout-ms. "
                            + (isRemote
                                    ? "A pod is asked for at most 10 a second."
                                    : "For a server of your own, also raise --request-rate (default: 10 a second for each pod)."));
        }
        Reachability.Rule rule = accepted.reachability().rule();
        // An aggregate over no solution has one row.
        if ((end.rowCount() == 0
                        || (end.rowCount() == 1 && !end.unmatchedPatterns().isEmpty()))
                && end.status() == Completeness.COMPLETE
                && end.unreadSeeds().isEmpty()
                && rule != Reachability.Rule.ALL) {
            suggestions.add(
                    rule == Reachability.Rule.SOLID
                            ? "--rule all follows every link; --within keeps it inside a URL prefix."
                            : "--rule solid may reach further: it follows every matching triple, storage roots, containers and type indexes.");
        }
        return suggestions;
    }

    private static boolean hasReason(QueryEvent.End end, Reason reason) {
        return end.reasons().getOrDefault(reason, 0) > 0;
    }

    /** Lists only origins without shell metacharacters, since users paste the result into a command. */
    private static String formatOriginOptions(String optionName, Manifest manifest, Reason reason) {
        return manifest.documents().stream()
                .filter(entry -> entry.reason() == reason)
                .map(entry -> entry.url().replaceFirst("^([^/]*//[^/?]*).*", "$1"))
                .filter(origin -> origin.matches("[\\w.:/\\[\\]-]+"))
                .distinct()
                .limit(MAX_LISTED_ORIGINS)
                .map(origin -> " " + optionName + " " + origin)
                .collect(Collectors.joining());
    }
}

package io.ltq.bench.oracle;

import io.ltq.api.Reachability;
import io.ltq.api.Reachability.Rule;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.path.PathParser;
import org.apache.jena.vocabulary.RDF;
import org.jspecify.annotations.Nullable;

/** Computes the URLs that a reachability rule reaches from the seeds through a fixed set of documents. */
public final class ReachabilityClosure {
    /** A term in a state of the rule's automaton, with the document in which the previous step found it. */
    private record Position(
            Node term, PathState state, @Nullable String sourceUrl) {}

    /** Where the steps of a path or a chain look besides their source's own document. */
    enum ProfileScope {
        NONE,
        EXTENDED,
        /** Extended profiles and preferences files, also those that one of them links. */
        TRANSITIVE
    }

    private static final Pattern DOCUMENT_URL = Pattern.compile("(?i)https?://[^#]*");

    private final Reachability reachability;
    private final DocumentGraphs documents;
    private final ProfileScope profileScope;
    private final Set<String> termUrls = new HashSet<>();
    private final Set<String> extendedProfileUrls = new HashSet<>();
    private final Set<@Nullable String> seedUrls = new HashSet<>();
    private final Set<String> reachedUrls = new LinkedHashSet<>();
    private final Queue<String> pendingUrls = new ArrayDeque<>();
    private final Set<Position> visitedPositions = new HashSet<>();
    private final Queue<Position> pendingPositions = new ArrayDeque<>();
    private final Map<PathState, List<PathState.Step>> stepsByState = new HashMap<>();
    private final Map<PathState, Boolean> namesGraphByState = new HashMap<>();
    private final Map<String, Set<String>> profileUrlsByDocument = new HashMap<>();

    private ReachabilityClosure(Reachability reachability, DocumentGraphs documents, ProfileScope profileScope) {
        this.profileScope = profileScope;
        this.reachability = reachability;
        this.documents = documents;
    }

    public static Set<String> computeUrls(
            Query query, List<String> seeds, Reachability reachability, DocumentGraphs documents) {
        return new TraversalScope(query, seeds, reachability, null).computeReachableUrls(documents);
    }

    static ReachabilityClosure computeClosure(TraversalScope scope, DocumentGraphs documents) {
        return computeClosure(
                scope, documents, scope.reachability().rule() == Rule.PATH ? ProfileScope.NONE : ProfileScope.EXTENDED);
    }

    static ReachabilityClosure computeClosure(
            TraversalScope scope, DocumentGraphs documents, ProfileScope profileScope) {
        Query query = scope.query();
        Reachability reachability = scope.reachability();
        ReachabilityClosure closure = new ReachabilityClosure(reachability, documents, profileScope);
        scope.computeRequiredUrls(documents).forEach(closure::addUrl);
        QueryPatterns patterns = new QueryPatterns(query);
        List<Node> seedTerms =
                scope.seeds().stream().map(NodeFactory::createURI).toList();
        for (Node seed : seedTerms) {
            closure.seedUrls.add(getDocumentUrl(seed));
            closure.addUrl(getDocumentUrl(seed));
            closure.addPosition(new Position(seed, closure.buildAutomaton(query, patterns, seed), null));
        }
        while (!closure.pendingPositions.isEmpty()) {
            closure.expandPosition(closure.pendingPositions.remove());
        }
        LinkSelector selector = new LinkSelector(
                Objects.requireNonNull(reachability.rule(), "a manifest must name its rule"), patterns, seedTerms);
        while (!closure.pendingUrls.isEmpty()) {
            String url = closure.pendingUrls.remove();
            closure.listPages(url).forEach(closure::addUrl);
            selector.selectLinks(documents.getGraph(url)).forEach(closure::addLink);
        }
        return closure;
    }

    Set<String> getReachedUrls() {
        return reachedUrls;
    }

    /** Returns whether {@code url} is, after redirects, the own document of a term that was reached. */
    boolean isTermDocument(String url) {
        return termUrls.contains(url);
    }

    /** Returns whether {@code url} is, after redirects, an extended profile that a reached term's own document links. */
    boolean isExtendedProfile(String url) {
        return extendedProfileUrls.contains(url);
    }

    /** Returns the extended profiles that were reached from the document at {@code url}, which is no redirect. */
    Set<String> getProfileUrls(String url) {
        return profileUrlsByDocument.getOrDefault(url, Set.of());
    }

    /** Returns {@code firstUrl} and the later pages of its document that the rule reads. */
    Set<String> listPages(String firstUrl) {
        Set<String> urls = new LinkedHashSet<>(List.of(firstUrl));
        String url = reachability.rule() == Rule.NONE ? null : documents.getNextPage(firstUrl);
        while (url != null && isInScope(url) && urls.add(url)) {
            url = documents.getNextPage(url);
        }
        return urls;
    }

    private PathState buildAutomaton(Query query, QueryPatterns patterns, Node seed) {
        if (reachability.rule() == Rule.QUERY || reachability.rule() == Rule.DEMAND) {
            return QueryChains.buildAutomaton(patterns, seed);
        }
        PathState start = new PathState();
        if (reachability.rule() == Rule.PATH) {
            start.addPath(PathParser.parse(reachability.path(), query.getPrologue()), true, new PathState());
        }
        return start;
    }

    private void expandPosition(Position position) {
        List<PathState.Step> steps = stepsByState.computeIfAbsent(position.state(), PathState::listNextSteps);
        Node term = position.term();
        if (!steps.isEmpty()
                || reachability.rule() == Rule.PATH
                || namesGraphByState.computeIfAbsent(position.state(), PathState::reachesGraphName)) {
            addLink(term);
        }
        takeSteps(term, steps, position.sourceUrl());
        String ownUrl = getDocumentUrl(term);
        if (ownUrl == null || !isInScope(ownUrl) || steps.isEmpty()) {
            return;
        }
        for (String pageUrl : listPages(ownUrl)) {
            takeSteps(term, steps, pageUrl);
            for (String profileUrl :
                    profileScope == ProfileScope.NONE ? Set.<String>of() : collectProfileUrls(term, pageUrl)) {
                addUrl(profileUrl);
                takeSteps(term, steps, profileUrl);
                profileUrlsByDocument
                        .computeIfAbsent(documents.resolveRedirects(pageUrl), key -> new HashSet<>())
                        .add(profileUrl);
            }
        }
    }

    private Set<String> collectProfileUrls(Node term, String ownUrl) {
        Set<String> urls = new LinkedHashSet<>();
        Queue<String> sourceUrls = new ArrayDeque<>(List.of(ownUrl));
        while (!sourceUrls.isEmpty()) {
            String sourceUrl = sourceUrls.remove();
            List<String> profileUrls = listLinkedUrls(term, sourceUrl, Vocabulary.EXTENDED_PROFILE);
            if (sourceUrl.equals(ownUrl)) {
                profileUrls.forEach(url -> extendedProfileUrls.add(documents.resolveRedirects(url)));
            }
            if (profileScope == ProfileScope.TRANSITIVE) {
                Stream.concat(
                                profileUrls.stream(),
                                listLinkedUrls(term, sourceUrl, Vocabulary.PREFERENCES_FILE).stream())
                        .filter(urls::add)
                        .forEach(sourceUrls::add);
            } else {
                urls.addAll(profileUrls);
            }
        }
        return urls;
    }

    private List<String> listLinkedUrls(Node term, String sourceUrl, List<Node> predicates) {
        return Vocabulary.findObjects(documents.getGraph(sourceUrl), term, predicates)
                .flatMap(profile -> Stream.ofNullable(getDocumentUrl(profile)))
                .filter(this::isInScope)
                .flatMap(url -> listPages(url).stream())
                .toList();
    }

    private void takeSteps(Node term, List<PathState.Step> steps, @Nullable String url) {
        if (url == null || !isInScope(url)) {
            return;
        }
        for (PathState.Step step : steps) {
            for (Triple triple : step.findTriples(documents.getGraph(url), term)) {
                addPosition(
                        new Position(step.isForward() ? triple.getObject() : triple.getSubject(), step.target(), url));
            }
        }
    }

    private void addPosition(Position position) {
        if (visitedPositions.add(position)) {
            pendingPositions.add(position);
        }
    }

    private void addLink(Node term) {
        String url = getDocumentUrl(term);
        if (url != null && isInScope(url)) {
            listPages(url).forEach(pageUrl -> termUrls.add(documents.resolveRedirects(pageUrl)));
            addUrl(url);
        }
    }

    /** The target of a redirect stands for the redirecting URL, and is not thereby in scope under its own. */
    private boolean isInScope(String url) {
        List<String> prefixes = reachability.within();
        return prefixes == null
                || seedUrls.contains(url)
                || prefixes.stream().anyMatch(prefix -> UrlPrefixes.hasPrefix(url, prefix));
    }

    private void addUrl(@Nullable String firstUrl) {
        for (String url = firstUrl; url != null && reachedUrls.add(url); url = documents.getRedirectTarget(url)) {
            pendingUrls.add(url);
        }
    }

    static @Nullable String getDocumentUrl(Node term) {
        if (!term.isURI() || term.equals(RDF.Nodes.nil)) {
            return null;
        }
        Matcher matcher = DOCUMENT_URL.matcher(term.getURI());
        return matcher.lookingAt() ? matcher.group() : null;
    }
}

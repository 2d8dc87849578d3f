package io.ltq.simulator.directory;

import io.ltq.simulator.content.AsciiBuffer;
import io.ltq.simulator.content.DelayModel;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.content.Response;
import io.ltq.simulator.directory.DirectoryLoader.Resource;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A snapshot of a directory as public, working pods on one origin, without cache headers and with the delays of the
 * reference world. A request is looked up in memory and never reaches the file system. Immutable.
 */
public final class DirectoryPods implements PodContent {
    /** Document numbers besides the indexes of {@link #resources}. */
    private static final int STORAGE_DESCRIPTION = -2;

    /** The number of an unknown path in a pod, and of {@link #NO_DOCUMENT}. */
    private static final int ABSENT = (int) NO_DOCUMENT;

    private final DirectorySettings settings;
    private final OriginLayout layout;
    private final String origin;
    private final DelayModel delays;
    private final Pattern podRootPattern;
    private final List<Resource> resources;
    private final List<String> podUrls = new ArrayList<>();
    private final Map<String, Integer> podsByRootPath = new HashMap<>();
    private final Map<String, Integer> numbersByPath = new HashMap<>();

    public DirectoryPods(DirectorySettings settings, OriginLayout layout) throws IOException {
        if (layout.origins().size() != 1) {
            throw new IllegalArgumentException(
                    "a directory is served on 1 origin, got " + layout.origins().size());
        }
        this.settings = settings;
        this.layout = layout;
        origin = layout.origins().get(0);
        delays = new DelayModel(settings.seed());
        podRootPattern =
                Pattern.compile(Pattern.quote(settings.podPathPattern()).replace("*", "\\E[^/]+\\Q"));
        resources = DirectoryLoader.loadResources(settings, origin);
        for (int index = 0; index < resources.size(); index++) {
            String path = resources.get(index).path();
            numbersByPath.put(path, index);
            if (path.equals(getRootPath(path))) {
                podsByRootPath.put(path, podUrls.size());
                podUrls.add(origin + DirectoryLoader.encodePath(path));
                numbersByPath.put(path + STORAGE_DESCRIPTION_PATH, STORAGE_DESCRIPTION);
            }
        }
    }

    @Override
    public long getSeed() {
        return settings.seed();
    }

    @Override
    public OriginLayout getLayout() {
        return layout;
    }

    @Override
    public int getPodCount() {
        return podUrls.size();
    }

    @Override
    public String getPodPathPattern() {
        return settings.podPathPattern();
    }

    @Override
    public AsciiBuffer appendPodUrl(int pod, AsciiBuffer output) {
        return output.append(podUrls.get(pod));
    }

    @Override
    public String getUrl(long document) {
        int number = (int) document;
        return number >= 0
                ? origin + DirectoryLoader.encodePath(resources.get(number).path())
                : podUrls.get(PodContent.getPod(document)) + (number == ABSENT ? "unknown" : STORAGE_DESCRIPTION_PATH);
    }

    @Override
    public String getWebId(int user) {
        return podUrls.get(user) + "profile/card#me";
    }

    @Override
    public long resolvePath(CharSequence path) {
        String decodedPath = decodePath(path.toString());
        Integer pod = podsByRootPath.get(getRootPath(decodedPath));
        return pod == null ? NO_DOCUMENT : PodContent.createKey(pod, numbersByPath.getOrDefault(decodedPath, ABSENT));
    }

    @Override
    public PodHealth getHealth(int pod, long epochMillis) {
        return PodHealth.WORKING;
    }

    @Override
    public int getDelayMillis(long document) {
        return delays.getDelayMillis(document);
    }

    @Override
    public int getStatus(long document, int viewer, long epochMillis) {
        return (int) document == ABSENT ? 404 : 200;
    }

    @Override
    public void renderResponse(long document, int viewer, long epochMillis, Response response) {
        int number = (int) document;
        response.reset(getStatus(document, viewer, epochMillis), number != ABSENT);
        if (number >= 0) {
            response.setContentType(resources.get(number).contentType());
            response.setSharedBody(resources.get(number).body());
        } else if (number == STORAGE_DESCRIPTION) {
            appendStorageDescription(PodContent.getPod(document), response.getBodyBuffer());
        }
    }

    private String getRootPath(String path) {
        Matcher matcher = podRootPattern.matcher(path);
        return matcher.lookingAt() ? matcher.group() : "/";
    }

    /** A path with a malformed escape is kept as it is, so that the request still counts against its pod. */
    private static String decodePath(String path) {
        try {
            return new QueryStringDecoder(path).path();
        } catch (IllegalArgumentException e) {
            return path;
        }
    }
}

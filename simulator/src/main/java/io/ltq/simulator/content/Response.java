package io.ltq.simulator.content;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A pod's response, independent of the HTTP version. Mutable, so that an event loop needs only one instance. */
public final class Response {
    private final AsciiBuffer bodyBuffer = new AsciiBuffer(2048);
    private byte @Nullable [] sharedBody;
    private int status;
    private boolean isPublic;
    private String contentType = "text/turtle";
    private @Nullable String cacheControl;
    private @Nullable String location;

    /** Starts a new Turtle response with an empty body and no optional header. */
    public void reset(int status, boolean isPublic) {
        this.status = status;
        this.isPublic = isPublic;
        bodyBuffer.clear();
        sharedBody = null;
        contentType = "text/turtle";
        cacheControl = null;
        location = null;
        if (status >= 400) {
            // As on a Solid server, an error has an RDF body, which a client must not treat as data.
            bodyBuffer
                    .append("<> <http://www.w3.org/2011/http#statusCodeValue> ")
                    .append(status)
                    .append(".\n");
        }
    }

    public int getStatus() {
        return status;
    }

    /** Returns whether anonymous clients may read the document. */
    public boolean isPublic() {
        return isPublic;
    }

    public String getContentType() {
        return contentType;
    }

    public void setContentType(String contentType) {
        this.contentType = contentType;
    }

    public @Nullable String getCacheControl() {
        return cacheControl;
    }

    public void setCacheControl(@Nullable String cacheControl) {
        this.cacheControl = cacheControl;
    }

    public @Nullable String getLocation() {
        return location;
    }

    public void setLocation(String location) {
        this.location = location;
    }

    /** Returns the buffer to which a generated body is appended. */
    public AsciiBuffer getBodyBuffer() {
        return bodyBuffer;
    }

    /** Uses {@code body}, which must never change, instead of the body buffer. */
    public void setSharedBody(byte[] body) {
        sharedBody = body;
    }

    /** Returns an array that starts with the body and is valid until the next reset. */
    public byte[] getBodyArray() {
        return sharedBody != null ? sharedBody : bodyBuffer.getArray();
    }

    public int getBodyLength() {
        return sharedBody != null ? sharedBody.length : bodyBuffer.getLength();
    }

    /** Returns the body in an array that survives a reset. The caller must not modify it. */
    public byte[] copyBody() {
        return sharedBody != null ? sharedBody : Arrays.copyOf(bodyBuffer.getArray(), bodyBuffer.getLength());
    }
}

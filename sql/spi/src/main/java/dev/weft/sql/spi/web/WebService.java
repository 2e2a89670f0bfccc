package dev.weft.sql.spi.web;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;

/**
 * Answers HTTP requests under {@code /weft/NAME} on a gateway's client port, from users who have been authenticated as
 * for SQL. The client gets the message of any exception as plain text. The status is that of
 * a mistake of the client if the exception is a {@link io.trino.spi.TrinoException} with the code of one.
 */
public interface WebService {
    String name();

    Response answer(Request request) throws IOException;

    /**
     * Whether a request is only a step of a transfer that an earlier one began. The audit log leaves those out unless they
     * fail, and has a line for every other.
     */
    default boolean isStep(Request request) {
        return false;
    }

    /** Whether a transfer is under way that would be lost with this gateway. An announced stop waits for it. */
    default boolean isMidway() {
        return false;
    }

    /** Whether a user's transfer needs statements to end it, which a gateway then takes even while it is leaving. */
    default boolean awaitsStatementsOf(String user) {
        return false;
    }

    /** @param path the segments after the service's name */
    record Request(String method, List<String> path, Map<String, String> parameters, String user, InputStream body) {}

    record Response(String contentType, Body body) {
        public Response(String contentType, byte[] body) {
            this(contentType, Body.of(body));
        }
    }

    /** Bytes that need not exist until they are sent. If the writer fails, the client finds them short of the length. */
    record Body(long length, Writer writer) {
        public interface Writer {
            void writeTo(OutputStream out) throws IOException;
        }

        public static Body of(byte[] bytes) {
            return new Body(bytes.length, out -> out.write(bytes));
        }

        public static Body of(List<Body> pieces) {
            return new Body(pieces.stream().mapToLong(Body::length).sum(), out -> {
                for (Body piece : pieces) {
                    piece.writer.writeTo(out);
                }
            });
        }
    }
}

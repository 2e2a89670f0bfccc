package dev.weft.sql.extension;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;

/**
 * Answers HTTP requests under {@code /weft/NAME} on a gateway's client port, from users who have been authenticated as
 * for SQL. The client gets the message of any exception as plain text.
 */
public interface WebService {
    String name();

    Response answer(Request request) throws IOException;

    /** @param path the segments after the service's name */
    record Request(String method, List<String> path, Map<String, String> parameters, String user, InputStream body) {}

    record Response(String contentType, byte[] body) {}
}

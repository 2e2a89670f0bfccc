package dev.weft.sql.trino.web;

import java.nio.ByteBuffer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/**
 * Keeps a request for a statement's next reply from succeeding with no reply. A server that stops completes the requests
 * that are waiting as they are, with the status 200 and no body, which a client may take for the end of its rows. They get
 * the status on which Trino's clients ask again.
 */
final class UnansweredPolls extends Handler.Wrapper {
    UnansweredPolls(Handler next) {
        super(next);
    }

    @Override
    public boolean handle(Request request, Response response, Callback callback) throws Exception {
        if (!HttpMethod.GET.is(request.getMethod())
                || !Request.getPathInContext(request).startsWith("/v1/statement/")) {
            return super.handle(request, response, callback);
        }
        Response checked = new Response.Wrapper(request, response) {
            @Override
            public void write(boolean last, ByteBuffer bytes, Callback written) {
                refuseIfUnanswered(response);
                super.write(last, bytes, written);
            }
        };
        return super.handle(request, checked, new Callback.Nested(callback) {
            @Override
            public void succeeded() {
                refuseIfUnanswered(response);
                super.succeeded();
            }
        });
    }

    /** Every real reply has a type. A status that nobody has set is 0, and is sent as 200. */
    private static void refuseIfUnanswered(Response response) {
        if (!response.isCommitted()
                && (response.getStatus() == 0 || response.getStatus() == HttpStatus.OK_200)
                && !response.getHeaders().contains(HttpHeader.CONTENT_TYPE)) {
            response.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
        }
    }
}

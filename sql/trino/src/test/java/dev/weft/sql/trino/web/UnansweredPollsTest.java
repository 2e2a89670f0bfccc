package dev.weft.sql.trino.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.LocalConnector;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.Test;

final class UnansweredPollsTest {
    private static final String POLL = "GET /v1/statement/executing/query/slug/1";
    private static final BiConsumer<Response, Callback> SILENCE = (_, done) -> done.succeeded();

    @Test
    void aPollThatIsCompletedWithoutAReplyDoesNotSucceed() throws Exception {
        assertThat(answerTo(POLL, SILENCE)).startsWith("HTTP/1.1 503");
        assertThat(answerTo(POLL, (response, done) -> {
                    response.setStatus(200);
                    response.write(true, BufferUtil.EMPTY_BUFFER, done);
                }))
                .startsWith("HTTP/1.1 503");
    }

    @Test
    void otherAnswersStayAsTheyAre() throws Exception {
        assertThat(answerTo(POLL, (response, done) -> {
                    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
                    Content.Sink.write(response, true, "{}", done);
                }))
                .startsWith("HTTP/1.1 200")
                .endsWith("{}");
        assertThat(answerTo(POLL, (response, done) -> {
                    response.setStatus(410);
                    done.succeeded();
                }))
                .startsWith("HTTP/1.1 410");
        assertThat(answerTo(POLL.replace("GET", "HEAD"), SILENCE)).startsWith("HTTP/1.1 200");
        assertThat(answerTo("GET /health", SILENCE)).startsWith("HTTP/1.1 200");
    }

    private static String answerTo(String requestLine, BiConsumer<Response, Callback> engine) throws Exception {
        var server = new Server();
        var connector = new LocalConnector(server);
        server.addConnector(connector);
        server.setHandler(new UnansweredPolls(new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                engine.accept(response, callback);
                return true;
            }
        }));
        server.start();
        try {
            return connector.getResponse(
                    requestLine + " HTTP/1.1\r\nHost: gateway\r\nConnection: close\r\n\r\n", 5, TimeUnit.MINUTES);
        } finally {
            server.stop();
        }
    }
}

package dev.weft.server.modelfile;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.server.cli.CommandException;
import dev.weft.server.cli.Gateway;
import dev.weft.server.cli.GatewayLeaving;
import dev.weft.server.cli.GatewayLost;
import dev.weft.sql.models.files.ModelFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** The client's end of {@link ModelFiles}. */
final class ModelTransfer implements AutoCloseable {
    private final Gateway gateway;
    private final HttpClient http;

    ModelTransfer(Gateway gateway) {
        this.gateway = gateway;
        this.http = gateway.httpClient();
    }

    /** @param version like the tag, null unless the user has given it */
    HttpRequest.Builder request(String format, String model, Long version, String tag) {
        String query = "model=" + URLEncoder.encode(model, UTF_8) + (version == null ? "" : "&version=" + version)
                + (tag == null ? "" : "&tag=" + URLEncoder.encode(tag, UTF_8));
        return gateway.request(ModelFiles.PATH + "/" + format + "?" + query);
    }

    HttpResponse<InputStream> send(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<InputStream> response;
        try {
            response = http.send(request.build(), HttpResponse.BodyHandlers.ofInputStream());
        } catch (IOException e) {
            throw GatewayLost.midway(CommandException.describe(e), e);
        }
        if (response.statusCode() != 200) {
            throw GatewayLeaving.orOtherRefusal(response, text(response));
        }
        return response;
    }

    static String text(HttpResponse<InputStream> response) throws IOException {
        return new String(response.body().readAllBytes(), UTF_8);
    }

    @Override
    public void close() {
        http.shutdownNow();
    }
}

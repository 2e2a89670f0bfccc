package dev.weft.faults.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.zip.CRC32C;

/** Fetches a model as a safetensors file: a header's length, the header in JSON, and the tensors. */
final class Export {
    private static final HttpClient HTTP = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(Duration.ofSeconds(8))
            .build();
    private static final ObjectMapper JSON = new ObjectMapper();

    private Export() {}

    /** A file that is cut short, in a response that is not, shows as other bits. */
    static List<List<String>> fetch(Gateway gateway, String path) {
        try {
            HttpResponse<byte[]> response = HTTP.send(
                    HttpRequest.newBuilder(gateway.url().resolve(path))
                            .header("X-Trino-User", System.getProperty("user.name"))
                            .build(),
                    HttpResponse.BodyHandlers.ofByteArray());
            byte[] file = response.body();
            if (response.statusCode() != 200) {
                throw new IllegalStateException(new String(file, StandardCharsets.UTF_8));
            }
            int headerBytes =
                    (int) ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getLong();
            JsonNode header = JSON.readTree(file, Long.BYTES, headerBytes);
            int start = Long.BYTES + headerBytes;
            var checksum = new CRC32C();
            checksum.update(file, start, file.length - start);
            return List.of(List.of(
                    header.path("__metadata__").path("weft.version").asText(),
                    "export",
                    String.valueOf(file.length - start),
                    Long.toHexString(checksum.getValue())));
        } catch (IOException e) {
            throw new IllegalStateException("No answer: " + e, e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("Interrupted", e);
        }
    }
}

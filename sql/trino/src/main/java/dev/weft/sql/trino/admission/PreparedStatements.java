package dev.weft.sql.trino.admission;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.airlift.compress.v3.MalformedInputException;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.trino.client.ProtocolHeaders;
import io.trino.server.ProtocolConfig;
import io.trino.server.protocol.PreparedStatementEncoder;
import jakarta.ws.rs.BadRequestException;
import jakarta.ws.rs.core.MultivaluedMap;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.List;
import java.util.Optional;

/**
 * Prepared statements arrive compressed in the headers of each request. Trino would make room for whatever size they claim, and
 * parse them all before the request has a slot, so they are measured first.
 */
final class PreparedStatements {
    private static final String HEADER = ProtocolHeaders.TRINO_HEADERS.requestPreparedStatement();
    private static final String COMPRESSED = "$zstd:";
    private static final int BYTES_EACH_MAX = 256 << 10;
    private static final int BYTES_MAX = 1 << 20;

    private PreparedStatements() {}

    /** The size of the compressed ones once they are unpacked, which must be within the limits. */
    static long unpackedBytes(MultivaluedMap<String, String> headers) {
        long total = 0;
        for (String header : headers.getOrDefault(HEADER, List.of())) {
            for (String entry : Splitter.on(',').split(header)) {
                long bytes =
                        unpackedBytes(entry.substring(entry.indexOf('=') + 1).trim());
                total += bytes;
                if (bytes < 0 || bytes > BYTES_EACH_MAX) {
                    throw new BadRequestException(
                            "A prepared statement may have at most 256 kB; with JDBC, set explicitPrepare=false");
                }
                if (total > BYTES_MAX) {
                    throw new BadRequestException(
                            "A session's prepared statements may have 1 MB in all; close some, or with JDBC, set explicitPrepare=false");
                }
            }
        }
        return total;
    }

    /** The text of a prepared statement. It is empty too if the header has that name twice. */
    static Optional<String> named(String name, MultivaluedMap<String, String> headers) {
        unpackedBytes(headers);
        try {
            return find(name, headers);
        } catch (IllegalArgumentException | MalformedInputException _) {
            throw new BadRequestException("Invalid " + HEADER + " header");
        }
    }

    private static Optional<String> find(String name, MultivaluedMap<String, String> headers) {
        List<String> texts = headers.getOrDefault(HEADER, List.of()).stream()
                .flatMap(Splitter.on(',')::splitToStream)
                .map(Splitter.on('=').trimResults().limit(2)::splitToList)
                .filter(entry -> entry.size() == 2
                        && URLDecoder.decode(entry.getFirst(), UTF_8).equals(name))
                .map(entry -> URLDecoder.decode(entry.getLast(), UTF_8))
                .map(new PreparedStatementEncoder(new ProtocolConfig())::decodePreparedStatementFromHeader)
                .toList();
        return texts.size() == 1 ? Optional.of(texts.getFirst()) : Optional.empty();
    }

    private static long unpackedBytes(String encoded) {
        try {
            String value = URLDecoder.decode(encoded, UTF_8);
            if (!value.startsWith(COMPRESSED)) {
                return 0;
            }
            byte[] compressed = Base64.getUrlDecoder().decode(value.substring(COMPRESSED.length()));
            return ZstdDecompressor.create().getDecompressedSize(compressed, 0, compressed.length);
        } catch (IllegalArgumentException | MalformedInputException _) {
            throw new BadRequestException("Invalid " + HEADER + " header");
        }
    }
}

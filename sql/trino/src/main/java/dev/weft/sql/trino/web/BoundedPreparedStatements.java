package dev.weft.sql.trino.web;

import com.google.inject.Inject;
import io.airlift.compress.v3.zstd.ZstdDecompressor;
import io.trino.server.ProtocolConfig;
import io.trino.server.protocol.PreparedStatementEncoder;
import jakarta.ws.rs.BadRequestException;
import java.util.Base64;

/** A prepared statement arrives compressed in a header, and Trino would make room for whatever size that claims. */
public final class BoundedPreparedStatements extends PreparedStatementEncoder {
    private static final String COMPRESSED = "$zstd:";

    /**
     * The largest prepared statement. It is small because these are parsed with each request, before the request has a
     * slot.
     */
    private static final int BYTES_MAX = 256 << 10;

    @Inject
    BoundedPreparedStatements(ProtocolConfig config) {
        super(config);
    }

    @Override
    public String decodePreparedStatementFromHeader(String header) {
        if (header.startsWith(COMPRESSED)) {
            byte[] compressed = Base64.getUrlDecoder().decode(header.substring(COMPRESSED.length()));
            if (ZstdDecompressor.create().getDecompressedSize(compressed, 0, compressed.length) > BYTES_MAX) {
                throw new BadRequestException(
                        "A prepared statement may have at most 256 kB; with JDBC, set explicitPrepare=false");
            }
        }
        return super.decodePreparedStatementFromHeader(header);
    }
}

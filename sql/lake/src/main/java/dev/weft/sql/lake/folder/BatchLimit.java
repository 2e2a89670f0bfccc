package dev.weft.sql.lake.folder;

import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.Overlay;
import io.trino.spi.connector.ConnectorSession;

/** Limits the batches in which the connectors read one file. They size each batch by the rows before it, which may have been far narrower. */
public final class BatchLimit {
    private static final String PROPERTY = "parquet_max_read_block_row_count";

    private BatchLimit() {}

    public static ConnectorSession of(int rows, ConnectorSession session) {
        return Reflection.newProxy(ConnectorSession.class, (_, method, arguments) -> {
            Object result = Overlay.call(session, method, arguments);
            return method.getName().equals("getProperty") && PROPERTY.equals(arguments[0])
                    ? Integer.valueOf(Math.min(rows, (Integer) result))
                    : result;
        });
    }
}

package dev.weft.sql.lake.folder;

import com.google.common.reflect.Reflection;
import dev.weft.sql.io.load.parquet.Refusal;
import dev.weft.sql.io.load.parquet.ValueChecks;
import dev.weft.sql.spi.Overlay;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorPageSource;
import io.trino.spi.connector.SourcePage;
import java.util.List;

/** Refuses the values that another program's file can hold but that their type cannot, which the connectors hand on unseen. */
public final class CheckedValues {
    private CheckedValues() {}

    public static ConnectorPageSource of(String file, List<ColumnMetadata> columns, ConnectorPageSource source) {
        return Reflection.newProxy(ConnectorPageSource.class, (_, method, arguments) -> {
            try {
                Object result = Overlay.call(source, method, arguments);
                if (result instanceof SourcePage page) {
                    for (int channel = 0; channel < columns.size(); channel++) {
                        ColumnMetadata column = columns.get(channel);
                        ValueChecks.check(column.getName(), column.getType(), page.getBlock(channel));
                    }
                }
                return result;
            } catch (Refusal e) {
                throw new TrinoException(StandardErrorCode.NOT_SUPPORTED, file + " cannot be read: " + e.getMessage());
            } catch (RuntimeException e) {
                throw Refusal.isOfContent(e)
                        ? new TrinoException(
                                StandardErrorCode.NOT_SUPPORTED, file + " cannot be read: " + Refusal.explain(e), e)
                        : e;
            }
        });
    }
}

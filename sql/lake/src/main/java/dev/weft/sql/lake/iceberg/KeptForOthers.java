package dev.weft.sql.lake.iceberg;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import io.trino.plugin.iceberg.IcebergErrorCode;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ConnectorMetadata;
import org.apache.iceberg.exceptions.ForbiddenException;

/**
 * A catalog service also lists other engines' views, and tables that are closed to our keys. The connector reports both as faults of
 * the service. They get the engine's own codes here, by which a listing knows to pass over them.
 */
final class KeptForOthers {
    private KeptForOthers() {}

    static ConnectorMetadata explained(ConnectorMetadata metadata) {
        return Reflection.newProxy(ConnectorMetadata.class, (_, method, arguments) -> {
            try {
                return Overlay.call(metadata, method, arguments);
            } catch (RuntimeException e) {
                throw WriteOutcomes.commits(method) ? e : explained(e);
            }
        });
    }

    static boolean accountsFor(RuntimeException failure) {
        return !explained(failure).equals(failure);
    }

    private static RuntimeException explained(RuntimeException failure) {
        if (failure instanceof TrinoException known
                && known.getErrorCode().equals(IcebergErrorCode.ICEBERG_UNSUPPORTED_VIEW_DIALECT.toErrorCode())) {
            return new TrinoException(StandardErrorCode.UNSUPPORTED_TABLE_TYPE, failure.getMessage(), failure);
        }
        return Throwables.getCausalChain(failure).stream().anyMatch(ForbiddenException.class::isInstance)
                ? new TrinoException(StandardErrorCode.PERMISSION_DENIED, failure.getMessage(), failure)
                : failure;
    }
}

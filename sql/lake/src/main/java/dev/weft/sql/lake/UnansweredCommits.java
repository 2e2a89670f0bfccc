package dev.weft.sql.lake;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import dev.weft.sql.lake.folder.UnsettledWrites;
import dev.weft.sql.spi.Overlay;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.tables.connector.scope.WriteOutcomes;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.Connector;
import io.trino.spi.connector.ConnectorContext;
import io.trino.spi.connector.ConnectorFactory;
import io.trino.spi.connector.ConnectorMetadata;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.procedure.Procedure;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.exceptions.CleanableFailure;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.RESTException;
import org.apache.iceberg.exceptions.ServiceUnavailableException;
import org.apache.thrift.transport.TTransportException;

/**
 * Makes a connector say {@code OUTCOME_UNKNOWN} when a request of a commit got no clear answer. Trino's connectors report that like
 * any refusal, although the change may have been made, or may yet be.
 */
record UnansweredCommits(ConnectorFactory factory) implements ConnectorFactory {
    @Override
    public String getName() {
        return factory.getName();
    }

    @Override
    public Connector create(String catalog, Map<String, String> properties, ConnectorContext context) {
        Connector connector = factory.create(catalog, properties, context);
        return Overlay.of(Connector.class, connector, new Reporting(connector));
    }

    private record Reporting(Connector base) implements Connector {
        @Override
        public ConnectorMetadata getMetadata(ConnectorSession session, ConnectorTransactionHandle transaction) {
            ConnectorMetadata metadata = base.getMetadata(session, transaction);
            return Reflection.newProxy(
                    ConnectorMetadata.class,
                    (_, method, arguments) -> WriteOutcomes.commits(method)
                            ? watch(() -> Overlay.call(metadata, method, arguments))
                            : Overlay.call(metadata, method, arguments));
        }

        @Override
        public Set<Procedure> getProcedures() {
            return base.getProcedures().stream()
                    .map(procedure -> Overlay.around(procedure, (_, call) -> watch(call)))
                    .collect(Collectors.toSet());
        }

        @Override
        public void shutdown() {
            base.shutdown();
        }
    }

    private static Object watch(ScopedValue.CallableOp<Object, Throwable> change) throws Throwable {
        var requests = new UnsettledWrites();
        try {
            return requests.watch(change);
        } catch (RuntimeException e) {
            boolean isInDoubt =
                    requests.any() || Throwables.getCausalChain(e).stream().anyMatch(UnansweredCommits::leavesDoubt);
            boolean saysSo = e instanceof TrinoException known
                    && known.getErrorCode().equals(WeftError.OUTCOME_UNKNOWN.toErrorCode());
            if (saysSo) {
                throw e;
            }
            if (!isInDoubt) {
                throw LostRaces.explained(e);
            }
            throw WeftError.OUTCOME_UNKNOWN.withoutRestart(
                    "The commit could not be confirmed (%s). The change may or may not have been made, so send SETTLE WRITES and look before repeating it"
                            .formatted(Throwables.getRootCause(e).getMessage()),
                    e);
        }
    }

    /** Iceberg marks as cleanable those answers of a service after which nothing was committed. But a proxy can say "unavailable" at any time. */
    private static boolean leavesDoubt(Throwable failure) {
        return failure instanceof CommitStateUnknownException
                || failure instanceof TTransportException
                || failure instanceof ServiceUnavailableException
                || (failure instanceof RESTException && !(failure instanceof CleanableFailure));
    }
}

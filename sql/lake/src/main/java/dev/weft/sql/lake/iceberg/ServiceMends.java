package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.UnsettledWrites;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.plugin.iceberg.catalog.TrinoCatalog;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.SchemaTableName;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.Method;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.exceptions.NoSuchTableException;

/**
 * The clients of catalog services repeat a change that may have been made. A second drop finds nothing, or the next table of that name.
 * A second commit is refused, and Iceberg then deletes files of the first. The engine's agent finds this class by its name.
 */
public final class ServiceMends {
    /** The paths of a REST catalog's objects. A request for a token or for the plan of a scan changes nothing. */
    private static final Pattern OF_AN_OBJECT =
            Pattern.compile("(?!.*/tables/[^/]+/(plan|tasks|metrics)$).*/(namespaces|tables|views|transactions)(/.*)?");

    private ServiceMends() {}

    @Fault(
            is =
                    "A drop whose answer is lost is sent again, and finds nothing or the next table. So is a commit after a 429 or a 503, whose files are deleted when it is then refused",
            cure = "It is sent once, and its outcome is unknown",
            test = "`OtherPeoplesFilesTest`")
    @Mend("/org/apache/iceberg/rest/ExponentialHttpRequestRetryStrategy.retryRequest")
    public static boolean repeatsUnanswered(
            MethodHandle original, Object retries, HttpRequest request, IOException failure, int count, Object context)
            throws Throwable {
        return !isChange(request) && (boolean) original.invoke(retries, request, failure, count, context);
    }

    /** A server's error, or a plea to slow down, may come from a proxy that has passed the request on. */
    @Fault.SameAs("ServiceMends.repeatsUnanswered")
    @Mend("/org/apache/iceberg/rest/ExponentialHttpRequestRetryStrategy.retryRequest")
    public static boolean repeatsFailed(
            MethodHandle original, Object retries, HttpResponse answer, int count, HttpContext context)
            throws Throwable {
        return !isChange(HttpCoreContext.cast(context).getRequest())
                && (boolean) original.invoke(retries, answer, count, context);
    }

    private static boolean isChange(HttpRequest request) {
        return request != null
                && !Method.isSafe(request.getMethod())
                && OF_AN_OBJECT
                        .matcher(request.getPath().replaceFirst("\\?.*", ""))
                        .matches();
    }

    /** A proxy may repeat a commit too, and pass on only the refusal. So none is believed until the table is seen to lack the commit's snapshots. */
    @Fault(
            is = "A commit that was applied and then refused has its files deleted",
            cure = "It counts as made if the table has its snapshot",
            test = "`OtherPeoplesFilesTest`")
    @Mend("/org/apache/iceberg/rest/RESTTableOperations.commit")
    public static void commitThroughRest(MethodHandle original, Object table, TableMetadata base, TableMetadata next)
            throws Throwable {
        try {
            original.invoke(table, base, next);
        } catch (CommitStateUnknownException e) {
            throw e;
        } catch (RuntimeException refusal) {
            List<Long> added = next.snapshots().stream()
                    .map(Snapshot::snapshotId)
                    .filter(id -> base == null || base.snapshot(id) == null)
                    .toList();
            if (added.isEmpty() || !hasAny((TableOperations) table, added, refusal)) {
                throw refusal;
            }
        }
    }

    private static boolean hasAny(TableOperations table, List<Long> snapshots, RuntimeException refusal) {
        try {
            TableMetadata now = table.refresh();
            return snapshots.stream().anyMatch(id -> now.snapshot(id) != null);
        } catch (NoSuchTableException | IllegalStateException _) {
            // The table is gone, or one with another UUID has its name.
            return false;
        } catch (RuntimeException e) {
            refusal.addSuppressed(e);
            throw new CommitStateUnknownException(refusal);
        }
    }

    @Fault(
            is =
                    "A commit that Amazon's client has repeated is refused, and the files of the first attempt are deleted",
            cure = "Its outcome is unknown, and they stay",
            test = "`OtherPeoplesFilesTest`")
    @Mend("plugin/iceberg/catalog/glue/StatsRecordingGlueClient.createTable")
    public static void createInGlue(MethodHandle original, Object glue, Object schema, Object table) throws Throwable {
        doubtingRepetitions(() -> original.invoke(glue, schema, table));
    }

    @Fault.SameAs("ServiceMends.createInGlue")
    @Mend("plugin/iceberg/catalog/glue/StatsRecordingGlueClient.updateTable")
    public static void updateInGlue(MethodHandle original, Object glue, Object schema, Object table, Object version)
            throws Throwable {
        doubtingRepetitions(() -> original.invoke(glue, schema, table, version));
    }

    /** A refusal says nothing about an earlier attempt that got no clear answer. */
    private static void doubtingRepetitions(ScopedValue.CallableOp<Object, Throwable> request) throws Throwable {
        var attempts = new UnsettledWrites();
        try {
            attempts.watch(request);
        } catch (RuntimeException e) {
            throw attempts.any() ? new CommitStateUnknownException(e) : e;
        }
    }

    @Fault(
            is = "One view that a service closes to our keys fails every listing of views, columns or comments",
            cure = "It is passed over",
            test = "`RightsTest`")
    @Mend("plugin/iceberg/catalog/rest/TrinoRestCatalog.getViews")
    public static Map<SchemaTableName, ConnectorViewDefinition> openViews(
            MethodHandle original, Object service, ConnectorSession session, Optional<String> schema) {
        var catalog = (TrinoCatalog) service;
        Map<SchemaTableName, ConnectorViewDefinition> views = new LinkedHashMap<>();
        for (SchemaTableName name : catalog.listViews(session, schema)) {
            try {
                catalog.getView(session, name).ifPresent(view -> views.put(name, view));
            } catch (RuntimeException e) {
                if (!KeptForOthers.accountsFor(e)) {
                    throw e;
                }
            }
        }
        return views;
    }
}

package dev.weft.sql.lake.iceberg;

import dev.weft.sql.lake.folder.UnsettledWrites;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.Method;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;
import org.apache.iceberg.exceptions.CommitStateUnknownException;

/**
 * The clients of catalog services repeat a change that may have been made. A second drop finds nothing, or the next table of that name.
 * A second commit is refused, and Iceberg then deletes files of the first. The engine's agent finds this class by its name.
 */
public final class ServiceMends {
    private ServiceMends() {}

    @Fault(
            is =
                    "A drop whose answer is lost is sent again, and finds nothing or the next table. So is a commit after a 503 with `Retry-After`, whose files are deleted when it is then refused",
            cure = "It is sent once, and its outcome is unknown",
            test = "`OtherPeoplesFilesTest`")
    @Mend("/org/apache/iceberg/rest/ExponentialHttpRequestRetryStrategy.retryRequest")
    public static boolean repeatsUnanswered(
            MethodHandle original, Object retries, HttpRequest request, IOException failure, int count, Object context)
            throws Throwable {
        return !isChange(request) && (boolean) original.invoke(retries, request, failure, count, context);
    }

    /** A server's error may come from a proxy that has passed the request on. */
    @Fault.SameAs("ServiceMends.repeatsUnanswered")
    @Mend("/org/apache/iceberg/rest/ExponentialHttpRequestRetryStrategy.retryRequest")
    public static boolean repeatsFailed(
            MethodHandle original, Object retries, HttpResponse answer, int count, HttpContext context)
            throws Throwable {
        boolean mayBeMade = answer.getCode() >= HttpStatus.SC_SERVER_ERROR
                && isChange(HttpCoreContext.cast(context).getRequest());
        return !mayBeMade && (boolean) original.invoke(retries, answer, count, context);
    }

    private static boolean isChange(HttpRequest request) {
        return request != null && !Method.isSafe(request.getMethod());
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
}

package dev.weft.sql.lake.iceberg;

import dev.weft.sql.spi.Mend;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.HttpStatus;
import org.apache.hc.core5.http.Method;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.http.protocol.HttpCoreContext;

/**
 * Iceberg repeats a drop whose answer from a REST service was lost. The second then finds nothing, so that a drop that was made is
 * called a failure, or it finds the next table of that name. The engine's agent finds this class by its name.
 */
public final class ServiceMends {
    private ServiceMends() {}

    @Mend("/org/apache/iceberg/rest/ExponentialHttpRequestRetryStrategy.retryRequest")
    public static boolean repeatsUnanswered(
            MethodHandle original, Object retries, HttpRequest request, IOException failure, int count, Object context)
            throws Throwable {
        return !isDrop(request) && (boolean) original.invoke(retries, request, failure, count, context);
    }

    /** A server's error may come from a proxy that has passed the request on. */
    @Mend("/org/apache/iceberg/rest/ExponentialHttpRequestRetryStrategy.retryRequest")
    public static boolean repeatsFailed(
            MethodHandle original, Object retries, HttpResponse answer, int count, HttpContext context)
            throws Throwable {
        boolean mayHaveDropped = answer.getCode() >= HttpStatus.SC_SERVER_ERROR
                && isDrop(HttpCoreContext.cast(context).getRequest());
        return !mayHaveDropped && (boolean) original.invoke(retries, answer, count, context);
    }

    private static boolean isDrop(HttpRequest request) {
        return request != null && Method.DELETE.isSame(request.getMethod());
    }
}

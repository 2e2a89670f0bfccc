package dev.weft.sql.lake.folder;

import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Counts the requests to write or delete on S3 or in Glue that were sent and may yet take effect. The client repeats a request that got no answer, and
 * tells its caller only how the last attempt went, while the first may still be on its way.
 */
public final class UnsettledWrites {
    private static final ScopedValue<UnsettledWrites> CURRENT = ScopedValue.newInstance();

    private final AtomicInteger count = new AtomicInteger();

    /** Does some work, and counts the requests that it makes on this thread. Whoever watches the caller counts them too. */
    public <T, X extends Throwable> T watch(ScopedValue.CallableOp<T, X> work) throws X {
        try {
            return ScopedValue.where(CURRENT, this).call(work);
        } finally {
            if (CURRENT.isBound()) {
                CURRENT.get().count.addAndGet(count.get());
            }
        }
    }

    public boolean any() {
        return count.get() > 0;
    }

    /** Sees every attempt of every request. The SDK finds this class by a resource. */
    public static final class Watcher implements ExecutionInterceptor {
        @Override
        public void beforeTransmission(Context.BeforeTransmission context, ExecutionAttributes attributes) {
            if (isWatched(context.httpRequest())) {
                CURRENT.get().count.incrementAndGet();
            }
        }

        @Override
        public void afterTransmission(Context.AfterTransmission context, ExecutionAttributes attributes) {
            if (isWatched(context.httpRequest()) && isFinal(context.httpResponse())) {
                CURRENT.get().count.decrementAndGet();
            }
        }

        private static boolean isWatched(SdkHttpRequest request) {
            return CURRENT.isBound() && request.method() != SdkHttpMethod.GET && request.method() != SdkHttpMethod.HEAD;
        }

        /** A server's error, a timeout or a 429 may come from a proxy that has passed the request on. Only the store's own plea to slow down is a refusal. */
        private static boolean isFinal(SdkHttpResponse answer) {
            return answer.statusCode() < HttpStatusCode.INTERNAL_SERVER_ERROR
                            && answer.statusCode() != HttpStatusCode.REQUEST_TIMEOUT
                            && answer.statusCode() != HttpStatusCode.THROTTLING
                    || answer.statusCode() == HttpStatusCode.SERVICE_UNAVAILABLE
                            && answer.firstMatchingHeader("x-amz-request-id").isPresent();
        }
    }
}

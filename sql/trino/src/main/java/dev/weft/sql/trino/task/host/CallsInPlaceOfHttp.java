package dev.weft.sql.trino.task.host;

import com.google.common.util.concurrent.AbstractFuture;
import io.airlift.http.client.HttpClient;
import io.airlift.http.client.Request;
import io.airlift.http.client.RequestStats;
import io.airlift.http.client.ResponseHandler;
import io.airlift.http.client.StreamingResponse;

/** Stands in for HTTP beneath a part of Trino that makes a few known requests, and never waits for one. */
public interface CallsInPlaceOfHttp extends HttpClient {
    /** Returns what the request's handler would have parsed. It runs on a virtual thread. */
    Object call(Request request);

    @Override
    @SuppressWarnings("unchecked")
    default <T, E extends Exception> HttpResponseFuture<T> executeAsync(
            Request request, ResponseHandler<T, E> handler) {
        Answer<T> answer = new Answer<>();
        Thread.startVirtualThread(() -> {
            try {
                answer.set((T) call(request));
            } catch (RuntimeException | Error e) {
                answer.setException(e);
            }
        });
        return answer;
    }

    @Override
    default <T, E extends Exception> T execute(Request request, ResponseHandler<T, E> handler) {
        throw new UnsupportedOperationException("Its callers never wait");
    }

    @Override
    default StreamingResponse executeStreaming(Request request) {
        throw new UnsupportedOperationException("Its callers never wait");
    }

    @Override
    default RequestStats getStats() {
        return new RequestStats();
    }

    @Override
    default boolean isClosed() {
        return false;
    }

    @Override
    default void close() {}

    final class Answer<T> extends AbstractFuture<T> implements HttpResponseFuture<T> {
        @Override
        protected boolean set(T value) {
            return super.set(value);
        }

        @Override
        protected boolean setException(Throwable failure) {
            return super.setException(failure);
        }

        @Override
        public String getState() {
            return isDone() ? "done" : "waiting";
        }
    }
}

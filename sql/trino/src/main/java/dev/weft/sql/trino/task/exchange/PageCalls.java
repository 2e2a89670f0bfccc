package dev.weft.sql.trino.task.exchange;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.util.concurrent.AbstractFuture;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.task.host.TaskHost;
import dev.weft.sql.trino.task.host.TaskHost.Cursor;
import dev.weft.sql.trino.task.host.TaskHost.Output;
import dev.weft.sql.trino.task.host.TaskHost.Progress;
import dev.weft.sql.trino.task.host.TaskHosts;
import io.airlift.http.client.HttpClient;
import io.airlift.http.client.HttpStatus;
import io.airlift.http.client.Request;
import io.airlift.http.client.RequestStats;
import io.airlift.http.client.ResponseHandler;
import io.airlift.http.client.StatusResponseHandler.StatusResponse;
import io.airlift.http.client.StreamingResponse;
import io.trino.execution.TaskId;
import io.trino.operator.HttpPageBufferClient.PagesResponse;
import java.util.List;

/**
 * Stands in for HTTP beneath Trino's exchanges, which keep their own flow control. They make only two requests: {@code GET
 * TASK/results/BUFFER/TOKEN} and {@code DELETE TASK/results/BUFFER}. Each gets what its handler would have parsed.
 */
record PageCalls(TaskHosts hosts, HeapGuard heap, ResultSlots.Claim claim, long bytesMax) implements HttpClient {
    @Override
    @SuppressWarnings("unchecked")
    public <T, E extends Exception> HttpResponseFuture<T> executeAsync(Request request, ResponseHandler<T, E> handler) {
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

    private Object call(Request request) {
        TaskHost host = hosts.at(Address.parse(request.getUri().getAuthority()));
        List<String> path =
                Splitter.on('/').omitEmptyStrings().splitToList(request.getUri().getPath());
        TaskId task = TaskId.valueOf(path.getFirst());
        int buffer = Integer.parseInt(path.get(2));
        if (request.getMethod().equals("DELETE")) {
            host.release(task, buffer);
            return new StatusResponse(HttpStatus.NO_CONTENT.code(), ImmutableListMultimap.of());
        }
        Output output =
                host.read(task, new Cursor(buffer, Long.parseLong(path.get(3)), bytesMax, claim.allowedBytes()));
        claim.received(output.bytes());
        if (output.progress().withheld()) {
            claim.awaitSlot();
        } else if (!output.pages().isEmpty()) {
            heap.check();
        }
        Progress progress = output.progress();
        return PagesResponse.createPagesResponse(
                String.valueOf(progress.instance()),
                progress.token(),
                progress.nextToken(),
                output.pages(),
                progress.complete(),
                progress.failed());
    }

    @Override
    public <T, E extends Exception> T execute(Request request, ResponseHandler<T, E> handler) {
        throw new UnsupportedOperationException("An exchange never waits");
    }

    @Override
    public StreamingResponse executeStreaming(Request request) {
        throw new UnsupportedOperationException("An exchange never waits");
    }

    @Override
    public RequestStats getStats() {
        return new RequestStats();
    }

    @Override
    public boolean isClosed() {
        return false;
    }

    @Override
    public void close() {}

    private static final class Answer<T> extends AbstractFuture<T> implements HttpResponseFuture<T> {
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

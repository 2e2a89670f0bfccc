package dev.weft.sql.trino.task.exchange;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableListMultimap;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.trino.heap.HeapGuard;
import dev.weft.sql.trino.task.host.CallsInPlaceOfHttp;
import dev.weft.sql.trino.task.host.TaskHost;
import dev.weft.sql.trino.task.host.TaskHost.Cursor;
import dev.weft.sql.trino.task.host.TaskHost.Output;
import dev.weft.sql.trino.task.host.TaskHost.Progress;
import dev.weft.sql.trino.task.host.TaskHosts;
import io.airlift.http.client.HttpStatus;
import io.airlift.http.client.Request;
import io.airlift.http.client.StatusResponseHandler.StatusResponse;
import io.trino.execution.TaskId;
import io.trino.operator.HttpPageBufferClient.PagesResponse;
import java.util.List;

/**
 * Stands in for HTTP beneath Trino's exchanges, which keep their own flow control. They make only two requests: {@code GET
 * TASK/results/BUFFER/TOKEN} and {@code DELETE TASK/results/BUFFER}.
 */
record PageCalls(TaskHosts hosts, HeapGuard heap, ResultSlots.Claim claim, long bytesMax)
        implements CallsInPlaceOfHttp {
    @Override
    public Object call(Request request) {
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
}

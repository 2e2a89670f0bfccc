package dev.weft.sql.trino.task.host;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.inject.Inject;
import com.google.inject.Singleton;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcMessage;
import dev.weft.sql.tables.catalog.WeftError;
import dev.weft.sql.trino.task.host.TaskHost.Cursor;
import dev.weft.sql.trino.task.host.TaskHost.Output;
import dev.weft.sql.trino.task.host.TaskHost.Progress;
import dev.weft.sql.trino.task.host.TaskHost.Seen;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.operator.PageTooLargeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The calls about tasks. Trino's own records travel beside ours, in its JSON. */
@Singleton
final class TaskCalls {
    static final Endpoint<Update, Void> UPDATE = new Endpoint<>("task.update", Update.class, Void.class);
    static final Endpoint<Watch, Void> WATCH = new Endpoint<>("task.watch", Watch.class, Void.class);
    static final Endpoint<String, Void> END = new Endpoint<>("task.end", String.class, Void.class);
    static final Endpoint<Read, Pages> READ = new Endpoint<>("task.read", Read.class, Pages.class);
    static final Endpoint<Release, Void> RELEASE = new Endpoint<>("task.release", Release.class, Void.class);
    static final Endpoint<Void, Boot> PING = new Endpoint<>("task.ping", Void.class, Boot.class);

    private final JsonMapper json;
    private final PlanningThreads heavy;

    /** One run of a node's process. */
    record Boot(Address address, String id) {
        static Boot of(ClusterNode node) {
            return new Boot(node.self().address(), node.bootId());
        }
    }

    record Update(String task, Boot gateway, int patience) {}

    record Watch(String task, Seen seen) {}

    record Read(String task, Cursor cursor) {}

    record Release(String task, int buffer) {}

    /**
     * Describes pages whose bytes travel beside it.
     *
     * @param checksum covers those bytes, since TCP's own checksum is too weak
     */
    record Pages(Progress progress, List<Integer> lengths, long checksum) {}

    @Inject
    TaskCalls(JsonMapper json, PlanningThreads heavy) {
        this.json = json;
        this.heavy = heavy;
    }

    ByteBuffer encode(Object value) {
        return heavy.get(() -> {
            try {
                return ByteBuffer.wrap(json.writeValueAsBytes(value));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    <T> T decode(ByteBuffer bytes, Class<T> type) {
        return heavy.get(() -> {
            try {
                return json.readValue(bytes.array(), bytes.arrayOffset() + bytes.position(), bytes.remaining(), type);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    static RpcMessage<Pages> pack(Output output) {
        long bytes = output.pages().stream().mapToLong(Slice::length).sum();
        if (bytes > RpcMessage.DATA_BYTES_MAX) {
            throw new PageTooLargeException();
        }
        ByteBuffer data = ByteBuffer.allocate((int) bytes);
        output.pages().forEach(page -> data.put(page.toByteBuffer()));
        List<Integer> lengths = output.pages().stream().map(Slice::length).toList();
        return new RpcMessage<>(new Pages(output.progress(), lengths, checksum(data.flip())), data);
    }

    /**
     * Checks and unpacks pages. Each gets an array of its own, because a reader counts, and frees, its memory page by
     * page.
     */
    static Output unpack(RpcMessage<Pages> message) {
        if (checksum(message.data()) != message.value().checksum()) {
            throw WeftError.NODE_FAILED.because(
                    "Rows were damaged on their way between two nodes; the statement can be retried", null);
        }
        List<Slice> pages = new ArrayList<>();
        for (int length : message.value().lengths()) {
            byte[] page = new byte[length];
            message.data().get(page);
            pages.add(Slices.wrappedBuffer(page));
        }
        return new Output(message.value().progress(), pages);
    }

    private static long checksum(ByteBuffer bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes.slice());
        return checksum.getValue();
    }
}

package dev.weft.sql.trino.task.host;

import com.google.common.collect.ImmutableListMultimap;
import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Peer;
import dev.weft.cluster.rpc.Rpc;
import dev.weft.cluster.rpc.RpcMessage;
import io.airlift.http.client.FullJsonResponseHandler.JsonResponse;
import io.airlift.http.client.HttpStatus;
import io.airlift.http.client.Request;
import io.airlift.json.JsonCodec;
import io.trino.memory.LocalMemoryManager;
import io.trino.memory.MemoryInfo;
import java.nio.ByteBuffer;
import java.time.Duration;

/** How a gateway asks a node what its queries hold. Trino would use HTTP, with a token that a node with a far-off clock refuses. */
public final class MemoryCalls implements CallsInPlaceOfHttp {
    private static final Endpoint<Void, Void> MEMORY = new Endpoint<>("task.memory", Void.class, Void.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private final Rpc rpc;
    private final LocalMemoryManager memory;
    private final JsonCodec<MemoryInfo> codec;

    @Inject
    MemoryCalls(ClusterNode node, LocalMemoryManager memory, JsonCodec<MemoryInfo> codec) {
        this.rpc = node.rpc();
        this.memory = memory;
        this.codec = codec;
    }

    void serve() {
        rpc.handleWithBytes(MEMORY, _ -> new RpcMessage<>(null, ByteBuffer.wrap(codec.toJsonBytes(memory.getInfo()))));
    }

    @Override
    public Object call(Request request) {
        Peer node = Peer.at(Address.parse(request.getUri().getAuthority()));
        ByteBuffer answer =
                rpc.exchange(node, MEMORY, RpcMessage.of(null), TIMEOUT).data();
        byte[] json = new byte[answer.remaining()];
        answer.get(json);
        return new JsonResponse<>(HttpStatus.OK.code(), ImmutableListMultimap.of(), codec, json);
    }
}

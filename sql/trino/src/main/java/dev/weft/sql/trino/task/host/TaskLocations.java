package dev.weft.sql.trino.task.host;

import com.google.inject.Inject;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Address;
import dev.weft.sql.trino.nodes.LiveNodes;
import io.airlift.http.server.HttpServerInfo;
import io.trino.execution.TaskId;
import io.trino.node.InternalNode;
import io.trino.server.InternalCommunicationConfig;
import io.trino.server.remotetask.HttpLocationFactory;
import java.net.URI;

/** Trino tells one task of another by a URI. Ours name the member's address, which is all that its reader needs. */
public final class TaskLocations extends HttpLocationFactory {
    private final Address self;

    @Inject
    TaskLocations(ClusterNode node, InternalNode current, HttpServerInfo server, InternalCommunicationConfig config) {
        super(current, server, config);
        this.self = node.self().address();
    }

    public static URI of(Address host, TaskId task) {
        return URI.create("http://" + host + "/" + task);
    }

    @Override
    public URI createLocalTaskLocation(TaskId task) {
        return of(self, task);
    }

    @Override
    public URI createMemoryInfoLocation(InternalNode node) {
        return URI.create("http://" + LiveNodes.addressIfOther(node).orElse(self));
    }
}

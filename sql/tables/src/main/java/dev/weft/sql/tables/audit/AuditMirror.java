package dev.weft.sql.tables.audit;

import com.google.common.collect.Iterables;
import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.RpcException;
import dev.weft.cluster.rpc.RpcMessage;
import io.airlift.log.Logger;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Copies whatever the other gateways have of the audit log and this one lacks. So the log outlives any gateway's disk,
 * and needs neither the catalog nor a majority, which may be missing just when it matters most.
 */
final class AuditMirror {
    private static final Logger LOG = Logger.get(AuditMirror.class);
    private static final Endpoint<Void, Listing> LIST = new Endpoint<>("audit.list", Void.class, Listing.class);
    private static final Endpoint<Piece, Void> READ = new Endpoint<>("audit.read", Piece.class, Void.class);
    private static final Endpoint<Member, Void> OFFER = new Endpoint<>("audit.offer", Member.class, Void.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration ROUND_MAX = Duration.ofSeconds(3);
    private static final int PIECE_BYTES = 1 << 20;

    record Listing(List<AuditFile> files) {}

    record Piece(String name, long position) {}

    private final ClusterNode cluster;
    private final AuditFolder folder;

    /** The drained gateways that have asked to be copied from since the last round. */
    private final Set<Member> offering = ConcurrentHashMap.newKeySet();

    AuditMirror(ClusterNode cluster, AuditFolder folder) {
        this.cluster = cluster;
        this.folder = folder;
        cluster.rpc().handle(LIST, _ -> new Listing(folder.list()));
        cluster.rpc().handle(OFFER, drained -> {
            offering.add(drained);
            return null;
        });
        cluster.rpc()
                .handleWithBytes(
                        READ,
                        request -> new RpcMessage<>(
                                null,
                                folder.read(
                                        request.value().name(), request.value().position(), PIECE_BYTES)));
    }

    /**
     * Copies from the other gateways for one round. A gateway that is far behind takes several, and gets the newest
     * files first.
     */
    synchronized void catchUp() {
        if (cluster.membership().isDrainedGateway()) {
            cluster.membership().members().stream().filter(Member::gateway).forEach(this::offerTo);
        }
        List<Member> drained = List.copyOf(offering);
        drained.forEach(offering::remove);
        for (Member other : Iterables.concat(cluster.membership().alive(), drained)) {
            if (other.gateway()
                    && !other.id().equals(cluster.self().id())
                    && cluster.diskTrouble().isEmpty()) {
                try {
                    copyFrom(other, Deadline.after(ROUND_MAX));
                } catch (RpcException | IOException e) {
                    LOG.debug("Cannot copy the audit log of %s: %s", other.address(), e.getMessage());
                }
            }
        }
        try {
            folder.removeOldest();
        } catch (IOException e) {
            LOG.warn("Cannot remove old files of the audit log: %s", e.getMessage());
        }
    }

    /** The members have forgotten a drained gateway, which may have events from before it learnt of that. */
    private void offerTo(Member gateway) {
        try {
            cluster.rpc().call(gateway, OFFER, cluster.self(), CALL_TIMEOUT);
        } catch (RpcException e) {
            LOG.debug("Cannot offer the audit log to %s: %s", gateway.address(), e.getMessage());
        }
    }

    private void copyFrom(Member other, Deadline deadline) throws IOException {
        // Fetch the other gateway's list before making ours. Its copies of our own files can then never look longer
        // than the originals.
        List<AuditFile> theirs =
                cluster.rpc().call(other, LIST, null, CALL_TIMEOUT).files();
        Map<String, AuditFile> best = new HashMap<>();
        folder.list().forEach(mine -> best.put(mine.name(), mine));
        theirs.forEach(file -> best.merge(file.name(), file, (mine, _) -> mine.bytes() < file.bytes() ? file : mine));
        for (AuditFile file : AuditFile.toKeep(best.values())) {
            for (long position = folder.sizeOf(file.name()); position < file.bytes() && !deadline.passed(); ) {
                ByteBuffer piece = cluster.rpc()
                        .exchange(other, READ, RpcMessage.of(new Piece(file.name(), position)), CALL_TIMEOUT)
                        .data();
                int length = piece.remaining();
                if (length == 0) {
                    break;
                }
                folder.append(file.name(), position, piece, file.writtenMillis());
                position += length;
            }
        }
    }
}

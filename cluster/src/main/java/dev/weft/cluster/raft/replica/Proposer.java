package dev.weft.cluster.raft.replica;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Throwables;
import com.google.common.cache.CacheBuilder;
import dev.weft.cluster.base.ClusterException;
import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Indivisible;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.CatalogRetries;
import dev.weft.cluster.catalog.TransactionOutcome;
import dev.weft.cluster.raft.folder.CatalogMachine;
import dev.weft.cluster.raft.folder.LogEntries;
import dev.weft.cluster.raft.log.Voters;
import dev.weft.cluster.rpc.Address;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.RaftServer;

/** What the leading {@link Replica} asks of Ratis: to order a transaction, to change the voters, and to hand over the lead. */
public final class Proposer {
    /** The leader has a change in its log, and is still waiting for disks. */
    public static final class StillWriting extends ClusterException {
        StillWriting() {
            super("The gateways' disks are slow");
        }
    }

    private final Replica replica;
    private final RaftServer server;
    private final ClientId clientId = ClientId.randomId();

    /** The recent submissions by their ids. A resend waits for the first, rather than join the queue for a slow disk. */
    private final ConcurrentMap<String, CompletableFuture<RaftClientReply>> submitted = CacheBuilder.newBuilder()
            .expireAfterAccess(CatalogRetries.PATIENCE)
            .maximumSize(10_000)
            .<String, CompletableFuture<RaftClientReply>>build()
            .asMap();

    Proposer(Replica replica, RaftServer server) {
        this.replica = replica;
        this.server = server;
    }

    /**
     * On the leader, orders and applies a transaction. The result is empty if the transaction is too old to judge.
     *
     * @throws StillWriting if that takes longer than the deadline, in which case a later call goes on waiting
     */
    public Optional<TransactionOutcome> submit(String id, byte[] transaction, DatedChanges dates, Deadline deadline)
            throws InterruptedException {
        RaftClientReply reply;
        try {
            reply = await(() -> submitOnce(id, transaction, dates), deadline);
        } catch (OutOfMemoryError e) {
            throw Indivisible.cutShortBy(e);
        } catch (ClusterException e) {
            if (Throwables.getRootCause(e) instanceof OutOfMemoryError error) {
                throw Indivisible.cutShortBy(error);
            }
            if (e.getCause() instanceof TimeoutException && replica.isLeader()) {
                throw replica.holdUp().failure().orElseGet(StillWriting::new);
            }
            submitted.remove(id);
            throw e;
        }
        submitted.remove(id);
        return Optional.ofNullable(Json.read(reply.getMessage().getContent().toByteArray(), TransactionOutcome.class));
    }

    /** Two callers may both get to send it, which is harmless, since the state machine decides a transaction only once. */
    private CompletableFuture<RaftClientReply> submitOnce(String id, byte[] transaction, DatedChanges dates)
            throws IOException {
        CompletableFuture<RaftClientReply> reply = submitted.get(id);
        if (reply == null) {
            var decided = new CompletableFuture<Boolean>();
            try {
                reply = server.submitClientRequestAsync(request(id, dates.date(id, transaction, decided)));
            } catch (IOException | RuntimeException e) {
                decided.complete(true);
                throw e;
            }
            var _ = reply.whenComplete((_, _) -> decided.complete(true));
            submitted.put(id, reply);
        }
        return reply;
    }

    private RaftClientRequest request(String id, byte[] transaction) {
        return RaftClientRequest.newBuilder()
                .setClientId(LogEntries.clientOf(id))
                .setCallId(LogEntries.newNonce())
                .setServerId(server.getId())
                .setGroupId(Replica.GROUP)
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(CatalogMachine.entry(transaction))
                .build();
    }

    /** On the leader, changes the voters by joint consensus. */
    public void setVoters(Collection<Address> expected, Collection<Address> voters, Deadline deadline)
            throws InterruptedException {
        SetConfigurationRequest.Arguments arguments = SetConfigurationRequest.Arguments.newBuilder()
                .setMode(SetConfigurationRequest.Mode.COMPARE_AND_SET)
                .setServersInCurrentConf(Voters.peers(expected))
                .setListenersInCurrentConf(List.of())
                .setServersInNewConf(Voters.peers(voters))
                .setListenersInNewConf(List.of())
                .build();
        SetConfigurationRequest request = new SetConfigurationRequest(
                clientId, server.getId(), Replica.GROUP, CallId.getAndIncrement(), arguments);
        await(() -> server.setConfigurationAsync(request), deadline);
    }

    /** On the leader, brings another voter up to date and has it call an election, which is held by the usual rules. */
    public void handLeadTo(Address successor, Deadline deadline) throws InterruptedException {
        TransferLeadershipRequest request = new TransferLeadershipRequest(
                clientId,
                server.getId(),
                Replica.GROUP,
                CallId.getAndIncrement(),
                Voters.id(successor),
                deadline.remaining().toMillis());
        await(() -> server.transferLeadershipAsync(request), deadline);
    }

    private interface Request {
        CompletableFuture<RaftClientReply> send() throws IOException;
    }

    private static RaftClientReply await(Request request, Deadline deadline) throws InterruptedException {
        try {
            RaftClientReply reply = request.send().get(deadline.remaining().toNanos(), NANOSECONDS);
            if (!reply.isSuccess()) {
                throw new ClusterException("This gateway does not lead", reply.getException());
            }
            return reply;
        } catch (IOException
                | ExecutionException
                | TimeoutException
                | RejectedExecutionException
                | IllegalStateException e) {
            throw new ClusterException("The gateways did not agree in time", e);
        }
    }
}

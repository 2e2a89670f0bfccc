package dev.weft.cluster.raft.replica;

import static com.google.common.base.Preconditions.checkState;
import static dev.weft.cluster.TestCluster.await;
import static dev.weft.cluster.raft.replica.MemoryGateways.THREADS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Deadline;
import dev.weft.cluster.base.Json;
import dev.weft.cluster.raft.call.Incarnations;
import dev.weft.cluster.raft.call.QuorumCaller;
import dev.weft.cluster.raft.call.Whereabouts;
import dev.weft.cluster.raft.folder.CatalogFolder;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.PanelCaller;
import dev.weft.cluster.raft.panel.WitnessSeat;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.rejoin.VoterGate;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Endpoint;
import dev.weft.cluster.rpc.Rpc;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One of five gateways restarts. Its leader is absent, and three gateways and the only witness give written answers. */
final class RejoinerTest {
    private static final List<Address> GATEWAYS = Stream.of("self", "leader", "c", "d", "e")
            .map(name -> new Address(name, 1))
            .toList();
    private static final Panel.Seat SEAT = new Panel.Seat("w", new Address("w", 1), 1);
    private static final LogPosition OLD = new LogPosition(1, 10);
    private static final LogPosition NEW = new LogPosition(1, 11);

    @TempDir
    Path root;

    /** The leader still counts our acknowledgement of the new entry, and has that of e. It confirms the entry once c has it too. */
    @Test
    void logsAreLeftOutOnlyByAnswersFromAfterThePromise() throws IOException {
        var folder = new CatalogFolder(root.resolve("self"));
        folder.mend(folder.survey(), 1);
        var incarnations = new Incarnations(root.resolve("lives"));
        var connected = new AtomicBoolean();
        var network = new MemoryCalls((_, _) -> checkState(connected.get()));
        answerAs(network, GATEWAYS.get(2), OLD, NEW);
        answerAs(network, GATEWAYS.get(3), OLD, OLD);
        answerAs(network, GATEWAYS.get(4), NEW, NEW);
        var witnessed = WitnessSeat.Answer.ofSeat(Witnessed.NOTHING, true);
        network.node(SEAT.address())
                .handle(
                        new Endpoint<>("witness.promise", Object.class, WitnessSeat.Reply.class),
                        _ -> new WitnessSeat.Reply("", witnessed, List.of()));
        Rpc rpc = network.node(GATEWAYS.getFirst());
        try (var supervisor = new ReplicaSupervisor(
                folder.root(),
                GATEWAYS.getFirst(),
                GATEWAYS,
                () -> "",
                Optional::empty,
                rpc,
                incarnations,
                new PanelCaller(rpc, () -> "", new Whereabouts(), incarnations, THREADS),
                _ -> {})) {
            Deadline leaderDue = Deadline.after(Rejoiner.LEADER_PATIENCE);
            await("a leader to be overdue", leaderDue::passed);
            connected.set(true);

            VoterGate gate = supervisor.replica().gate();
            await("a bound", () -> !gate.isShut());
            assertThat(gate.mayVote(3, NEW, LogPosition.NONE)).isTrue();
            assertThat(gate.mayVote(3, OLD, LogPosition.NONE))
                    .as("a vote for a log without the confirmed entry")
                    .isFalse();
        }
    }

    /** The gateway falls silent once it has promised, so that the first bound stays. */
    private void answerAs(MemoryCalls network, Address address, LogPosition before, LogPosition after) {
        Rpc rpc = network.node(address);
        var caller = new QuorumCaller(address, () -> "", rpc, new Incarnations(root.resolve(address.host())));
        var promised = new AtomicBoolean();
        rpc.handleWithBytes(
                ReplicaStatus.ASK,
                request -> caller.answer(request, _ -> {
                    checkState(!promised.get());
                    return status(address, 1, before);
                }));
        rpc.handleWithBytes(
                Voter.PROMISE,
                request -> caller.answer(request, _ -> {
                    promised.set(true);
                    return status(address, 2, after);
                }));
    }

    private static byte[] status(Address address, long term, LogPosition last) {
        List<Panel> panels = List.of(new Panel(1, Set.of(SEAT), Set.of()));
        LogPosition none = LogPosition.NONE;
        return Json.toBytes(new ReplicaStatus(
                address,
                "",
                Set.copyOf(GATEWAYS),
                term,
                last,
                OLD,
                none,
                last,
                false,
                false,
                false,
                true,
                false,
                false,
                panels));
    }
}

package dev.weft.cluster.raft;

import com.google.common.collect.Maps;
import dev.weft.cluster.raft.ModelMemory.Purpose;
import dev.weft.cluster.raft.ModelMemory.Round;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.raft.rejoin.RejoinRule;
import dev.weft.cluster.raft.rejoin.RejoinRule.Bound;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The questions of a {@link ModelGateway} that has restarted, as in {@code Rejoiner}. */
final class ModelRejoiner {
    private static final int EARLIER_ELECTIONS_OVER = ModelGateway.WINDOW + 10;

    private final ModelGateway self;

    ModelRejoiner(ModelGateway self) {
        this.self = self;
    }

    void tick() {
        ModelMemory memory = self.memory;
        if (memory.round.isEmpty()) {
            Round started = self.begin(Purpose.ASK_GATEWAYS);
            started.statuses.add(self.status());
            for (ModelGateway other : self.others()) {
                self.ask(
                        started,
                        other,
                        () -> Optional.of(other.status()),
                        (round, status) -> round.statuses.add(status));
            }
            return;
        }
        Round round = memory.round.get();
        if (memory.clock - round.startedAt < ModelGateway.PATIENCE / 2) {
            return;
        }
        memory.round = Optional.empty();
        ReplicaStatus own = round.statuses.getFirst();
        List<ReplicaStatus> answers = round.statuses.subList(1, round.statuses.size());
        if (round.purpose == Purpose.ASK_WITNESSES) {
            heardWitnesses(round, own, answers);
            return;
        }
        boolean everyoneAnswered = answers.size() == self.others().size();
        if (round.startedAt < EARLIER_ELECTIONS_OVER && !everyoneAnswered) {
            return;
        }
        if (RejoinRule.decide(own, answers, false) instanceof Bound bound) {
            learn(bound, "rejoined");
        } else if (memory.mayBeForced) {
            if (answers.size() == self.others().stream().filter(ModelNode::runs).count()
                    && RejoinRule.decide(own, answers, true) instanceof Bound bound) {
                memory.changeGate(gate -> gate.learnByForce(bound, Instant.EPOCH));
            }
        } else if (!everyoneAnswered && !RejoinRule.panelsToHear(own, answers).isEmpty()) {
            askWitnesses(round.statuses, 0);
        }
    }

    private void askWitnesses(List<ReplicaStatus> statuses, long term) {
        Round started = self.begin(Purpose.ASK_WITNESSES);
        started.statuses.addAll(statuses);
        started.promisedTerm = term;
        List<Panel> panels = RejoinRule.panelsToHear(statuses.getFirst(), statuses.subList(1, statuses.size()));
        for (Seat seat : ModelGateway.inOrder(new Quorum(self.world.voters, panels).seats())) {
            ModelWorker worker = self.world.worker(seat);
            if (self.plants(Plant.REJOINS_WITHOUT_HEARING_WITNESSES)) {
                started.witnessed.put(seat, Witnessed.NOTHING);
                started.current.add(seat);
            } else {
                self.ask(
                        started,
                        worker,
                        () -> worker.promise(seat, term).map(said -> new Answer(said, worker.current)),
                        (round, said) -> {
                            round.witnessed.put(seat, said.witnessed());
                            if (said.current()) {
                                round.current.add(seat);
                            }
                        });
            }
        }
    }

    private void heardWitnesses(Round round, ReplicaStatus own, List<ReplicaStatus> answers) {
        Map<Seat, Answer> heard =
                Maps.transformEntries(round.witnessed, (seat, said) -> new Answer(said, round.current.contains(seat)));
        if (RejoinRule.decideByWitnesses(own, answers, heard) instanceof Bound bound) {
            if (round.promisedTerm > 0) {
                self.memory.witnessesHavePromised = true;
                learn(new Bound(round.promisedTerm, bound.last(), true), "rejoined by witnesses");
            } else if (self.memory.witnessesHavePromised || self.plants(Plant.REJOINS_WITHOUT_THEIR_PROMISE)) {
                learn(bound, "rejoined by witnesses");
            } else {
                askWitnesses(round.statuses, bound.term());
            }
        }
    }

    private void learn(Bound bound, String how) {
        if (self.memory.gate.isShut()) {
            self.world.note(self, how);
            self.putOffElection();
        }
        self.memory.changeGate(gate -> gate.learn(bound));
    }
}

package dev.weft.cluster.raft;

import dev.weft.cluster.raft.ModelMemory.Purpose;
import dev.weft.cluster.raft.ModelMemory.Round;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.raft.rejoin.Farewell;
import dev.weft.cluster.raft.rejoin.RejoinRule;
import dev.weft.cluster.raft.rejoin.RejoinRule.Bound;
import dev.weft.cluster.raft.rejoin.RejoinRule.Provisional;
import dev.weft.cluster.raft.rejoin.RejoinRule.Verdict;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The questions of a {@link ModelGateway} that has restarted, as in {@code Rejoiner}. */
final class ModelRejoiner {
    private static final int EARLIER_ELECTIONS_OVER = ModelGateway.WINDOW + 10;

    private static final int LEADER_DUE = 160;

    private final ModelGateway self;

    private record Said(ReplicaStatus status, Optional<Farewell> farewell) {}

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
                        () -> Optional.of(new Said(other.status(), other.farewellFor(self.address, memory.life))),
                        (round, said) -> {
                            round.statuses.add(said.status);
                            said.farewell.ifPresent(word -> round.farewells.put(other.address, word));
                        });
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
        if (round.promisedTerm > 0) {
            heardPromises(round, own, answers);
            return;
        }
        Verdict verdict = RejoinRule.decide(own, answers, false);
        if (round.purpose == Purpose.ASK_WITNESSES) {
            if (!(verdict instanceof Provisional provisional)) {
                heardWitnesses(round, own, answers);
            } else if (provisional.after(round.answers) instanceof Bound bound) {
                learn(bound, "rejoined after hearing a pair");
            }
            return;
        }
        boolean everyoneAnswered = answers.size() == self.others().size();
        if (round.startedAt < EARLIER_ELECTIONS_OVER && !everyoneAnswered) {
            return;
        }
        List<List<ReplicaStatus>> parts = RejoinRule.withoutTheLongest(own, answers);
        // The product tries the parts in turn, and keeps the bound that it had if none serves.
        if (!parts.isEmpty() && isOverdue()) {
            List<ReplicaStatus> part = parts.get((int) (round.number % parts.size()));
            ask(
                    seatsToHear(own, part),
                    Stream.concat(Stream.of(own), part.stream()).toList(),
                    0);
        } else if (verdict instanceof Bound bound) {
            learn(bound, "rejoined");
        } else if (verdict instanceof Provisional provisional && self.plants(Plant.COLD_START_HEARS_NO_PAIR)) {
            learn(provisional.bound(), "rejoined");
        } else if (verdict instanceof Provisional provisional && !memory.mayBeForced) {
            ask(provisional.seats(), round.statuses, 0);
        } else if (memory.mayBeForced) {
            if (answers.size() == self.others().stream().filter(ModelNode::runs).count()
                    && RejoinRule.decide(own, answers, true) instanceof Bound bound) {
                memory.changeGate(gate -> gate.learnByForce(bound, Instant.EPOCH));
            }
        } else if (!everyoneAnswered && !seatsToHear(own, answers).isEmpty()) {
            ask(seatsToHear(own, answers), round.statuses, 0);
        } else if (!everyoneAnswered) {
            for (ReplicaStatus keeper : answers) {
                Optional.ofNullable(round.farewells.get(keeper.address()))
                        .flatMap(farewell -> farewell.boundFor(own, keeper))
                        .ifPresent(bound -> learn(bound, "rejoined by its farewell"));
            }
        }
    }

    /** Now and then it takes the higher bound again, which safety must allow. */
    private boolean isOverdue() {
        ModelMemory memory = self.memory;
        return memory.clock > LEADER_DUE
                && memory.clock / LEADER_DUE % 4 > 0
                && !memory.gate.isShut()
                && !memory.mayBeForced
                && !self.plants(Plant.RESTART_WAITS_FOR_THE_LONGEST_LOG);
    }

    private Set<Seat> seatsToHear(ReplicaStatus own, List<ReplicaStatus> answers) {
        List<Panel> panels = RejoinRule.panelsToHear(own, answers);
        boolean coreIsAbsent = self.plants(Plant.REJOINS_ONLY_IF_ALL_OF_THE_CORE_ANSWER)
                && self.others().stream()
                        .filter(other ->
                                answers.stream().noneMatch(one -> one.address().equals(other.address)))
                        .anyMatch(absent ->
                                panels.stream().anyMatch(panel -> panel.core().contains(absent.address)));
        return coreIsAbsent ? Set.of() : new Quorum(self.world.voters, panels).seats();
    }

    private Round ask(Set<Seat> seats, List<ReplicaStatus> statuses, long term) {
        Round started = self.begin(Purpose.ASK_WITNESSES);
        started.statuses.addAll(statuses);
        started.promisedTerm = term;
        for (Seat seat : ModelGateway.inOrder(seats)) {
            ModelWorker worker = self.world.worker(seat);
            if (self.plants(Plant.REJOINS_WITHOUT_HEARING_WITNESSES)) {
                started.answers.put(seat, Answer.ofSeat(Witnessed.NOTHING, true));
            } else {
                self.ask(
                        started,
                        worker,
                        () -> worker.promise(seat, term, 0),
                        (round, said) -> round.answers.put(seat, said));
            }
        }
        return started;
    }

    private void heardWitnesses(Round round, ReplicaStatus own, List<ReplicaStatus> answers) {
        ModelMemory memory = self.memory;
        if (self.plants(Plant.RUNNING_MAJORITY_VOUCHES_FOR_NOBODY)
                && RejoinRule.panelsToHear(own, answers).stream()
                        .anyMatch(panel -> panel.core().isEmpty() && !panel.hasMajority(round.answers::containsKey))) {
            return;
        }
        if (RejoinRule.decideByWitnesses(own, answers, round.answers, 0) instanceof Bound bound) {
            if (memory.othersHavePromised || self.plants(Plant.REJOINS_WITHOUT_THEIR_PROMISE)) {
                learn(bound, "rejoined by witnesses");
            } else {
                memory.termToPromise = memory.termToPromise == 0 ? bound.term() : memory.termToPromise;
                askForPromises(own, answers, memory.termToPromise);
            }
        }
    }

    private void askForPromises(ReplicaStatus own, List<ReplicaStatus> answers, long term) {
        Round started = ask(seatsToHear(own, answers), List.of(own), term);
        if (!RejoinRule.gatewaysMustPromise(own, answers)) {
            started.statuses.addAll(answers);
            return;
        }
        for (ModelGateway other : self.others()) {
            if (answers.stream().anyMatch(one -> one.address().equals(other.address))) {
                self.ask(
                        started,
                        other,
                        () -> {
                            if (!self.plants(Plant.VOUCHERS_PROMISE_NOTHING)) {
                                other.vote(self.address, term, LogPosition.NONE, true);
                            }
                            return Optional.of(other.status());
                        },
                        (round, status) -> round.statuses.add(status));
            }
        }
    }

    private void heardPromises(Round round, ReplicaStatus own, List<ReplicaStatus> answers) {
        long promised = self.plants(Plant.VOUCHERS_PROMISE_NOTHING) ? 0 : round.promisedTerm;
        if (RejoinRule.decideByWitnesses(own, answers, round.answers, promised) instanceof Bound bound) {
            self.memory.othersHavePromised = true;
            learn(bound, "rejoined by witnesses");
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

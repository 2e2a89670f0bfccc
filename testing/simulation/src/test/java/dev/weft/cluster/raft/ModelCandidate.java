package dev.weft.cluster.raft;

import com.google.common.collect.Maps;
import dev.weft.cluster.raft.ModelMemory.Purpose;
import dev.weft.cluster.raft.ModelMemory.Round;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;
import java.util.Set;

/** The elections of a {@link ModelGateway}, as in {@code Ballot}. */
final class ModelCandidate {
    private final ModelGateway self;

    ModelCandidate(ModelGateway self) {
        this.self = self;
    }

    void tick() {
        ModelMemory memory = self.memory;
        Optional<Round> current =
                memory.round.filter(round -> round.purpose == Purpose.PRE_VOTE || round.purpose == Purpose.ELECTION);
        if (current.isEmpty()) {
            if (memory.clock >= memory.electionDue) {
                canvass(Purpose.PRE_VOTE);
            }
            return;
        }
        Round round = current.get();
        Quorum quorum = self.quorum(Plant.MAJORITY_ELECTS);
        round.votes.forEach((voter, last) -> {
            if (quorum.counts(memory.log, memory.commit, last, round.witnessed)
                    || self.plants(Plant.VOTES_OF_FORKED_LOGS_COUNT)) {
                round.counted.add(voter);
            }
        });
        if (memory.clock - round.startedAt > ModelGateway.WINDOW) {
            self.stepDown();
            Set<Address> forked = round.purpose == Purpose.ELECTION
                    ? Maps.filterValues(round.votes, memory.log::forksFrom).keySet()
                    : Set.of();
            if (!self.plants(Plant.FORKED_CANDIDATE_KEEPS_ITS_LOG)) {
                quorum.disownedAfter(memory.log, memory.commit, forked, round.witnessed)
                        .ifPresent(self::stopAsForgetful);
            }
            round.answers
                    .values()
                    .forEach(said -> self.heardOfTerm(said.witnessed().termAfter(memory.term)));
        } else if (round.purpose == Purpose.PRE_VOTE) {
            if (self.world.voters.isMajority(round.supporting)) {
                stand();
            }
        } else if (self.poll(round, quorum, memory.term, this::heard)) {
            self.world.note(
                    self,
                    round.counted.size() < self.world.gateways.size() && !round.words.isEmpty()
                            ? "elected with witnesses"
                            : "elected");
            self.leader.begin();
        }
    }

    void stand() {
        self.memory.term = self.memory.knownTerm() + 1;
        self.memory.votedFor = Optional.of(self.address);
        canvass(Purpose.ELECTION);
    }

    private void canvass(Purpose purpose) {
        Round started = self.begin(purpose);
        long term = self.memory.term;
        LogPosition last = self.memory.log.last();
        for (ModelGateway other : self.others()) {
            self.ask(
                    started,
                    other,
                    () -> Optional.of(other.vote(self.address, term, last, purpose == Purpose.ELECTION)),
                    (round, vote) -> {
                        self.heardOfTerm(vote.term());
                        if (vote.granted()) {
                            round.supporting.add(other.address);
                            round.votes.put(other.address, vote.last());
                        }
                    });
        }
    }

    private void heard(Round round, ModelGateway.Said said) {
        ModelLog log = self.memory.log;
        Answer answer = said.answer();
        round.answers.put(said.seat(), answer);
        if (!answer.vacant()) {
            round.witnessed.put(said.seat(), answer.witnessed());
        }
        if (answer.knowsMore(log::covers)) {
            self.world.note(self, answer.vacant() ? "stopped by a newcomer" : "stopped by a witness");
        }
        round.words.put(said.seat(), answer.wordOn(log, witnessed -> witnessed.elects(self.memory.term, log)));
    }
}

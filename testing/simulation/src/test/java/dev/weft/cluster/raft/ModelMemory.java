package dev.weft.cluster.raft;

import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.raft.rejoin.Farewell;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.rejoin.VoterGate;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** All that a snapshot of a gateway's machine holds: its disk, its process and its clock. */
final class ModelMemory {
    // The disk.
    long term;
    Optional<Address> votedFor = Optional.empty();
    ModelLog log = new ModelLog(new ArrayList<>());
    long commit = -1;

    // The process.
    long clock;
    long electionDue;
    long leaderHeardAt = Integer.MIN_VALUE;
    boolean leads;
    long ledTerm;
    boolean mayBeForced;
    long termToPromise;
    boolean othersHavePromised;
    Object life = new Object();

    /** The farewells that this gateway keeps, and the one later life of each sayer that it has heard of. */
    final Map<Address, Farewell> farewells = new HashMap<>();

    final Map<Address, Object> nextLives = new HashMap<>();
    final VoterGate gate = new VoterGate();
    private final List<Consumer<VoterGate>> gateChanges = new ArrayList<>();

    /** The election, read or questioning that is under way. */
    Optional<Round> round = Optional.empty();

    // A leader's knowledge of the others, and the calls to them that are under way.
    final Map<Address, Long> next = new HashMap<>();
    final Map<Address, Long> synced = new HashMap<>();
    final Map<Address, Long> answeredAt = new HashMap<>();
    final Map<Seat, Answer> heard = new HashMap<>();
    final Set<Seat> silent = new HashSet<>();
    final Map<Peer, Call> calls = new HashMap<>();

    record Call(long number, long sentAt) {}

    enum Purpose {
        PRE_VOTE,
        ELECTION,
        READ,
        ASK_GATEWAYS,
        ASK_WITNESSES
    }

    static final class Round {
        final long number;
        final Purpose purpose;
        final long startedAt;
        final Set<Address> supporting = new HashSet<>();
        final Set<Address> counted = new HashSet<>();
        final Map<Address, EntryId> votes = new HashMap<>();
        final Map<Seat, Word> words = new HashMap<>();
        final Map<Seat, Witnessed> witnessed = new HashMap<>();
        final Map<Seat, Answer> answers = new HashMap<>();
        final List<ReplicaStatus> statuses = new ArrayList<>();
        final Map<Address, Farewell> farewells = new HashMap<>();
        long witnessesAskedAt = -1;
        long promisedTerm;
        long readIndex;
        long confirmedAtStart;
        long lastAtStart;
        long worldTime;

        Round(long number, Purpose purpose, long startedAt) {
            this.number = number;
            this.purpose = purpose;
            this.startedAt = startedAt;
        }

        Round copy() {
            Round copy = new Round(number, purpose, startedAt);
            copy.supporting.addAll(supporting);
            copy.counted.addAll(counted);
            copy.votes.putAll(votes);
            copy.words.putAll(words);
            copy.witnessed.putAll(witnessed);
            copy.statuses.addAll(statuses);
            copy.farewells.putAll(farewells);
            copy.witnessesAskedAt = witnessesAskedAt;
            copy.promisedTerm = promisedTerm;
            copy.readIndex = readIndex;
            copy.confirmedAtStart = confirmedAtStart;
            copy.lastAtStart = lastAtStart;
            copy.worldTime = worldTime;
            copy.answers.putAll(answers);
            return copy;
        }
    }

    /** The gate is the product's, and is copied by making its changes again. */
    void changeGate(Consumer<VoterGate> change) {
        change.accept(gate);
        gateChanges.add(change);
    }

    boolean caughtUp() {
        LogPosition last = log.last();
        if (gate.reached().isEmpty() && gate.caughtUp(last)) {
            gateChanges.add(other -> other.caughtUp(last));
        }
        return gate.reached().isPresent();
    }

    long knownTerm() {
        return Math.max(term, gate.termFloor());
    }

    /** A new process on this disk. */
    ModelMemory boot() {
        ModelMemory booted = new ModelMemory();
        booted.term = term;
        booted.log = log.copy();
        booted.commit = commit;
        return booted;
    }

    ModelMemory copy() {
        caughtUp();
        ModelMemory copy = boot();
        copy.votedFor = votedFor;
        copy.clock = clock;
        copy.electionDue = electionDue;
        copy.leaderHeardAt = leaderHeardAt;
        copy.leads = leads;
        copy.ledTerm = ledTerm;
        copy.life = life;
        copy.farewells.putAll(farewells);
        copy.nextLives.putAll(nextLives);
        copy.termToPromise = termToPromise;
        copy.othersHavePromised = othersHavePromised;
        gateChanges.forEach(copy::changeGate);
        copy.round = round.map(Round::copy);
        copy.next.putAll(next);
        copy.synced.putAll(synced);
        copy.answeredAt.putAll(answeredAt);
        copy.heard.putAll(heard);
        copy.silent.addAll(silent);
        copy.calls.putAll(calls);
        return copy;
    }
}

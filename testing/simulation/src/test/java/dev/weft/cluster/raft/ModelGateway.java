package dev.weft.cluster.raft;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.ModelLog.Entry;
import dev.weft.cluster.raft.ModelMemory.Purpose;
import dev.weft.cluster.raft.ModelMemory.Round;
import dev.weft.cluster.raft.jury.Hearing;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.rejoin.Farewell;
import dev.weft.cluster.raft.rejoin.RejoinRule;
import dev.weft.cluster.raft.rejoin.ReplicaStatus;
import dev.weft.cluster.raft.rejoin.VoterGate;
import dev.weft.cluster.raft.replica.Loyalty;
import dev.weft.cluster.rpc.Address;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A gateway in the model: plain Raft in the place of Ratis, under the product's own rules. This class follows and votes, and
 * has what {@link ModelCandidate}, {@link ModelLeader} and {@link ModelRejoiner} share.
 */
final class ModelGateway extends ModelNode {
    static final int ELECTION_TIMEOUT = 20;
    static final int WINDOW = 30;
    static final int PATIENCE = 10;

    final ModelWorld world;
    ModelMemory memory = new ModelMemory();

    final ModelCandidate candidate = new ModelCandidate(this);
    final ModelLeader leader = new ModelLeader(this);
    private final ModelRejoiner rejoiner = new ModelRejoiner(this);

    record Vote(boolean granted, long term, EntryId last) {}

    /** @param next the index after the entries, if they were written, and otherwise where to go on */
    record Receipt(boolean written, long term, long next, EntryId last) {}

    ModelGateway(ModelWorld world, Address address) {
        super(address);
        this.world = world;
    }

    void tick() {
        if (up) {
            memory.clock++;
        }
        if (!runs()) {
            return;
        }
        if (memory.leads) {
            leader.tick();
        } else if (!memory.caughtUp()) {
            rejoiner.tick();
        } else {
            candidate.tick();
        }
    }

    boolean plants(Plant plant) {
        return world.plant == plant;
    }

    List<ModelGateway> others() {
        return world.gateways.stream().filter(other -> !other.equals(this)).toList();
    }

    Member member() {
        return new Member(address.host(), address, address.host(), rack, true, true, 1, 1, Member.State.ACTIVE);
    }

    List<Panel> panelsInLog() {
        return Lists.transform(memory.log.panels(memory.commit), panel -> panel.in(memory.knownTerm()));
    }

    List<Panel> panels() {
        List<Panel> panels = List.copyOf(panelsInLog());
        if (plants(Plant.NEW_PANEL_COUNTS_ALONE)) {
            return List.of(panels.getLast());
        }
        return plants(Plant.NEW_PANEL_COUNTS_ONCE_COMMITTED) ? List.of(panels.getFirst()) : panels;
    }

    /** @param byMajority the plant under which a majority of the gateways is enough for this purpose */
    Quorum quorum(Plant byMajority) {
        if (plants(Plant.ANY_MAJORITY_GOES_ON_WITHOUT_A_SINGLE_WITNESS)) {
            return new Quorum(
                    world.voters,
                    panels().stream()
                            .map(panel -> new Panel(panel.term(), panel.seats(), Set.of()))
                            .toList());
        }
        return new Quorum(world.voters, plants(byMajority) ? List.of(Panel.NONE) : panels());
    }

    boolean reaches(ModelNode other) {
        return other.runs() && world.links(this, other);
    }

    /** As {@code Reach}, but it takes no time. */
    boolean reachesAQuorumOf(List<Panel> panels) {
        Quorum quorum = new Quorum(world.voters, panels);
        return quorum.isMet(
                world.gateways.stream()
                        .filter(one -> reaches(one) && one.memory.caughtUp())
                        .map(one -> one.address)
                        .collect(toSet()),
                Maps.asMap(quorum.seats(), seat -> {
                    ModelWorker worker = world.worker(seat);
                    if (!reaches(worker) || worker.diskFails) {
                        return Word.SILENT;
                    }
                    return worker.seat().equals(seat) ? Word.AGREES : Word.VACANT;
                }));
    }

    static List<Seat> inOrder(Collection<Seat> seats) {
        return seats.stream()
                .sorted(comparing(Seat::id).thenComparingLong(Seat::token))
                .toList();
    }

    Round begin(Purpose purpose) {
        Round round = new Round(world.nextNumber(), purpose, memory.clock);
        round.supporting.add(address);
        round.counted.add(address);
        memory.round = Optional.of(round);
        return round;
    }

    /** Makes a call whose answer counts only while the round is under way, which it is again after a snapshot is resumed. */
    <A> void ask(Round round, ModelNode other, Supplier<Optional<A>> handler, BiConsumer<Round, A> onAnswer) {
        world.call(
                this,
                other,
                handler,
                answer -> memory.round
                        .filter(current -> current.number == round.number && memory.clock - current.startedAt <= WINDOW)
                        .ifPresent(current -> onAnswer.accept(current, answer)));
    }

    /** As {@code Poll}: asks the witnesses for a read at once, and otherwise once there is a majority, and tells whether the quorum is met. */
    boolean poll(Round round, Quorum quorum, long promise, BiConsumer<Round, Said> onAnswer) {
        if (quorum.isMet(round.counted, round.words)) {
            return true;
        }
        if (round.witnessesAskedAt < 0
                && (round.purpose == Purpose.READ || world.voters.isMajority(round.supporting))) {
            round.witnessesAskedAt = memory.clock;
            for (Seat seat : inOrder(quorum.seats())) {
                ModelWorker worker = world.worker(seat);
                ask(
                        round,
                        worker,
                        () -> worker.promise(seat, promise, round.number),
                        (current, answer) -> onAnswer.accept(current, new Said(seat, answer)));
            }
        } else if (round.witnessesAskedAt >= 0 && memory.clock - round.witnessesAskedAt > PATIENCE) {
            quorum.seats().forEach(seat -> round.words.putIfAbsent(seat, Word.SILENT));
        }
        return false;
    }

    record Said(Seat seat, Answer answer) {}

    void heardOfTerm(long term) {
        if (term > memory.term) {
            memory.term = term;
            memory.votedFor = Optional.empty();
            stepDown();
        }
    }

    void stepDown() {
        memory.leads = false;
        if (memory.caughtUp()) {
            memory.round = Optional.empty();
        }
        putOffElection();
    }

    void putOffElection() {
        memory.electionDue = memory.clock + ELECTION_TIMEOUT + world.random.nextInt(ELECTION_TIMEOUT);
    }

    void stopAsForgetful(long keptIndex) {
        world.note(this, "dropped its unconfirmed entries");
        memory.log.from(keptIndex + 1).clear();
        memory = memory.boot();
    }

    void commitUpTo(long index) {
        if (index > memory.commit) {
            world.committed(this, memory.log.entries().subList(0, (int) index + 1), memory.commit + 1);
            memory.commit = index;
        }
    }

    Vote vote(Address standing, long term, LogPosition last, boolean binding) {
        memory.caughtUp();
        boolean hasLeader = memory.leads || memory.clock - memory.leaderHeardAt < ELECTION_TIMEOUT;
        if (!memory.gate.mayVote(binding ? term : Long.MAX_VALUE, last, memory.log.last()) || (!binding && hasLeader)) {
            return new Vote(false, memory.knownTerm(), memory.log.lastEntry());
        }
        boolean granted = last.reaches(memory.log.last());
        if (binding) {
            heardOfTerm(term);
            granted &= term == memory.term && memory.votedFor.orElse(standing).equals(standing);
            if (granted) {
                memory.votedFor = Optional.of(standing);
                putOffElection();
            }
        }
        return new Vote(granted, memory.knownTerm(), memory.log.lastEntry());
    }

    /** As {@code Follower}. */
    Optional<Receipt> append(long term, EntryId previous, List<Entry> entries, long leaderCommit) {
        ModelLog log = memory.log;
        if (memory.gate.isShut()) {
            return Optional.empty();
        }
        if (term < memory.knownTerm()) {
            return Optional.of(new Receipt(false, memory.knownTerm(), 0, log.lastEntry()));
        }
        heardOfTerm(term);
        stepDown();
        memory.leaderHeardAt = memory.clock;
        Optional<EntryId> twin = Stream.concat(
                        Stream.of(previous), entries.stream().map(Entry::id))
                .filter(log::hasTwinOf)
                .findFirst();
        if (twin.isPresent()) {
            if (twin.get().term() == term || twin.get().index() <= memory.commit) {
                return Optional.of(new Receipt(false, term, twin.get().index(), log.lastEntry()));
            }
            world.note(this, "cut a twin");
            log.from(twin.get().index()).clear();
        }
        if (!log.holds(previous)) {
            long next = Math.min(previous.index(), log.entries().size());
            return Optional.of(new Receipt(false, term, Math.min(next, memory.commit + 1), log.lastEntry()));
        }
        for (Entry entry : entries) {
            if (!log.holds(entry.id())) {
                if (entry.id().index() <= memory.commit) {
                    return Optional.empty();
                }
                log.from(entry.id().index()).clear();
                log.entries().add(entry);
            }
        }
        long end = previous.index() + entries.size();
        commitUpTo(Math.min(leaderCommit, end));
        vouchIfAbreast(term);
        return Optional.of(new Receipt(true, term, end + 1, log.lastEntry()));
    }

    /** The product does this after a read, for which a gateway must have applied a commit of its leader's term. */
    void vouchIfAbreast(long term) {
        if (memory.gate.isUnvouched()
                && memory.caughtUp()
                && memory.log
                        .entryAt(memory.commit)
                        .filter(id -> id.term() == term)
                        .isPresent()) {
            memory.changeGate(VoterGate::vouchedFor);
        }
    }

    /** As {@code Farewells}, except that it is also said while both others are present. */
    void stopInOrder() {
        Farewell farewell = new Farewell(memory.knownTerm(), memory.log.last(), world.voters.all(), panels());
        List<ModelGateway> keepers = others().stream()
                .filter(other ->
                        runs() && memory.caughtUp() && Farewell.canBeKept(farewell.voters(), farewell.panels()))
                .filter(other -> reaches(other) && other.memory.caughtUp())
                .limit(plants(Plant.FAREWELL_IS_SAID_TO_BOTH) ? 2 : 1)
                .toList();
        for (ModelGateway keeper : keepers) {
            keeper.memory.farewells.put(address, farewell);
            keeper.memory.nextLives.remove(address);
        }
        up = false;
    }

    Optional<Farewell> farewellFor(Address asker, Object life) {
        boolean isNext = memory.nextLives.computeIfAbsent(asker, _ -> life).equals(life);
        if (!isNext && !plants(Plant.FAREWELL_SERVES_EVERY_LATER_LIFE)) {
            memory.farewells.remove(asker);
        }
        return Optional.ofNullable(memory.farewells.get(asker));
    }

    Loyalty loyalty() {
        return new Loyalty(
                memory.knownTerm(),
                memory.log.lastEntry(),
                memory.log.last().index(),
                memory.caughtUp(),
                Hearing.Need.NONE);
    }

    ReplicaStatus status() {
        LogPosition last = memory.log.last();
        List<Panel> panels = RejoinRule.panelsToShow(panels(), memory.ledTerm, last);
        if (plants(Plant.REJOINS_WITH_A_VOUCHER_OUTSIDE_THE_CORE)) {
            panels = panels.stream()
                    .map(panel -> panel.seats().isEmpty() || panel.binds()
                            ? panel
                            : new Panel(panel.term(), panel.seats(), Set.of(address)))
                    .toList();
        }
        return new ReplicaStatus(
                address,
                "",
                world.voters.all(),
                memory.knownTerm(),
                last,
                memory.log.entryAt(memory.commit).orElse(EntryId.NONE).position(),
                LogPosition.NONE,
                last,
                false,
                false,
                memory.gate.isForced(),
                memory.caughtUp(),
                memory.gate.isUnvouched(),
                leader.isReady(),
                panels);
    }

    String describe() {
        return "%s%s t%d %d/%d c%d"
                .formatted(
                        memory.leads ? "*" : "",
                        up ? this : "-",
                        memory.term,
                        memory.log.last().term(),
                        memory.log.last().index(),
                        memory.commit);
    }
}

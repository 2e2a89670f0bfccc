package dev.weft.cluster.raft;

import static java.util.stream.Collectors.toSet;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.ModelGateway.Receipt;
import dev.weft.cluster.raft.ModelLog.Entry;
import dev.weft.cluster.raft.ModelMemory.Call;
import dev.weft.cluster.raft.ModelMemory.Purpose;
import dev.weft.cluster.raft.ModelMemory.Round;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.log.LogPosition;
import dev.weft.cluster.raft.panel.Panel;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.rpc.Address;
import dev.weft.cluster.rpc.Peer;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** What a {@link ModelGateway} does while it leads, as in {@code CommitGate}, {@code Relief}, {@link ReadIndex} and {@link PanelKeeper}. */
final class ModelLeader {
    private static final int HEARTBEAT = 5;
    private static final int ENTRIES_AT_ONCE = 12;

    private final ModelGateway self;

    ModelLeader(ModelGateway self) {
        this.self = self;
    }

    void begin() {
        ModelMemory memory = self.memory;
        memory.leads = true;
        memory.ledTerm = memory.term;
        memory.round = Optional.empty();
        memory.calls.clear();
        memory.heard.clear();
        memory.silent.clear();
        for (ModelGateway gateway : self.world.gateways) {
            memory.next.put(gateway.address, (long) memory.log.entries().size());
            memory.synced.put(gateway.address, -1L);
            memory.answeredAt.put(gateway.address, memory.clock);
        }
        write(Optional.empty());
    }

    boolean isReady() {
        ModelMemory memory = self.memory;
        return memory.leads
                && memory.log.entryAt(memory.commit).orElse(EntryId.NONE).term() == memory.term;
    }

    void tick() {
        ModelWorld world = self.world;
        if (world.leadersGiveUp && !world.voters.isMajority(answeredWithin(2 * ModelGateway.ELECTION_TIMEOUT))) {
            self.stepDown();
            return;
        }
        if (isReady() && world.random.nextDouble() < world.writeRate) {
            write(Optional.empty());
        }
        if (isReady() && world.random.nextDouble() < world.keeperRate) {
            keepPanel();
        }
        if (self.memory.clock % ModelGateway.WINDOW == 0 && !self.plants(Plant.LEADER_WITHOUT_WITNESSES_STAYS)) {
            seekRelief();
        }
        self.others().forEach(this::replicate);
        confirm();
        if (isReady()) {
            read();
        }
    }

    private void seekRelief() {
        if (self.panels().stream().allMatch(panel -> panel.seats().isEmpty()) || self.reachesAQuorumOf(self.panels())) {
            return;
        }
        self.others().stream()
                .filter(other -> self.reaches(other) && other.memory.caughtUp() && !other.memory.leads)
                .filter(other -> other.memory.log.last().reaches(self.memory.log.last()))
                .filter(other -> other.reachesAQuorumOf(other.panels()))
                .findFirst()
                .ifPresent(other -> {
                    self.world.note(self, "handed the lead over");
                    other.candidate.stand();
                });
    }

    private Set<Address> answeredWithin(int ticks) {
        return self.world.voters.all().stream()
                .filter(one -> one.equals(self.address) || self.memory.clock - self.memory.answeredAt.get(one) <= ticks)
                .collect(toSet());
    }

    private void write(Optional<Panel> panel) {
        ModelMemory memory = self.memory;
        long change = self.world.nextNumber();
        LogPosition position = new LogPosition(memory.term, memory.log.entries().size());
        long nonce = self.plants(Plant.ENTRIES_HAVE_NO_NONCE) ? EntryId.UNKNOWN : change;
        memory.log.entries().add(new Entry(new EntryId(position, nonce), change, panel));
        memory.synced.put(self.address, position.index());
    }

    private void keepPanel() {
        List<Panel> panels = self.panelsInLog();
        Set<Address> present = answeredWithin(ModelGateway.ELECTION_TIMEOUT);
        if (panels.size() > 1
                || !self.world.voters.isMajority(present)
                || self.others().isEmpty()) {
            return;
        }
        List<ModelWorker> well = self.world.workers.stream()
                .filter(worker -> self.reaches(worker) && !worker.diskFails && worker.unseenUntil <= self.world.now)
                .toList();
        List<Member> chosen = Panel.choose(
                Stream.concat(
                                well.stream().map(ModelWorker::member),
                                self.world.gateways.stream().map(ModelGateway::member))
                        .toList(),
                member -> panels.getFirst().seats().stream()
                        .anyMatch(seat -> seat.id().equals(member.id())));
        Set<Seat> seats = well.stream()
                .filter(worker -> chosen.contains(worker.member()))
                .map(ModelWorker::seat)
                .collect(toSet());
        boolean shrinks = self.plants(Plant.PAIR_ENDS_WITH_A_WORKER)
                ? panels.getFirst().isPair()
                : self.plants(Plant.SIXTH_VOTE_ENDS_WITH_ITS_WORKER)
                        && !panels.getFirst().binds();
        List<Member> members =
                self.world.workers.stream().map(ModelWorker::member).toList();
        Set<Seat> filled = shrinks ? seats : panels.getFirst().fillUp(seats, members, self.world.voters);
        Set<Seat> living = self.plants(Plant.CORE_NAMES_NO_WITNESS) ? filled : seats;
        Panel wanted = Panel.of(self.memory.term, filled, living, self.world.voters, present);
        if (!wanted.isSameAs(panels.getFirst()) && self.world.keeperNames.test(wanted) && isAnswered(wanted)) {
            self.world.note(
                    self,
                    "named a panel of %d%s"
                            .formatted(filled.size(), wanted.core().isEmpty() ? "" : " and a core"));
            write(Optional.of(wanted));
        }
    }

    private boolean isAnswered(Panel wanted) {
        Panel current = self.panelsInLog().getFirst();
        return !self.world.keeperKnows
                || self.reachesAQuorumOf(
                        self.plants(Plant.KEEPER_NAMES_A_SILENT_PANEL) ? List.of(current) : List.of(current, wanted));
    }

    /** Makes a call unless one to that gateway or seat is under way, and gives up one that has taken too long. */
    private <A> void call(
            Peer peer, ModelNode other, Supplier<Optional<A>> handler, Consumer<A> onAnswer, Runnable onSilence) {
        Call earlier = self.memory.calls.get(peer);
        if (earlier != null && self.memory.clock - earlier.sentAt() <= ModelGateway.PATIENCE) {
            return;
        }
        if (earlier != null) {
            onSilence.run();
        }
        Call call = new Call(self.world.nextNumber(), self.memory.clock);
        self.memory.calls.put(peer, call);
        self.world.call(self, other, handler, answer -> {
            if (self.memory.leads && self.memory.calls.remove(peer, call)) {
                onAnswer.accept(answer);
            }
        });
    }

    private void replicate(ModelGateway follower) {
        ModelMemory memory = self.memory;
        long next =
                Math.min(memory.next.get(follower.address), memory.log.entries().size());
        List<Entry> entries =
                memory.log.from(next).stream().limit(ENTRIES_AT_ONCE).toList();
        if (entries.isEmpty() && memory.clock - memory.answeredAt.get(follower.address) < HEARTBEAT) {
            return;
        }
        EntryId previous = memory.log.entryAt(next - 1).orElse(EntryId.NONE);
        long term = memory.term;
        long commit = memory.commit;
        call(
                Peer.at(follower.address),
                follower,
                () -> follower.append(term, previous, entries, commit),
                receipt -> received(follower, receipt),
                () -> {});
    }

    private void received(ModelGateway follower, Receipt receipt) {
        if (goesOnAfter(receipt.term(), receipt.last())) {
            ModelMemory memory = self.memory;
            memory.answeredAt.put(follower.address, memory.clock);
            memory.next.put(follower.address, receipt.next());
            memory.synced.put(follower.address, receipt.written() ? receipt.next() - 1 : -1);
        }
    }

    /** As {@code Replica.heardAsLeader}. Tells whether this gateway still leads. */
    private boolean goesOnAfter(long term, EntryId last) {
        if (self.memory.log.hasForgotten(self.memory.term, last) && !self.plants(Plant.ENTRIES_HAVE_NO_NONCE)) {
            self.stopAsForgetful(self.memory.commit);
        }
        self.heardOfTerm(term);
        return self.memory.leads;
    }

    private boolean goesOnAfter(Answer answer) {
        long term = answer.witnessed().term();
        return goesOnAfter(term, answer.heardOf())
                && goesOnAfter(term, answer.witnessed().last());
    }

    private void confirm() {
        ModelMemory memory = self.memory;
        Quorum quorum = self.quorum(Plant.MAJORITY_COMMITS);
        if (memory.commit < memory.log.last().index()) {
            long index = quorum.confirmable(memory.term, memory.log, memory.synced, memory.heard, memory.silent);
            if (memory.log.entryAt(index).orElse(EntryId.NONE).term() == memory.term) {
                self.commitUpTo(index);
                self.vouchIfAbreast(memory.term);
            }
        }
        long reached = quorum.reachedByMajority(memory.synced);
        EntryId entry = memory.log.entryAt(reached).orElse(EntryId.NONE);
        if (entry.term() != memory.term) {
            return;
        }
        for (Seat seat : ModelGateway.inOrder(quorum.seats())) {
            Answer known = memory.heard.getOrDefault(seat, Answer.NONE);
            if (known.vouchesUpTo(memory.term, memory.log) < reached) {
                ModelWorker worker = self.world.worker(seat);
                call(
                        seat,
                        worker,
                        () -> worker.record(seat, known.witnessed().last(), entry),
                        said -> {
                            if (goesOnAfter(said)) {
                                self.memory.heard.put(seat, said);
                                self.memory.silent.remove(seat);
                            }
                        },
                        () -> memory.silent.add(seat));
            }
        }
    }

    private void read() {
        ModelMemory memory = self.memory;
        Optional<Round> current =
                memory.round.filter(round -> memory.clock - round.startedAt <= ModelGateway.PATIENCE * 3 / 2);
        if (current.isEmpty()) {
            beginRead();
        } else if (self.poll(current.get(), self.quorum(Plant.MAJORITY_READS), 0, this::heard)
                && (memory.commit >= current.get().readIndex || self.plants(Plant.READS_AT_THE_LEADERS_COMMIT))) {
            self.world.read(self, memory.commit, current.get().confirmedAtStart);
            for (ModelWorker worker : self.world.workers) {
                if (memory.commit >= current.get().lastAtStart && self.reaches(worker)) {
                    worker.catchUp(
                            current.get().worldTime,
                            memory.log.entryAt(memory.commit).orElseThrow());
                }
            }
            memory.round = Optional.empty();
        }
    }

    private void beginRead() {
        Round started = self.begin(Purpose.READ);
        started.lastAtStart = self.memory.log.last().index();
        started.worldTime = self.world.now;
        started.readIndex = self.memory.commit;
        // A read does not wait for a witness that was silent before.
        self.memory.silent.forEach(seat -> started.words.put(seat, Word.SILENT));
        started.confirmedAtStart = self.world.confirmed.size() - 1L;
        for (ModelGateway other : self.others()) {
            self.ask(started, other, () -> Optional.of(other.loyalty()), (round, loyalty) -> {
                long term = self.memory.term;
                if (goesOnAfter(term, loyalty.last()) && loyalty.upholds(term, self.memory.log)) {
                    round.readIndex = Math.max(round.readIndex, loyalty.mayHaveConfirmed(term));
                    round.supporting.add(other.address);
                    round.counted.add(other.address);
                }
            });
        }
    }

    private void heard(Round round, ModelGateway.Said said) {
        Witnessed witnessed = said.answer().witnessed();
        if (goesOnAfter(said.answer())) {
            ModelMemory memory = self.memory;
            round.readIndex = Math.max(round.readIndex, witnessed.vouchesUpTo(memory.term, memory.log));
            round.words.put(said.seat(), said.answer().wordOn(memory.log, one -> one.upholds(memory.term, memory.log)));
        }
    }
}

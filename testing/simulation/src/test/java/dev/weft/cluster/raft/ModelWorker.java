package dev.weft.cluster.raft;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.WitnessSeat.Answer;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;

/** A worker in the model, which does what {@code WitnessSeat} does. */
final class ModelWorker extends ModelNode {
    private final ModelWorld world;
    private final Plant plant;
    private long token = 1;
    private Witnessed witnessed = Witnessed.NOTHING;
    private Witnessed onDisk = Witnessed.NOTHING;
    private Witnessed copied = Witnessed.NOTHING;
    private EntryId heardOf = EntryId.NONE;
    private long copiedToken = token;
    private long startedAt;
    private long ballot;
    boolean current = true;
    boolean draining;
    int syncTicks;
    boolean diskFails;

    /** Until then the leader takes it for dead, as it does one that answers but sends no heartbeats yet. */
    long unseenUntil;

    private long syncedAt;

    ModelWorker(String name, ModelWorld world) {
        super(new Address(name, 1));
        this.world = world;
        this.plant = world.plant;
    }

    Member member() {
        String name = address.host();
        return new Member(
                name, address, name, rack, false, true, 1, 1, draining ? Member.State.DRAINING : Member.State.ACTIVE);
    }

    Seat seat() {
        return new Seat(address.host(), address, token);
    }

    EntryId lastSeen() {
        return witnessed.last();
    }

    void copyDisk() {
        copied = onDisk;
        copiedToken = token;
    }

    void restartOnTheCopy(long now) {
        onDisk = copiedToken == token ? copied : onDisk;
        restart(now);
    }

    /** Unlike one that restarts, it does not know that it may have forgotten. */
    void resumeFromTheCopy() {
        if (copiedToken == token) {
            onDisk = copied;
            witnessed = copied;
            ballot = 0;
        }
    }

    /** Whether it has heard of a confirmed entry since it lost its disk, as every worker does that joins. */
    boolean hasJoined() {
        return !heardOf.equals(EntryId.NONE);
    }

    void restart(long now) {
        witnessed = onDisk;
        current = plant == Plant.RESTARTED_WITNESS_VOUCHES;
        startedAt = now;
        ballot = 0;
    }

    /** @param heardAt when the leader began to make sure of the entry */
    void catchUp(long heardAt, EntryId confirmed) {
        heardOf = confirmed;
        if (!current && startedAt < heardAt && !diskFails) {
            witnessed = witnessed.record(witnessed.last(), confirmed);
            write(witnessed);
            current = witnessed.last().position().reaches(confirmed.position());
        }
    }

    void loseDisk() {
        witnessed = Witnessed.NOTHING;
        onDisk = Witnessed.NOTHING;
        heardOf = EntryId.NONE;
        ballot = 0;
        token += plant == Plant.EMPTY_WITNESS_KEEPS_ITS_SEAT ? 0 : 1;
    }

    Answer recall(Seat seat) {
        if (seat.token() == token) {
            return Answer.ofSeat(witnessed, current);
        }
        return Answer.ofVacancy(witnessed, plant == Plant.VACANT_SEATS_TELL_NOTHING ? EntryId.NONE : heardOf);
    }

    private boolean plantsAt(Seat seat, Plant atVacantSeats) {
        return plant == atVacantSeats && seat.token() != token;
    }

    /** @param election is 0 unless a candidate asks */
    Optional<Answer> promise(Seat seat, long term, long election) {
        if ((diskFails && term > onDisk.term()) || plantsAt(seat, Plant.VACANT_SEATS_ARE_SILENT)) {
            return Optional.empty();
        }
        Answer before = recall(seat);
        if (election != 0 && election == ballot) {
            before = before.beforePromiseOf(term);
        } else if (term > before.witnessed().term()
                && plant != Plant.WITNESS_PROMISES_NOTHING
                && !plantsAt(seat, Plant.VACANT_SEATS_SAVE_NOTHING)) {
            witnessed = witnessed.promise(term);
            ballot = election;
        }
        if (witnessed.term() > onDisk.term()) {
            write(syncTicks > 0 && plant != Plant.SLOW_WITNESS_RESERVES_NO_TERMS ? witnessed.withReserve() : witnessed);
        }
        answersAt = term == 0 ? 0 : syncedAt;
        return Optional.of(
                plantsAt(seat, Plant.VACANT_SEATS_TELL_NOTHING)
                        ? Answer.ofVacancy(Witnessed.NOTHING, EntryId.NONE)
                        : before);
    }

    Optional<Answer> record(Seat seat, EntryId replaced, EntryId entry) {
        if (diskFails || plantsAt(seat, Plant.VACANT_SEATS_ARE_SILENT)) {
            return Optional.empty();
        }
        Witnessed before = recall(seat).witnessed();
        if (plantsAt(seat, Plant.VACANT_SEATS_SAVE_NOTHING)) {
            return Optional.of(Answer.ofVacancy(before.record(before.last(), entry), heardOf));
        }
        Witnessed after =
                before.record(plant == Plant.WITNESS_TAKES_ANY_ENTRY_OF_ITS_TERM ? before.last() : replaced, entry);
        if (!after.equals(before)) {
            witnessed = after;
            write(witnessed);
        }
        answersAt = syncedAt;
        return Optional.of(recall(seat));
    }

    private void write(Witnessed content) {
        onDisk = content;
        // Callers give up, so the queue for the disk has a bound.
        syncedAt = Math.clamp(syncedAt, world.now, world.now + 2L * syncTicks) + syncTicks;
    }
}

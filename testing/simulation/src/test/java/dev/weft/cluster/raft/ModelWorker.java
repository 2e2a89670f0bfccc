package dev.weft.cluster.raft;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.log.EntryId;
import dev.weft.cluster.raft.panel.Panel.Seat;
import dev.weft.cluster.raft.panel.Witnessed;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;
import java.util.function.Supplier;

/** A worker in the model, which does what {@code WitnessSeat} does. */
final class ModelWorker extends ModelNode {
    private final ModelWorld world;
    private final Plant plant;
    private long token = 1;
    private Witnessed witnessed = Witnessed.NOTHING;
    private Witnessed onDisk = Witnessed.NOTHING;
    private Witnessed copied = Witnessed.NOTHING;
    private long copiedToken = token;
    private long startedAt;
    boolean current = true;
    boolean draining;
    int syncTicks;
    boolean diskFails;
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

    void restart(long now) {
        witnessed = onDisk;
        current = plant == Plant.RESTARTED_WITNESS_VOUCHES;
        startedAt = now;
    }

    /** @param heardAt when the leader began to make sure of the entry */
    void catchUp(long heardAt, EntryId confirmed) {
        if (!current && startedAt < heardAt && !diskFails) {
            witnessed = witnessed.record(witnessed.last(), confirmed);
            write(witnessed);
            current = witnessed.last().position().reaches(confirmed.position());
        }
    }

    void loseDisk() {
        witnessed = Witnessed.NOTHING;
        onDisk = Witnessed.NOTHING;
        token += plant == Plant.EMPTY_WITNESS_KEEPS_ITS_SEAT ? 0 : 1;
    }

    /** The inner result is empty if the seat is vacant. */
    @SuppressWarnings("OptionalMapToOptional") // No answer differs from the answer that the seat is vacant.
    Optional<Optional<Witnessed>> answerFor(Seat seat, Supplier<Optional<Witnessed>> handler) {
        return seat.token() != token
                ? Optional.of(Optional.empty())
                : handler.get().map(Optional::of);
    }

    Optional<Witnessed> promise(Seat seat, long term) {
        if (seat.token() != token || (diskFails && term > onDisk.term())) {
            return Optional.empty();
        }
        Witnessed before = witnessed;
        witnessed = plant == Plant.WITNESS_PROMISES_NOTHING ? before : before.promise(term);
        if (witnessed.term() > onDisk.term()) {
            write(syncTicks > 0 && plant != Plant.SLOW_WITNESS_RESERVES_NO_TERMS ? witnessed.withReserve() : witnessed);
        }
        answersAt = term == 0 ? 0 : syncedAt;
        return Optional.of(before);
    }

    Optional<Witnessed> record(Seat seat, EntryId replaced, EntryId entry) {
        if (seat.token() != token || diskFails) {
            return Optional.empty();
        }
        Witnessed before = witnessed;
        witnessed = witnessed.record(
                plant == Plant.WITNESS_TAKES_ANY_ENTRY_OF_ITS_TERM ? witnessed.last() : replaced, entry);
        if (!witnessed.equals(before)) {
            write(witnessed);
        }
        answersAt = syncedAt;
        return Optional.of(witnessed);
    }

    private void write(Witnessed content) {
        onDisk = content;
        // Callers give up, so the queue for the disk has a bound.
        syncedAt = Math.clamp(syncedAt, world.now, world.now + 2L * syncTicks) + syncTicks;
    }
}

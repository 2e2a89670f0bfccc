package dev.weft.cluster.raft;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.Panel.Seat;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;

/** A worker in the model, which does what {@link WitnessSeat} does. */
final class ModelWorker extends ModelNode {
    private final Plant plant;
    private long token = 1;
    private Witnessed witnessed = Witnessed.NOTHING;
    private Witnessed copied = Witnessed.NOTHING;
    private long copiedToken = token;
    private long startedAt;
    boolean current = true;
    boolean draining;

    ModelWorker(String name, Plant plant) {
        super(new Address(name, 1));
        this.plant = plant;
    }

    Member member() {
        String name = address.host();
        return new Member(
                name, address, name, "", false, true, 1, 1, draining ? Member.State.DRAINING : Member.State.ACTIVE);
    }

    Seat seat() {
        return new Seat(address.host(), address, token);
    }

    EntryId lastSeen() {
        return witnessed.last();
    }

    void copyDisk() {
        copied = witnessed;
        copiedToken = token;
    }

    void restartOnTheCopy(long now) {
        witnessed = copiedToken == token ? copied : witnessed;
        current = plant == Plant.RESTARTED_WITNESS_VOUCHES;
        startedAt = now;
    }

    /** @param heardAt when the leader began to make sure of the entry */
    void catchUp(long heardAt, EntryId confirmed) {
        if (!current && startedAt < heardAt) {
            witnessed = witnessed.record(witnessed.last(), confirmed);
            current = witnessed.last().position().reaches(confirmed.position());
        }
    }

    void loseDisk() {
        witnessed = Witnessed.NOTHING;
        token += plant == Plant.EMPTY_WITNESS_KEEPS_ITS_SEAT ? 0 : 1;
    }

    Optional<Witnessed> promise(Seat seat, long term) {
        if (seat.token() != token) {
            return Optional.empty();
        }
        Witnessed before = witnessed;
        witnessed = plant == Plant.WITNESS_PROMISES_NOTHING ? before : before.promise(term);
        return Optional.of(before);
    }

    Optional<Witnessed> record(Seat seat, EntryId replaced, EntryId entry) {
        if (seat.token() != token) {
            return Optional.empty();
        }
        witnessed = witnessed.record(
                plant == Plant.WITNESS_TAKES_ANY_ENTRY_OF_ITS_TERM ? witnessed.last() : replaced, entry);
        return Optional.of(witnessed);
    }
}

package dev.weft.cluster.raft;

import dev.weft.cluster.membership.Member;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.jury.Onlooker.Oath;
import dev.weft.cluster.rpc.Address;

/** A worker in the model of the only gateway, which does what {@code Onlooker} and {@code OnlookerFile} do. */
final class ModelJuror extends ModelNode {
    /** One state of the catalog. No two changes have the same number, whatever their revisions. */
    record State(int revision, long change, Jury jury) {
        static final State EMPTY = new State(0, 0, Jury.NONE);
    }

    String id;
    State seen = State.EMPTY;
    int syncTicks;
    boolean diskFails;
    boolean drains;
    private State saved = State.EMPTY;
    private State writing = State.EMPTY;
    private int ticksLeft;

    ModelJuror(String name) {
        super(new Address(name, 1));
        id = name;
    }

    Member member() {
        return new Member(
                id,
                address,
                address.host(),
                rack,
                false,
                true,
                1,
                1,
                drains ? Member.State.DRAINING : Member.State.ACTIVE);
    }

    void tick() {
        ticksLeft--;
        save();
    }

    Oath swearTo(State shown) {
        seen = shown;
        save();
        return new Oath(diskFails && !saved.equals(seen) ? "" : id, saved.revision);
    }

    private void save() {
        if (up && !diskFails && ticksLeft <= 0) {
            saved = syncTicks == 0 ? seen : writing;
            writing = seen;
            ticksLeft = syncTicks;
        }
    }

    void restart() {
        up = true;
        seen = saved;
        writing = saved;
    }

    void goBackTo(State old) {
        saved = old;
        restart();
    }

    void loseDisk() {
        id += "-next";
        saved = State.EMPTY;
        restart();
    }
}

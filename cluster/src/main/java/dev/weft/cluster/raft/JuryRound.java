package dev.weft.cluster.raft;

import dev.weft.cluster.raft.Jury.Juror;
import dev.weft.cluster.raft.Witness.Oath;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What a {@link Jury} has answered to one round of a {@link Summons}. */
record JuryRound(Jury jury, Map<Juror, Oath> oaths) {
    /** A juror that is still writing the revision has not answered yet. */
    Map<Juror, Boolean> answersFor(long revision) {
        Map<Juror, Boolean> answers = new HashMap<>();
        oaths.forEach((juror, oath) -> {
            boolean vouches = oath.voucher().equals(juror.id());
            if (!vouches || oath.savedRevision() >= revision) {
                answers.put(juror, vouches);
            }
        });
        return answers;
    }

    boolean covers(long revision) {
        return jury.isSatisfiedBy(answersFor(revision));
    }

    Set<Juror> awaitedFor(long revision) {
        return jury.awaitedAfter(answersFor(revision));
    }

    /** Whether it takes at most patience with slow disks. */
    boolean isAnswered() {
        return covers(0);
    }
}

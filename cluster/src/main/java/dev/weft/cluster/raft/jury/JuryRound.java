package dev.weft.cluster.raft.jury;

import dev.weft.cluster.raft.jury.Jury.Juror;
import dev.weft.cluster.raft.jury.Onlooker.Oath;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** What a {@link Jury} has answered to one round of a {@code Summons}. */
public record JuryRound(Jury jury, Map<Juror, Oath> oaths) {
    /** A juror that is still writing the revision has not answered yet. */
    public Map<Juror, Boolean> answersFor(long revision) {
        Map<Juror, Boolean> answers = new HashMap<>();
        oaths.forEach((juror, oath) -> {
            boolean vouches = oath.voucher().equals(juror.id());
            if (!vouches || oath.savedRevision() >= revision) {
                answers.put(juror, vouches);
            }
        });
        return answers;
    }

    public boolean covers(long revision) {
        return jury.isSatisfiedBy(answersFor(revision));
    }

    public Set<Juror> awaitedFor(long revision) {
        return jury.awaitedAfter(answersFor(revision));
    }

    /** Whether it takes at most patience with slow disks. */
    public boolean isAnswered() {
        return covers(0);
    }
}

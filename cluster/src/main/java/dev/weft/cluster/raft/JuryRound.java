package dev.weft.cluster.raft;

import com.google.common.collect.Maps;
import dev.weft.cluster.raft.Jury.Juror;
import dev.weft.cluster.raft.Witness.Oath;
import java.util.Map;
import java.util.Set;

/** What a {@link Jury} has answered to one round of a {@link Summons}. */
record JuryRound(Jury jury, Map<Juror, Oath> oaths) {
    /** A juror that is still writing the revision has not answered yet. */
    Map<Juror, Boolean> answersFor(long revision) {
        Map<Juror, Boolean> vouching =
                Maps.transformEntries(oaths, (juror, oath) -> oath.voucher().equals(juror.id()));
        Set<Juror> writing = Maps.filterValues(oaths, oath -> oath.savedRevision() < revision)
                .keySet();
        return Maps.filterEntries(vouching, one -> !one.getValue() || !writing.contains(one.getKey()));
    }

    boolean covers(long revision) {
        return jury.isSatisfiedBy(answersFor(revision));
    }

    /** Whether it takes at most patience with slow disks. */
    boolean isAnswered() {
        return covers(0);
    }
}

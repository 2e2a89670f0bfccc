package dev.weft.cluster.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.raft.jury.Jury;
import dev.weft.cluster.raft.panel.Quorum;
import dev.weft.cluster.raft.panel.Quorum.Word;
import dev.weft.cluster.rpc.Address;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;

/** Says whether the catalog goes on without some nodes, by the rules that decide its commits. It is a pure function. */
record LeaveRule(Quorum quorum, Jury jury) {
    /**
     * What the leavers must wait for. Nothing can stand in for the only gateway, so that does not wait.
     *
     * @param staying the other nodes that can vote or witness
     */
    Optional<String> waitsFor(Set<Address> leavers, Set<Address> staying) {
        Set<Address> voters = quorum.voters().all();
        if (voters.size() == 1) {
            boolean sits = jury.all().stream().anyMatch(juror -> leavers.contains(juror.address()));
            var answers = Maps.asMap(Sets.filter(jury.all(), juror -> staying.contains(juror.address())), _ -> true);
            return sits && !jury.isSatisfiedBy(answers) ? Optional.of("another witness to be back") : Optional.empty();
        }
        Set<Address> gateways = Sets.intersection(voters, staying);
        boolean votes = !Collections.disjoint(voters, leavers);
        if (votes && !quorum.voters().isMajority(gateways)) {
            return Optional.of("another gateway to be back");
        }
        boolean counts = votes || quorum.seats().stream().anyMatch(seat -> leavers.contains(seat.address()));
        var words = Maps.asMap(quorum.seats(), seat -> staying.contains(seat.address()) ? Word.AGREES : Word.SILENT);
        return counts && !quorum.isMet(gateways, words)
                ? Optional.of(
                        quorum.isMet(voters, words)
                                ? "another gateway or witness to be back"
                                : "another witness to be back")
                : Optional.empty();
    }
}

package dev.weft.cluster.raft;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.weft.cluster.raft.Quorum.Word;
import dev.weft.cluster.rpc.Address;
import java.util.Optional;
import java.util.Set;

/** Says whether the catalog goes on without a node, by the rules that decide its commits. It is a pure function. */
record LeaveRule(Quorum quorum, Jury jury) {
    /**
     * What the leaver must wait for. Nothing can stand in for the only gateway, so that does not wait.
     *
     * @param staying the other nodes that can vote or witness
     */
    Optional<String> waitsFor(Address leaver, Set<Address> staying) {
        Set<Address> voters = quorum.voters().all();
        if (voters.size() == 1) {
            boolean sits = jury.all().stream().anyMatch(juror -> juror.address().equals(leaver));
            var answers = Maps.asMap(Sets.filter(jury.all(), juror -> staying.contains(juror.address())), _ -> true);
            return sits && !jury.isSatisfiedBy(answers) ? Optional.of("another witness to be back") : Optional.empty();
        }
        Set<Address> gateways = Sets.intersection(voters, staying);
        if (voters.contains(leaver) && !quorum.voters().isMajority(gateways)) {
            return Optional.of("another gateway to be back");
        }
        boolean counts = voters.contains(leaver)
                || quorum.seats().stream().anyMatch(seat -> seat.address().equals(leaver));
        var words = Maps.asMap(quorum.seats(), seat -> staying.contains(seat.address()) ? Word.AGREES : Word.SILENT);
        return counts && !quorum.isMet(gateways, words)
                ? Optional.of("another gateway or witness to be back")
                : Optional.empty();
    }
}

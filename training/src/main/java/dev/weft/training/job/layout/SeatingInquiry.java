package dev.weft.training.job.layout;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.base.FanOut;
import dev.weft.cluster.membership.Member;
import dev.weft.training.job.control.NodeProcessId;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.Seating;
import dev.weft.training.model.Model;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Asks a few nodes how another driver had laid a job out. A stale answer, or none, costs only the time to fetch more tiles. */
final class SeatingInquiry {
    private static final int NODES_ASKED = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private SeatingInquiry() {}

    static Optional<Seating> ask(ClusterNode cluster, long job, Model model, List<NodeProcessId> workers) {
        List<Member> asked = workers.stream()
                .flatMap(worker -> cluster.membership().member(worker.id()).stream())
                .limit(NODES_ASKED)
                .toList();
        List<Seating> known = FanOut.ask(
                        asked,
                        Member::id,
                        member -> cluster.rpc()
                                .call(member, JobCalls.SEATING, new JobCalls.JobOfModel(job, model), TIMEOUT),
                        Thread::startVirtualThread)
                .values()
                .stream()
                .flatMap(answer -> answer.known().stream())
                .toList();
        return known.stream().max(Comparator.comparingInt(seating -> Collections.frequency(known, seating)));
    }
}

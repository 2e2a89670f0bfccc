package dev.weft.training.job.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.ClusterNode;
import dev.weft.cluster.rpc.Peer;
import dev.weft.executor.RunProfile;
import dev.weft.executor.WorkCounters;
import dev.weft.testkit.MemoryCluster;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.JobCalls;
import dev.weft.training.job.protocol.ProgressReport;
import dev.weft.training.job.protocol.RunId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class ProgressReporterTest {
    /** A node that holds none of the state saves its share in microseconds, just as its other news is leaving. */
    @Test
    void newsOfASavedVersionAlwaysBringsTheProfile() throws InterruptedException {
        try (ClusterNode node = new MemoryCluster().addNode()) {
            BlockingQueue<ProgressReport> heard = new LinkedBlockingQueue<>();
            node.rpc().handle(JobCalls.REPORT, report -> report.saved().isEmpty() || heard.add(report));
            var self = new Peer.Named(node.self().id(), node.self().address());
            var reporter = new ProgressReporter(
                    node, new AttemptAssignment(new RunId(1, 1), self, null, null, List.of(), Optional.empty()));
            Thread reporting = Thread.ofPlatform().start(() -> {
                try {
                    reporter.reportWhileWanted(
                            () -> new RunProfile(
                                    1, 1, 1, Map.of(), 1, Map.of(), 0, 0, RunProfile.Spills.NONE, 0, Map.of(), 0),
                            () -> WorkCounters.NONE,
                            OptionalLong::empty);
                } catch (InterruptedException _) {
                    // The test is over.
                }
            });
            try {
                for (long version = 0; version < 5_000; version++) {
                    reporter.finished(version, OptionalDouble.empty(), true);
                    for (long spin = 0; spin < version; spin++) {
                        Thread.onSpinWait();
                    }
                    reporter.saved(new ProgressReport.Saved(version, Optional.empty(), 0));
                    assertThat(heard.take().profile()).as("version " + version).isPresent();
                }
            } finally {
                reporting.interrupt();
            }
        }
    }
}

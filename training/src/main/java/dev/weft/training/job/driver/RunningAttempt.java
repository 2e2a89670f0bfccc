package dev.weft.training.job.driver;

import dev.weft.training.job.layout.AttemptLayout;
import dev.weft.training.job.layout.NodeAssignment;
import dev.weft.training.job.protocol.AttemptAssignment;
import dev.weft.training.job.protocol.RunId;

/** The parts with which a driver carries out one attempt. */
record RunningAttempt(
        AttemptAssignment assignment,
        NodeAssignment nodes,
        ResumePoint resumePoint,
        AttemptLayout attemptLayout,
        VersionLeases leases,
        GrantSender grantSender,
        VersionCommitter committer) {
    RunId run() {
        return assignment.run();
    }

    void close() {
        grantSender.close();
        leases.close();
    }
}

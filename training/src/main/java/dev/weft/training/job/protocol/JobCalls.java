package dev.weft.training.job.protocol;

import dev.weft.cluster.rpc.Endpoint;
import dev.weft.training.model.Model;
import dev.weft.training.scoring.ScoringNodes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

public final class JobCalls {
    public enum StartAnswer {
        STARTED,
        /** The node is still binding the program, and the driver is to ask again. */
        STARTING,
        /** The node has seen a later attempt, or the end of this one. */
        OUTDATED
    }

    /** The driver starts an agent. */
    public static final Endpoint<AttemptAssignment.Packed, StartAnswer> START =
            new Endpoint<>("job.start", AttemptAssignment.Packed.class, StartAnswer.class);

    /** The driver has a node do what takes long in starting, before others come to wait for it. */
    public static final Endpoint<AttemptAssignment.Packed, StartAnswer> PREPARE =
            new Endpoint<>("job.prepare", AttemptAssignment.Packed.class, StartAnswer.class);

    /** @param model as an attempt trains it, since one that computes a lost version again may have an older definition */
    public record JobOfModel(long job, Model model) {}

    /** @param known the node's latest seating in the job, if it has had one */
    public record SeatingAnswer(Optional<Seating> known) {}

    /** A driver that has taken a job over asks a node how it was laid out. */
    public static final Endpoint<JobOfModel, SeatingAnswer> SEATING =
            new Endpoint<>("job.seating", JobOfModel.class, SeatingAnswer.class);

    /** The driver gives an agent a grant. The answer is false if the agent does not have the run. */
    public static final Endpoint<LeasedGrant, Boolean> GRANT =
            new Endpoint<>("job.permit", LeasedGrant.class, Boolean.class);

    /**
     * @param number different for each order of the attempt
     * @param oldestAwaited the driver asks no more for the answer to an order with a lower number
     * @param layout packed like the order, since both go to every node
     */
    public record Scoring(RunId run, int number, int oldestAwaited, byte[] layout, byte[] order) {}

    /** @param trouble why the node could not read its part, so that no node's losses hold */
    public record Scored(List<ScoringNodes.Piece> pieces, Optional<String> trouble) {}

    /** @param scored nothing if the node is still at it, and the driver is to ask again */
    public record ScoreAnswer(Optional<Scored> scored) {}

    /** The driver has all agents score rows together. Each does so once, however often it is asked. */
    public static final Endpoint<Scoring, ScoreAnswer> SCORE =
            new Endpoint<>("job.score", Scoring.class, ScoreAnswer.class);

    /** How long an agent keeps such a call before it says that it is still scoring. */
    public static final Duration SCORE_ANSWERED_WITHIN = Duration.ofSeconds(5);

    /** The driver tells an agent that the attempt is over. */
    public static final Endpoint<RunId, Void> CLOSE = new Endpoint<>("job.close", RunId.class, Void.class);

    /**
     * The driver asks all agents at once for their speed. The answer is what one core does in a second, or 0 if that
     * cannot be told yet.
     */
    public static final Endpoint<OperandKind, Double> MEASURE =
            new Endpoint<>("job.measure", OperandKind.class, Double.class);

    /** A node that reads {@code system.trace} asks an agent for its part. */
    public static final Endpoint<Void, NodeTrace> TRACE = new Endpoint<>("job.trace", Void.class, NodeTrace.class);

    /** An agent reports to the driver. The answer is false if the run is over. */
    public static final Endpoint<ProgressReport, Boolean> REPORT =
            new Endpoint<>("job.report", ProgressReport.class, Boolean.class);

    /** The pause before a driver or an agent repeats a call that got no answer. */
    public static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private JobCalls() {}
}

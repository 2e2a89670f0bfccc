package dev.weft.training.job.records;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;

/**
 * What a {@code TRAIN} statement asks for.
 *
 * @param commitEvery 0 to commit as often as is cheap
 * @param nodes 0 to leave it to the geometry
 * @param unpublished whether a person is to decide if the result is published
 * @param account the id of the user's account, or empty. It tells the user from a later one of that name
 */
public record TrainRequest(
        Extent extent,
        int commitEvery,
        int nodes,
        boolean unpublished,
        String user,
        String account,
        String queryId,
        Instant receivedAt) {
    public TrainRequest {
        account = Objects.requireNonNullElse(account, "");
    }

    /** The request of a login that has no account. */
    public TrainRequest(
            Extent extent,
            int commitEvery,
            int nodes,
            boolean unpublished,
            String user,
            String queryId,
            Instant receivedAt) {
        this(extent, commitEvery, nodes, unpublished, user, "", queryId, receivedAt);
    }

    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
    @JsonSubTypes({@Type(Iterations.class), @Type(ToVersion.class), @Type(For.class), @Type(Epochs.class)})
    public sealed interface Extent {}

    public record Iterations(long count) implements Extent {}

    public record ToVersion(long version) implements Extent {}

    public record For(Duration time) implements Extent {}

    /** Passes over the source. When the job is submitted, the rows of its snapshot are counted to give its iterations. */
    public record Epochs(BigDecimal count) implements Extent {
        /** The iterations that cover these epochs. Every batch is full, so the last one may reach into the next pass. */
        public Iterations over(long rows, int batchSize) {
            return new Iterations(count.multiply(BigDecimal.valueOf(rows))
                    .divide(BigDecimal.valueOf(batchSize), 0, RoundingMode.CEILING)
                    .min(BigDecimal.valueOf(Long.MAX_VALUE >> 16))
                    .longValueExact());
        }
    }

    public TrainRequest withExtent(Extent other) {
        return new TrainRequest(other, commitEvery, nodes, unpublished, user, account, queryId, receivedAt);
    }
}

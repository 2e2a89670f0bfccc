package dev.weft.training.job.records;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.time.Duration;
import java.time.Instant;

/**
 * What a {@code TRAIN} statement asks for.
 *
 * @param commitEvery 0 to commit as often as is cheap
 * @param nodes 0 to leave it to the geometry
 */
public record TrainRequest(Extent extent, int commitEvery, int nodes, String user, String queryId, Instant receivedAt) {
    @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "kind")
    @JsonSubTypes({@Type(Iterations.class), @Type(ToVersion.class), @Type(For.class)})
    public sealed interface Extent {}

    public record Iterations(long count) implements Extent {}

    public record ToVersion(long version) implements Extent {}

    public record For(Duration time) implements Extent {}

    public TrainRequest withExtent(Extent other) {
        return new TrainRequest(other, commitEvery, nodes, user, queryId, receivedAt);
    }
}

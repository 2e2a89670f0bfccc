package dev.weft.training.job.protocol;

import dev.weft.training.input.Spool;
import java.util.List;

/**
 * How far the nodes may go. Each grant replaces the one before, so only the latest needs to arrive.
 *
 * @param keep the versions to save that are not committed yet
 * @param spools the batches of every granted iteration that some node has not finished
 */
public record Grant(long upTo, List<Long> keep, List<Spool> spools) {
    public Grant {
        keep = List.copyOf(keep);
        spools = List.copyOf(spools);
    }
}

package dev.weft.training.input;

import dev.weft.training.encoding.RowCounts;
import dev.weft.training.source.DrawnRows;
import java.util.Optional;

/**
 * Supplies one job's driver with spools, which hold its batches. They stay readable until they are released, or until the feed
 * is closed and their job has ended.
 */
public interface Feed extends AutoCloseable {
    /**
     * Returns a spool that covers iteration {@code from}, scanning the source unless it has one. It blocks, and an
     * interrupt cancels the scan.
     *
     * @param until the last iteration that the run is expected to need, or {@link Long#MAX_VALUE} if that is not known.
     *     The spool may end before or after it. Every new spool costs a scan of the whole source, so guess high
     */
    Spool spool(long from, long until);

    /** Does the same for batches of another size. The rows come in the same order, so all sizes share the feed's spools. */
    Spool spool(int batchSize, long from, long until);

    /** Forgets a spool that could not be read, so that the next request for its iterations makes another. */
    void discard(Spool spool);

    /** Frees the spools that end before an iteration, except those of the last few batches, on which a result may be judged. */
    void releaseBefore(long iteration);

    /** Counts every spool that this feed has made, also those that it has freed. It does not block. */
    SamplingTally tally();

    /** How well the source's rows fit the encoding, which is known once there has been a spool. It does not block. */
    Optional<RowCounts> counts();

    /** How many examples of each class come before a position that a spool has covered. It is empty if all have the same chance, and does not block. */
    default Optional<DrawnRows> drawnBefore(long position) {
        return Optional.empty();
    }

    @Override
    void close();
}

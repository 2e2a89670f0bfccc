package dev.weft.training.input.scan;

/**
 * What the repeated rows among some hashes change about a {@link SourceScan.Draw}, which took every row for a first copy.
 *
 * @param repeated how many different hashes have copies that are not all where the draw took them to be
 * @param touching how many of those have an example in a window
 * @param strays how many are {@link StrayRows} as examples, and {@code heldOutStrays} as held-out rows
 * @param strayRecords about how many records a scan would make of the rows that it takes for strays
 * @param divided how many held-out rows have a copy that is trained on
 * @param correction what must be added to the draw's counts
 */
public record Tally(
        long repeated,
        long touching,
        long strays,
        long heldOutStrays,
        long strayRecords,
        long divided,
        DrawCounts correction) {
    static Tally none(SourceScan.Draw draw) {
        return new Tally(0, 0, 0, 0, 0, 0, DrawCounts.none(draw));
    }

    /** This one must not be used afterwards. */
    Tally plus(Tally other) {
        correction.add(other.correction);
        return new Tally(
                repeated + other.repeated,
                touching + other.touching,
                strays + other.strays,
                heldOutStrays + other.heldOutStrays,
                strayRecords + other.strayRecords,
                divided + other.divided,
                correction);
    }
}

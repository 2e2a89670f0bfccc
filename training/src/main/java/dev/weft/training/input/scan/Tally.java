package dev.weft.training.input.scan;

/**
 * What the repeated rows among some hashes change about a {@link SourceScan.Draw}, which took every row to be in its home segment.
 *
 * @param repeated how many different hashes come more than once
 * @param touching how many of those have a copy in the window
 * @param strays how many of those have their home outside it, so that the draw did not keep them
 * @param strayRecords about how many records a scan would make of the rows that it takes for strays
 * @param moreBefore what must be added to the rows before the window, and {@code moreInside} to those in it
 */
public record Tally(long repeated, long touching, long strays, long strayRecords, long moreBefore, long moreInside) {
    public static final Tally NONE = new Tally(0, 0, 0, 0, 0, 0);

    public Tally plus(Tally other) {
        return new Tally(
                repeated + other.repeated,
                touching + other.touching,
                strays + other.strays,
                strayRecords + other.strayRecords,
                moreBefore + other.moreBefore,
                moreInside + other.moreInside);
    }
}

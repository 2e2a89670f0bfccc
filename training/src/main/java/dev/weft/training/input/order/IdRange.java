package dev.weft.training.input.order;

import dev.weft.training.encoding.Holdout;
import dev.weft.training.encoding.RowHashes;
import dev.weft.training.encoding.RowPage;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/**
 * Some of all ids: those whose seeded hash begins with 32 bits in a range, which may wrap round.
 *
 * @param length up to {@link #ALL}
 */
public record IdRange(long seed, long from, long length) {
    public static final long ALL = 1L << Integer.SIZE;

    /** A sample has from one to two times so many rows. Tests set it, to draw small sources by their ids. */
    public static final int SAMPLE_ROWS = Integer.getInteger("weft.sample-rows", 1 << 18);

    /** No holdout has this seed, so a sample is unrelated to the sides. */
    private static final long SEED_OF_SAMPLES = 0x7361_6D70_6C65L;

    /** The fixed sample of one in two to some power. It is in every larger one, and the same each night. */
    public static IdRange sample(int bits) {
        return new IdRange(Holdout.saltOf(SEED_OF_SAMPLES), 0, ALL >> bits);
    }

    /** How often some rows can be halved, and still be as many as are wanted. */
    public static int bitsFor(long rows, long wanted) {
        return Long.SIZE - 1 - Long.numberOfLeadingZeros(Math.max(1, rows / wanted));
    }

    /** A sample as the held-out side of a split, which SQL can test. */
    public Holdout sampleAsSplit() {
        return new Holdout(share(), SEED_OF_SAMPLES);
    }

    /** The hash of each row's id. A row whose id is NULL goes by all its values. */
    public static long[] hashesOf(RowPage page, int idColumn) {
        long[] hashes = new long[page.size()];
        page.column(idColumn).hashes(hashes);
        long[] contents = null;
        for (int row = 0; row < hashes.length; row++) {
            if (page.column(idColumn).isNull(row)) {
                contents = contents == null ? RowHashes.ofEach(page) : contents;
                hashes[row] = contents[row];
            }
        }
        return hashes;
    }

    public boolean contains(long idHash) {
        return offsetOf(idHash) < length;
    }

    /**
     * Whether the range has any of the places of a row that weighs so many times what one place stands for. Those begin at the id's own, and lie
     * evenly round all ids. Their number is a power of two, so a heavier row has all places of a lighter one.
     */
    public boolean contains(long idHash, double times) {
        return (offsetOf(idHash) & ((ALL >> doublingsFor(times)) - 1)) < length;
    }

    /** For how many rows of that weight one of a sample stands. */
    public long oneIn(double times) {
        return Math.max(1, oneIn() >> doublingsFor(times));
    }

    private static int doublingsFor(double times) {
        return times <= 1 ? 0 : Math.min(Integer.SIZE, Math.getExponent(Math.nextDown(times)) + 1);
    }

    private long offsetOf(long idHash) {
        return ((RowHashes.combine(seed, idHash) >>> Integer.SIZE) - from) & (ALL - 1);
    }

    public double share() {
        return (double) length / ALL;
    }

    /** For how many ids one of a sample stands. */
    public long oneIn() {
        return ALL / length;
    }

    /** Picks those of some rows that have such an id. */
    public UnaryOperator<int[]> among(long[] ids) {
        return rows -> Arrays.stream(rows).filter(row -> contains(ids[row])).toArray();
    }
}

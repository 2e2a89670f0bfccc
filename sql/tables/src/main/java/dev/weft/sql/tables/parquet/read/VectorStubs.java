package dev.weft.sql.tables.parquet.read;

import static io.trino.spi.type.BigintType.BIGINT;
import static io.trino.spi.type.BooleanType.BOOLEAN;
import static io.trino.spi.type.IntegerType.INTEGER;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.tables.parquet.FileColumn;
import dev.weft.sql.tables.parquet.VectorHash;
import dev.weft.sql.tables.parquet.Vectors;
import dev.weft.store.FileRef;
import io.airlift.slice.Slice;
import io.airlift.slice.Slices;
import io.trino.spi.block.Block;
import io.trino.spi.block.IntArrayBlock;
import io.trino.spi.block.LongArrayBlock;
import io.trino.spi.block.RowBlock;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.type.RowType;
import java.util.List;
import java.util.Optional;

/**
 * A column that stands in for an {@code ARRAY(REAL)}: each row's {@link VectorHash}, and where its floats lie. Stubs pass
 * through filters and joins like any value, and whoever takes few of them {@linkplain Fetcher fetches} only those.
 *
 * <p>A stub opens any file to its holder. No statement can name one: only the planner brings them in.
 */
public final class VectorStubs {
    public static final RowType TYPE = RowType.from(List.of(
            RowType.field("hash", BIGINT),
            RowType.field("file", VARCHAR),
            RowType.field("compressed", BOOLEAN),
            RowType.field("page_position", BIGINT),
            RowType.field("page_length", INTEGER),
            RowType.field("row_in_page", INTEGER)));

    private static final int HASH = 0;
    private static final int FILE = 1;
    private static final int COMPRESSED = 2;
    private static final int PAGE_POSITION = 3;
    private static final int PAGE_LENGTH = 4;
    private static final int ROW_IN_PAGE = 5;

    /** The end of the field name of a column of stubs. No stored field has such a sign in its name. */
    private static final String SUFFIX = "$stub";

    private static final Block NULL_VECTOR =
            Vectors.TYPE.createBlockBuilder(null, 1).appendNull().build();

    private final List<Block> fields;

    /** A row of a block. */
    public record Vector(Block block, int row) {}

    /** A stub is NULL where the vector is, if it comes from an outer join or from a file older than its column. */
    public VectorStubs(Block stubs) {
        fields = RowBlock.getRowFieldsFromBlock(stubs);
    }

    public long hash(int row) {
        Block hashes = fields.get(HASH);
        return hashes.isNull(row) ? VectorHash.OF_NULL : BIGINT.getLong(hashes, row);
    }

    /** The vectors' hashes, as {@code BIGINT}. A hash is NULL where its stub is. */
    public Block hashes() {
        return fields.get(HASH);
    }

    /** The column to ask a {@link DataFileReader} for, in order to get stubs for this vector. */
    public static FileColumn standingFor(FileColumn vector) {
        return new FileColumn(vector.field() + SUFFIX, TYPE);
    }

    /** The vector's field, if this is the field of its stubs. */
    public static Optional<String> vectorFieldOf(String field) {
        return Optional.of(field)
                .filter(_ -> field.endsWith(SUFFIX))
                .map(_ -> field.substring(0, field.length() - SUFFIX.length()));
    }

    static Block pointingInto(VectorChunk chunk, long[] rows, Block hashes) {
        int count = rows.length;
        long[] positions = new long[count];
        int[] lengths = new int[count];
        int[] rowsInPage = new int[count];
        PageWindow.Place place = null;
        for (int index = 0, page = 0; index < count; index++) {
            if (place == null || rows[index] < chunk.firstRowOf(page) || rows[index] >= chunk.firstRowOf(page + 1)) {
                page = chunk.numberOfPageWith(rows[index]);
                place = chunk.placeOf(page);
            }
            positions[index] = place.position();
            lengths[index] = place.length();
            rowsInPage[index] = (int) (rows[index] - chunk.firstRowOf(page));
        }
        Block[] fields = new Block[TYPE.getFields().size()];
        fields[HASH] = hashes;
        fields[FILE] = RunLengthEncodedBlock.create(
                VARCHAR, Slices.utf8Slice(place.file().toString()), count);
        fields[COMPRESSED] = RunLengthEncodedBlock.create(BOOLEAN, place.compressed(), count);
        fields[PAGE_POSITION] = new LongArrayBlock(count, Optional.empty(), positions);
        fields[PAGE_LENGTH] = new IntArrayBlock(count, Optional.empty(), lengths);
        fields[ROW_IN_PAGE] = new IntArrayBlock(count, Optional.empty(), rowsInPage);
        return RowBlock.fromFieldBlocks(count, fields);
    }

    /** Fetches the vectors behind stubs. It is not thread-safe. */
    public static final class Fetcher {
        private final PageWindow window;
        private Slice fileName;
        private FileRef file;
        private PageWindow.Place place;
        private Block page;

        public Fetcher(DataFileReader.Bytes bytes) {
            window = new PageWindow(bytes);
        }

        public Vector fetch(VectorStubs stubs, int row) {
            List<Block> fields = stubs.fields;
            if (fields.get(FILE).isNull(row)) {
                return new Vector(NULL_VECTOR, 0);
            }
            Slice name = VARCHAR.getSlice(fields.get(FILE), row);
            if (!name.equals(fileName)) {
                file = FileRef.parse(name.toStringUtf8());
                fileName = name.copy();
            }
            var wanted = new PageWindow.Place(
                    file,
                    BIGINT.getLong(fields.get(PAGE_POSITION), row),
                    INTEGER.getInt(fields.get(PAGE_LENGTH), row),
                    BOOLEAN.getBoolean(fields.get(COMPRESSED), row));
            if (!wanted.equals(place)) {
                page = window.decode(wanted, 0);
                place = wanted;
            }
            return new Vector(page, INTEGER.getInt(fields.get(ROW_IN_PAGE), row));
        }
    }
}

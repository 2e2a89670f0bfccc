package dev.weft.training.input.holdout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.StoredRows;
import dev.weft.training.scoring.ScoringNodes.Chosen;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RowDigestsTest {
    private static final List<SourceColumn> COLUMNS = List.of(column("x"), column("y"));

    /** Each row is written as two letters, one for each column. */
    private final RowDigests tonight = sample(COLUMNS, "ap bp", "cq");

    private final double[] known = {1, 2, 3};

    @Test
    void aRowIsKnownOnlyIfAllItsValuesAreTheSame() {
        double[] losses = new double[6];

        int[] missing = sample(COLUMNS, "cq aq", "dp bp bp pa").copyFrom(tonight, known, losses);

        assertThat(missing).containsExactly(1, 2, 5);
        assertThat(losses).containsExactly(3, 0, 0, 2, 2, 0);
    }

    @Test
    void theSameValuesInOtherColumnsAreOtherRows() {
        assertThat(sample(COLUMNS.reversed(), "ap bp", "cq").copyFrom(tonight, known, new double[3]))
                .containsExactly(0, 1, 2);
    }

    @Test
    void filesWithoutAChosenRowAreLeftOut() {
        List<Chosen> chosen = sample(COLUMNS, "ap bp", "cp", "dp ep fp", "gp").byFile(new int[] {1, 3, 5});

        assertThat(chosen).map(Chosen::file).containsExactly(0, 2);
        assertThat(chosen).map(Chosen::positions).containsExactly(new int[] {1}, new int[] {0, 2});
    }

    private static SourceColumn column(String name) {
        return new SourceColumn(name, "varchar", SourceColumn.Kind.CATEGORY);
    }

    private static RowDigests sample(List<SourceColumn> columns, String... files) {
        var digests = new RowDigests.Builder(columns);
        for (String file : files) {
            digests.add(stored(columns, file.split(" ")));
        }
        return digests.build();
    }

    /** All values get the same hash, which must not make them the same. */
    private static RowPage stored(List<SourceColumn> columns, String[] rows) {
        ByteBuffer bytes = ByteBuffer.allocate(rows.length * (Long.BYTES + 14 * columns.size()));
        for (String row : rows) {
            bytes.putLong(1);
            row.chars()
                    .forEach(letter -> bytes.put((byte) 0).putLong(0).putInt(1).put((byte) letter));
        }
        return StoredRows.read(columns, bytes.array()).page();
    }
}

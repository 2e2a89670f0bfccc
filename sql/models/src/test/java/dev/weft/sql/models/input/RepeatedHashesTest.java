package dev.weft.sql.models.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.sql.models.input.RepeatedHashes.Buckets;
import dev.weft.training.input.SuspectFailure;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The source has a billion different rows, and every other bucket has one that is repeated. */
final class RepeatedHashesTest {
    private static final long ROWS_IN_A_WORD = 250_000;
    private static final double ROWS = 4096.0 * ROWS_IN_A_WORD;
    private static final double HELD_BYTES_MAX = 7e9;

    private final RepeatedHashes repeated = new RepeatedHashes();
    private int scans;
    private int failures;

    @Test
    void hashesThatDoNotFitInMemoryAreSearchedInRanges() {
        repeated.search("hashes", this::rowsOf, ROWS, HELD_BYTES_MAX);
        assertThat(List.of(scans, failures)).containsExactly(10, 0);
        assertThat(hashes()).allMatch(hash -> repeated.all().contains(hash) == (hash % 2 == 0));
    }

    @Test
    void aWrongGuessOfTheSourcesSizeCostsOneScan() {
        repeated.search("hashes", this::rowsOf, 1000 * ROWS, HELD_BYTES_MAX);
        assertThat(List.of(scans, failures)).containsExactly(11, 0);

        var other = new RepeatedHashes();
        other.search("hashes", this::rowsOf, 1, HELD_BYTES_MAX);
        assertThat(failures).isOne();
        assertThat(other.all().bits()).isEqualTo(repeated.all().bits());
    }

    @Test
    void aSourceThatIsTooLargeInItselfFailsSoon() {
        assertThatThrownBy(() -> repeated.search("hashes", _ -> overTheLimit(), 1, HELD_BYTES_MAX))
                .isInstanceOf(SuspectFailure.class);
        assertThat(failures).isEqualTo(3);
    }

    @Test
    void rowsThatDoNotFitInMemoryAreNumberedInPartsThatHaveEachRowOnce() {
        repeated.search("hashes", this::rowsOf, ROWS, HELD_BYTES_MAX);
        List<Buckets> parts = repeated.parts(HELD_BYTES_MAX);

        assertThat(parts).hasSize(8);
        assertThat(repeated.parts(Double.POSITIVE_INFINITY)).hasSize(1);
        assertThat(hashes())
                .allMatch(hash ->
                        parts.stream().filter(part -> part.contains(hash)).count() == (hash % 2 == 0 ? 1 : 0));
    }

    private static LongStream hashes() {
        return new SplittableRandom(1).longs(10_000);
    }

    /** This engine has room for an eighth of the hashes. */
    private List<List<Object>> rowsOf(String sql) {
        scans++;
        MatchResult range = Pattern.compile("BETWEEN (\\d+) AND (\\d+)")
                .matcher(sql)
                .results()
                .findFirst()
                .orElseThrow();
        List<List<Object>> rows = LongStream.rangeClosed(Long.parseLong(range.group(1)), Long.parseLong(range.group(2)))
                .mapToObj(word -> List.<Object>of(word, 0x5555_5555_5555_5555L, ROWS_IN_A_WORD))
                .toList();
        return rows.size() > 512 ? overTheLimit() : rows;
    }

    private List<List<Object>> overTheLimit() {
        failures++;
        throw new SuspectFailure("The query exceeds its memory", true, null);
    }
}

package dev.weft.acceptance.tables;

import dev.weft.acceptance.tables.PlainClient.Exchange;
import dev.weft.harness.LocalCluster;
import dev.weft.harness.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/**
 * The short path and shared answers change no answer and no error. For a longer search, give -Dstatements.first=SEED and
 * -Dstatements.count=N.
 */
final class RandomLookupsTest {
    private static final int STATEMENTS_PER_FORM = 5;

    @Test
    void aLookupGivesWhatAnOrdinaryQueryGives() {
        try (Sql sql = LocalCluster.shared().connectToNewSchema("random_lookups")) {
            sql.execute("""
                    CREATE TABLE items AS
                    SELECT id, id % 7 kind, 'item ' || CAST(id AS varchar) name, if(id % 2 = 1, CAST(id AS varchar)) note
                    FROM UNNEST(sequence(1, 20)) t(id)""");
        }
        PlainClient sharing = new PlainClient(
                        LocalCluster.shared().server(1), Map.of("User-Agent", "Trino Python Client/0.336.0"))
                .with("User", "ann")
                .with("Catalog", "weft")
                .with("Schema", "random_lookups");
        PlainClient direct = sharing.with("Session", "result_sharing=false");
        PlainClient ordinary = sharing.with("Session", "result_sharing=false,small_queries_on_gateway=true");
        long first = Long.getLong("statements.first", 1);

        SoftAssertions.assertSoftly(softly -> {
            List<Exchange> directly = new ArrayList<>();
            for (long seed = first; seed < first + Long.getLong("statements.count", 40); seed++) {
                var lookup = new RandomLookup(seed);
                for (int statements = 0; statements < STATEMENTS_PER_FORM; statements++) {
                    String text = lookup.nextStatement();
                    PlainClient.Outcome expected = ordinary.run(text).outcome();
                    directly.add(direct.run(text));
                    softly.assertThat(List.of(directly.getLast(), sharing.run(text), sharing.run(text)))
                            .as("seed %d: %s", seed, text)
                            .extracting(Exchange::outcome)
                            .containsOnly(expected);
                }
            }
            softly.assertThat(directly).as("some took the short path").anyMatch(exchange -> !exchange.computed());
            softly.assertThat(directly)
                    .as("some failed")
                    .anyMatch(exchange -> !exchange.outcome().error().isEmpty());
        });
    }
}

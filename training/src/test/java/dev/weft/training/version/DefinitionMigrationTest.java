package dev.weft.training.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.cluster.catalog.Transaction;
import dev.weft.store.FileId;
import dev.weft.store.FileRef;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.Models;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DefinitionMigrationTest {
    private static final FileRef ENCODING = new FileRef(new FileId(1, 1), 0, 4, 0, false);
    private static final SourceQuery QUERY = new SourceQuery("SELECT 1", "weft", "main", "test");

    @ParameterizedTest
    @CsvSource({"learning_rate, 5", "3, 2"})
    void aVersionGoesOnPredictingByARateThatWasAlteredAfterIt(String factor, double rateOfTheRecipe) {
        String program =
                "w[0] AS (constant_blocks(1, 1, 1)), w[i:1...] AS (w[i-1] + learning_rate), p[i:1...] AS (%s * matmul(features[i], w[i-1])) PREDICT p[i]"
                        .formatted(factor);
        Model then = new Model(
                "m",
                "id",
                Instant.EPOCH,
                ModelDefinition.of(Map.of("learning_rate", 2.0), QUERY, Optional.of(program)),
                new Model.Inputs(ENCODING, 1, 1, 10, 0));
        Model now = then.withDefinition(then.definition().altered(Map.of("learning_rate", 5.0)));
        var recipe = new TrainingRecipe(
                -1,
                then,
                new FrozenQuery(QUERY, "", List.of(), List.of(), 0, 0, Optional.empty(), Set.of(), Optional.empty()));
        Transaction stored = Models.put(Transaction.on(Snapshot.EMPTY), now)
                .put(Versions.recipeKey(now, recipe), recipe)
                .build();

        Transaction.Put migrated = new Migration(List.of(DefinitionMigration::defineNext))
                .upToDate(2, stored.puts())
                .getLast();

        assertThat(migrated.roots()).containsExactly(ENCODING.toString());
        assertThat(Json.read(migrated.json(), TrainingRecipe.class)
                        .model()
                        .options()
                        .learningRate())
                .isEqualTo(rateOfTheRecipe);
    }
}

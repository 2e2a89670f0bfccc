package dev.weft.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.fuzz.Fuzzer;
import dev.weft.sql.models.syntax.ModelParser;
import dev.weft.sql.models.syntax.ModelPrinter;
import dev.weft.sql.models.syntax.ModelStatement;
import dev.weft.sql.spi.syntax.Excerpt;
import dev.weft.sql.tables.access.syntax.AccessParser;
import dev.weft.sql.tables.accounts.PasswordHash;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.model.ModelException;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.TrinoException;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StatementsFuzzTest {
    private static final SourceQuery SOURCE = new SourceQuery("SELECT 1", "weft", "main", "ann");

    @Test
    void aboutModels() throws Exception {
        Fuzzer.ofText(
                        "model statements",
                        "CREATE MODEL late WITH (label = 'was_late', id = 'id', hidden = ARRAY[2048, 16], activation = 'relu', optimizer = 'adam', learning_rate = 1e-3, batch_size = 512, seed = -7) AS SELECT a, 'it''s' FROM t -- why\n WHERE (b < 2)",
                        "CREATE OR REPLACE MODEL \"a b\" WITH (label = 'y', class_weights = MAP(ARRAY['a', 'b'], ARRAY[1, 2.5]), dropout = 0.1, weight_decay = .01, standardize = false, keep_versions = 3) AS SELECT * FROM t;",
                        "CREATE MODEL m WITH (label = 'y', task = 'regression', geometry = 'block = 128, nodes = 8, layout = pipeline') AS SELECT x, y FROM t",
                        "CREATE MODEL IF NOT EXISTS weft.m WITH (batch_size = 8) AS TABLE t USING RECURSIVE w[0] AS (SELECT /* all */ r, c, m FROM x) LOSS w[i]",
                        "ALTER MODEL m SET PROPERTIES learning_rate = 0.5, keep_versions = 1_000",
                        "TRAIN MODEL m FOR 1000 ITERATIONS WITH (commit_every = 10, nodes = 4, wait = true)",
                        "TRAIN MODEL m FOR INTERVAL '8.5' HOUR",
                        "EXPLAIN ANALYZE (FORMAT JSON) TRAIN MODEL m TO VERSION 5000",
                        "EXPLAIN (TYPE LOGICAL) TRAIN MODEL m",
                        "STOP TRAINING m",
                        "SHOW CREATE MODEL m",
                        "CREATE MODEL m WITH (label = 'y', holdout = 'd > 3') TRANSFORM (ln(x) AS l, y) AS SELECT x, y, d FROM t",
                        "CREATE OR REPLACE MODEL trial CLONE m FOR VERSION AS OF 'published' WITH (learning_rate = 0.1)",
                        "ALTER MODEL m SET TAG audit TO VERSION 15",
                        "ALTER MODEL m RESTORE VERSION 'audit'",
                        "DROP MODEL IF EXISTS m")
                .refusingWith(List.of(TrinoException.class, ModelException.class))
                .run(input -> {
                    if (ModelParser.parse(new String(input, UTF_8)).orElse(null)
                            instanceof ModelStatement.CreateModel create) {
                        ModelDefinition definition = define(create);
                        // What SHOW CREATE MODEL prints must define the same model.
                        var again = (ModelStatement.CreateModel)
                                ModelParser.parse(ModelPrinter.createModel(create.model(), definition))
                                        .orElseThrow();
                        assertThat(again.model()).isEqualTo(create.model());
                        assertThat(define(again).options()).isEqualTo(definition.options());
                    }
                });
    }

    @Test
    void aboutAccess() throws Exception {
        Fuzzer.ofText(
                        "access statements",
                        "CREATE USER IF NOT EXISTS \"ann@example\" WITH PASSWORD 'it''s a secret'",
                        "ALTER USER ann SET PASSWORD HASH '"
                                + PasswordHash.decoy().text() + "'",
                        "GRANT SELECT, INSERT ON TABLE weft.shop.\"pay\" TO USER ann, ROLE clerks",
                        "REVOKE ALL PRIVILEGES ON MODEL late FROM public;",
                        "GRANT CREATE ON CATALOG weft TO ann",
                        "GRANT clerks, staff TO ann",
                        "SHOW GRANTS ON SCHEMA shop",
                        "DROP ROLE IF EXISTS clerks")
                .refusingWith(List.of(TrinoException.class))
                .run(input -> AccessParser.parse(new String(input, UTF_8), "main"));
    }

    private static ModelDefinition define(ModelStatement.CreateModel create) {
        return ModelDefinition.of(create.options(), SOURCE, create.program().map(Excerpt::text))
                .transforming(create.transform().map(Excerpt::text));
    }
}

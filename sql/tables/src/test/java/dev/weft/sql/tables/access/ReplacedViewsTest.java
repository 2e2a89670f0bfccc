package dev.weft.sql.tables.access;

import static io.trino.spi.type.BigintType.BIGINT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Migration;
import dev.weft.cluster.catalog.Transaction.Put;
import dev.weft.sql.tables.accounts.Accounts;
import dev.weft.sql.tables.accounts.Privilege;
import dev.weft.sql.tables.accounts.Rights;
import dev.weft.sql.tables.catalog.Relation;
import dev.weft.sql.tables.catalog.Tables;
import io.trino.spi.connector.ConnectorViewDefinition;
import io.trino.spi.connector.SchemaTableName;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class ReplacedViewsTest {
    private static final String KEY = Tables.key(new SchemaTableName("main", "v"));
    private static final Rights ANNS = new Rights(
            1,
            Optional.of("ann"),
            7,
            Map.of("cat", Set.of(Privilege.SELECT)),
            Optional.empty(),
            Optional.empty(),
            false,
            Map.of(),
            0);

    @Test
    void aStoredViewPassesToItsReplacerAndKeepsItsGrants() {
        Rights rights = migrated(Optional.of("admin"));

        assertThat(rights.owner()).contains("admin");
        assertThat(rights.grants()).isEqualTo(ANNS.grants());
    }

    @Test
    void oneThatLendsNobodyElsesRightsStays() {
        assertThat(migrated(Optional.of("Ann"))).isEqualTo(ANNS);
        assertThat(migrated(Optional.empty())).isEqualTo(ANNS);
        assertThat(migrated(Optional.of(Accounts.absent("bob")))).isEqualTo(ANNS);
    }

    private static Rights migrated(Optional<String> definer) {
        Relation view = Relation.View.of(new ConnectorViewDefinition(
                "SELECT 1 x",
                Optional.empty(),
                Optional.empty(),
                List.of(new ConnectorViewDefinition.ViewColumn("x", BIGINT.getTypeId(), Optional.empty())),
                Optional.empty(),
                definer,
                definer.isEmpty(),
                List.of()));
        return new Migration(List.of(ReplacedViews::passOnNext))
                        .upToDate(3, List.of(new Put(KEY, Json.write(view), List.of()), ANNS.asRecord(Rights.key(KEY))))
                        .stream()
                        .filter(record -> record.key().equals(Rights.key(KEY)))
                        .map(record -> Json.read(record.json(), Rights.class))
                        .findFirst()
                        .orElseThrow();
    }
}

package dev.weft.sql.models.input;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.training.input.FeedException;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SourceDatabaseTest {
    private static final FrozenQuery TODAYS = new FrozenQuery(
            new SourceQuery("", "weft", "main", "ann"), Json.write(FrozenTables.NONE), List.of(), List.of(), 0);

    @Test
    void aQueryOfAnOlderReleaseIsNotTakenUpIfItsFunctionsGiveOtherBitsNow() {
        FrozenQuery older = Json.read(Json.write(TODAYS).replace(",\"portableMath\":true", ""), FrozenQuery.class);
        calling("sqrt").requireSameRows(older);
        calling("ln").requireSameRows(TODAYS);
        assertThatThrownBy(() -> calling("ln").requireSameRows(older))
                .isInstanceOf(FeedException.class)
                .hasMessageContaining("ln()");
    }

    private static SourceDatabase calling(String function) {
        var description = new InternalQueries.Description(
                List.of(), List.of(), List.of(new InternalQueries.FunctionUse(function, true)), FrozenTables.NONE);
        var database = new SourceDatabase();
        database.connect((InternalQueries) Proxy.newProxyInstance(
                InternalQueries.class.getClassLoader(),
                new Class<?>[] {InternalQueries.class},
                (_, _, _) -> description));
        return database;
    }
}

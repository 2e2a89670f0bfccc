package dev.weft.sql.models.statement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.weft.cluster.base.Json;
import dev.weft.sql.spi.query.FrozenTables;
import dev.weft.sql.spi.query.InternalQueries;
import dev.weft.training.model.ModelDefinition;
import dev.weft.training.source.FrozenQuery;
import dev.weft.training.source.SourceQuery;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class DerivationsTest {
    @Test
    void aPassingFaultIsNoAnswer() {
        assertThatThrownBy(() -> changedAfter(StandardErrorCode.REMOTE_HOST_GONE))
                .isInstanceOf(TrinoException.class);
    }

    @Test
    void aTransformThatNoLongerRunsLeavesTheColumnsInDoubt() {
        assertThat(changedAfter(StandardErrorCode.COLUMN_NOT_FOUND)).isEmpty();
    }

    private static Optional<Set<String>> changedAfter(StandardErrorCode failure) {
        InternalQueries failing = Reflection.newProxy(InternalQueries.class, (_, method, _) -> {
            if (method.getName().equals("causesOf")) {
                return List.of();
            }
            throw new TrinoException(failure, "it failed");
        });
        ModelDefinition old = over("TABLE a");
        var tables = new FrozenQuery(old.source(), Json.write(FrozenTables.NONE), List.of(), List.of(), 0);
        return new Derivations(failing, tables)
                .changedBetween(old, old.transforming(Optional.of("-x AS x, y")), List.of());
    }

    private static ModelDefinition over(String query) {
        return ModelDefinition.of(
                Map.of("label", "y"), new SourceQuery(query, "weft", "main", "ann"), Optional.empty());
    }
}

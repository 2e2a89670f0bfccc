package dev.weft.sql.models.input;

import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.model.Models;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ArgumentSpecification;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The {@code model => 'name'} of a table function. */
public final class ModelArgument {
    public static final ArgumentSpecification SPECIFICATION = Arguments.required("MODEL", VARCHAR);

    private ModelArgument() {}

    /** @param use {@link TableGuard#SCORES} or {@link TableGuard#BATCHES} */
    public static Model resolve(
            Map<String, Argument> arguments, Snapshot snapshot, ConnectorAccessControl accessControl, String use) {
        String name = Arguments.text(arguments, SPECIFICATION.getName())
                .orElseThrow(() -> ModelException.invalid("The model's name cannot be NULL"));
        Model model = Models.get(snapshot, name);
        accessControl.checkCanSelectFromColumns(
                null, new SchemaTableName(model.name(), use), Optional.empty(), Set.of());
        return model;
    }
}

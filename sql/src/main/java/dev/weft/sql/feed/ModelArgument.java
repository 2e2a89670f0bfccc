package dev.weft.sql.feed;

import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.access.TableGuard;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.model.ModelException;
import dev.weft.trainer.model.Models;
import io.airlift.slice.Slice;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.SchemaTableName;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ScalarArgument;
import io.trino.spi.function.table.ScalarArgumentSpecification;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The {@code model => 'name'} of a table function. */
public final class ModelArgument {
    public static final ScalarArgumentSpecification SPECIFICATION =
            ScalarArgumentSpecification.builder().name("MODEL").type(VARCHAR).build();

    private ModelArgument() {}

    /** @param use {@link TableGuard#SCORES} or {@link TableGuard#BATCHES} */
    public static Model resolve(
            Map<String, Argument> arguments, Snapshot snapshot, ConnectorAccessControl accessControl, String use) {
        if (!(((ScalarArgument) arguments.get(SPECIFICATION.getName())).getValue() instanceof Slice name)) {
            throw ModelException.invalid("The model's name cannot be NULL");
        }
        Model model = Models.get(snapshot, name.toStringUtf8());
        accessControl.checkCanSelectFromColumns(
                null, new SchemaTableName(model.name(), use), Optional.empty(), Set.of());
        return model;
    }
}

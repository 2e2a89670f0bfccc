package dev.weft.sql.score;

import static io.trino.spi.function.table.ReturnTypeSpecification.GenericTable.GENERIC_TABLE;
import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.access.TableGuard;
import dev.weft.sql.extension.StatementScope;
import dev.weft.sql.extension.TableFunction;
import dev.weft.sql.feed.ModelArgument;
import dev.weft.sql.feed.UserErrors;
import dev.weft.trainer.model.Model;
import dev.weft.trainer.score.Scorers.Subject;
import dev.weft.trainer.version.Versions;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.AbstractConnectorTableFunction;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ScalarArgument;
import io.trino.spi.function.table.ScalarArgumentSpecification;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.function.table.TableArgumentSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/** A function of {@code (model, input, version)}. The version is fixed here, from the statement's one snapshot. */
abstract class ScoringFunction extends AbstractConnectorTableFunction implements TableFunction {
    static final String INPUT = "INPUT";
    private static final String VERSION = "VERSION";

    ScoringFunction(String name, TableArgumentSpecification.Builder input, String description) {
        super(
                SCHEMA,
                name,
                List.of(
                        ModelArgument.SPECIFICATION,
                        input.name(INPUT).build(),
                        ScalarArgumentSpecification.builder()
                                .name(VERSION)
                                .type(BIGINT)
                                .defaultValue(null)
                                .build()),
                GENERIC_TABLE,
                description);
    }

    abstract TableFunctionAnalysis analyze(Subject subject, TableArgument input);

    @Override
    public final TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        return UserErrors.reported(() -> {
            Snapshot snapshot = StatementScope.of(transaction).snapshot();
            Model model = ModelArgument.resolve(arguments, snapshot, accessControl, TableGuard.SCORES);
            OptionalLong version = ((ScalarArgument) arguments.get(VERSION)).getValue() instanceof Long number
                    ? OptionalLong.of(number)
                    : OptionalLong.empty();
            return analyze(
                    new Subject(model, Versions.get(snapshot, model, version)), (TableArgument) arguments.get(INPUT));
        });
    }
}

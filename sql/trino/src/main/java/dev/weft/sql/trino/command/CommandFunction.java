package dev.weft.sql.trino.command;

import static io.trino.spi.StandardErrorCode.AUTOCOMMIT_WRITE_CONFLICT;
import static io.trino.spi.type.VarcharType.VARCHAR;

import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.Command;
import dev.weft.sql.spi.statement.ResultRows;
import dev.weft.sql.tables.connector.scope.ConnectorScope;
import io.trino.spi.TrinoException;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorSplit;
import io.trino.spi.connector.ConnectorTableCredentials;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.ReturnTypeSpecification;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.function.table.TableFunctionSplitProcessor;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** Shows the rows of a command as the result of a table function, without holding one of Trino's threads meanwhile. */
public final class CommandFunction extends TableFunction<Commands.Call> implements TableFunctionProcessorProvider {
    static final List<String> ARGUMENTS = List.of("STATEMENT", "CATALOG_NAME", "SCHEMA_NAME");

    private final Commands commands;

    public CommandFunction(Commands commands) {
        super(
                Command.ROUTINE,
                Commands.Call.class,
                ARGUMENTS.stream()
                        .map(name -> Arguments.required(name, VARCHAR))
                        .toList(),
                ReturnTypeSpecification.GenericTable.GENERIC_TABLE,
                "Runs one of Weft's own statements");
        this.commands = commands;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl access) {
        List<String> values = ARGUMENTS.stream()
                .map(name -> Arguments.text(arguments, name).orElse(null))
                .toList();
        Command command = commands.parse(values.get(0));
        Optional<ConnectorScope> shared =
                Optional.of((ConnectorScope) transaction).filter(ConnectorScope::spansStatements);
        if (shared.isPresent() && !command.onlyReads()) {
            throw new TrinoException(
                    AUTOCOMMIT_WRITE_CONFLICT,
                    "This statement writes, so it cannot run inside a transaction; end that, or switch auto-commit on");
        }
        List<Descriptor.Field> fields = command.columns().stream()
                .map(column -> new Descriptor.Field(column.getName(), Optional.of(column.getType())))
                .toList();
        commands.announce(session, command);
        return TableFunctionAnalysis.builder()
                .returnedType(new Descriptor(fields))
                .handle(Commands.Call.of(values.get(0), values.get(1), values.get(2), shared))
                .build();
    }

    @Override
    protected TableFunctionProcessorProvider processors(Commands.Call handle) {
        return this;
    }

    @Override
    public TableFunctionSplitProcessor getSplitProcessor(
            ConnectorSession session,
            ConnectorTableFunctionHandle handle,
            Optional<ConnectorTableCredentials> credentials,
            ConnectorSplit split) {
        Commands.Call call = (Commands.Call) handle;
        CompletableFuture<List<List<Object>>> result = commands.start(session, call);
        AtomicBoolean delivered = new AtomicBoolean();
        return () -> {
            if (!result.isDone()) {
                return TableFunctionProcessorState.Blocked.blocked(result.handle((_, _) -> null));
            }
            List<List<Object>> rows = Commands.await(result);
            if (delivered.getAndSet(true) || rows.isEmpty()) {
                return TableFunctionProcessorState.Finished.FINISHED;
            }
            return TableFunctionProcessorState.Processed.produced(ResultRows.toPage(
                    commands.parse(call.sql()).columns().stream()
                            .map(ColumnMetadata::getType)
                            .toList(),
                    rows));
        };
    }
}

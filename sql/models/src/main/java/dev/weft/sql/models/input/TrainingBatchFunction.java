package dev.weft.sql.models.input;

import static io.trino.spi.function.table.ReturnTypeSpecification.GenericTable.GENERIC_TABLE;
import static io.trino.spi.function.table.TableFunctionProcessorState.Finished.FINISHED;
import static io.trino.spi.function.table.TableFunctionProcessorState.Processed.produced;
import static io.trino.spi.type.BigintType.BIGINT;

import dev.weft.cluster.base.Json;
import dev.weft.cluster.catalog.Snapshot;
import dev.weft.sql.models.input.cells.ScalarForm;
import dev.weft.sql.spi.function.Arguments;
import dev.weft.sql.spi.function.Processors;
import dev.weft.sql.spi.function.TableFunction;
import dev.weft.sql.spi.statement.StatementScope;
import dev.weft.sql.tables.access.Access;
import dev.weft.sql.tables.access.Permissions;
import dev.weft.sql.tables.access.TableGuard;
import dev.weft.sql.tables.audit.InnerReads;
import dev.weft.store.Store;
import dev.weft.training.encoding.Encoding;
import dev.weft.training.input.spool.ClusterFeeds;
import dev.weft.training.model.Model;
import dev.weft.training.model.ModelException;
import dev.weft.training.version.TrainingRecipe;
import dev.weft.training.version.Versions;
import io.trino.spi.Page;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.connector.ConnectorAccessControl;
import io.trino.spi.connector.ConnectorSession;
import io.trino.spi.connector.ConnectorTransactionHandle;
import io.trino.spi.function.table.Argument;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.Descriptor;
import io.trino.spi.function.table.TableFunctionAnalysis;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.spi.function.table.TableFunctionProcessorState;
import io.trino.spi.function.table.TableFunctionSplitProcessor;
import io.trino.spi.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** {@code training_batch(model, iteration)}: the position and id of each example of a committed iteration. */
public final class TrainingBatchFunction extends TableFunction<TrainingBatchFunction.Handle> {
    private static final String ITERATION = "ITERATION";

    /** @param recipe as JSON */
    public record Handle(String recipe, long iteration, Type idType) implements ConnectorTableFunctionHandle {}

    private final Store store;
    private final Access access;
    private final ClusterFeeds feeds;
    private final Function<String, Type> types;

    TrainingBatchFunction(Store store, Access access, ClusterFeeds feeds, Function<String, Type> types) {
        super(
                "training_batch",
                Handle.class,
                List.of(ModelArgument.SPECIFICATION, Arguments.required(ITERATION, BIGINT)),
                GENERIC_TABLE,
                "Lists the examples that one iteration was trained on");
        this.store = store;
        this.access = access;
        this.feeds = feeds;
        this.types = types;
    }

    @Override
    public TableFunctionAnalysis analyze(
            ConnectorSession session,
            ConnectorTransactionHandle transaction,
            Map<String, Argument> arguments,
            ConnectorAccessControl accessControl) {
        return UserErrors.reported(() -> {
            Snapshot snapshot = StatementScope.of(transaction).snapshot();
            Model model = ModelArgument.resolve(arguments, snapshot, accessControl, TableGuard.BATCHES);

            Long iteration = Arguments.value(arguments, ITERATION, Long.class).orElse(null);
            TrainingRecipe recipe = Optional.ofNullable(iteration)
                    .filter(number -> number >= 1)
                    .flatMap(number -> Versions.recipe(snapshot, model, number))
                    .orElseThrow(() -> model.options().id().isEmpty()
                            ? withoutId(model)
                            : ModelException.invalid(
                                    "Model '%s' has no batch %d: iterations count from 1, must be committed, and are forgotten once no version of their run is kept",
                                    model.name(), iteration));
            Encoding.Id id = recipe.model().encoding(store).id().orElseThrow(() -> withoutId(model));
            Permissions.require(
                    !access.enforced()
                            || access.permissions(session.getUser(), StatementScope.of(transaction))
                                    .mayReadAgain(recipe.source()),
                    "read the source of batch %d of model %s".formatted(iteration, model.name()));
            InnerReads.note(session.getQueryId(), recipe.source().tables());
            Type idType = types.apply(feeds.idColumn(recipe.source(), id).type());
            return TableFunctionAnalysis.builder()
                    .returnedType(Descriptor.descriptor(List.of("position", "id"), List.of(BIGINT, idType)))
                    .handle(new Handle(Json.write(recipe), iteration, idType))
                    .build();
        });
    }

    @Override
    protected TableFunctionProcessorProvider processors(Handle handle) {
        return Processors.ofParts(_ -> new Processor(handle));
    }

    private static ModelException withoutId(Model model) {
        return ModelException.invalid("Model '%s' has no id option, so its batches cannot be listed", model.name());
    }

    private Page list(Handle handle) {
        TrainingRecipe recipe = Json.read(handle.recipe(), TrainingRecipe.class);
        List<Optional<String>> ids = feeds.ids(recipe.feedSpec(store), handle.iteration());
        BlockBuilder positions = BIGINT.createFixedSizeBlockBuilder(ids.size());
        BlockBuilder values = handle.idType().createBlockBuilder(null, ids.size());
        for (Optional<String> id : ids) {
            BIGINT.writeLong(positions, positions.getPositionCount());
            id.ifPresentOrElse(
                    text -> ScalarForm.of(handle.idType()).write(handle.idType(), text, values), values::appendNull);
        }
        return new Page(positions.build(), values.build());
    }

    private final class Processor implements TableFunctionSplitProcessor {
        private final BackgroundWork<Page> listing;
        private boolean listed;

        Processor(Handle handle) {
            listing = new BackgroundWork<>(Thread::startVirtualThread, () -> list(handle));
        }

        @Override
        public TableFunctionProcessorState process() {
            if (listed) {
                return FINISHED;
            }
            if (!listing.isDone()) {
                return listing.blocked();
            }
            listed = true;
            return produced(listing.result());
        }

        @Override
        public void close() {
            listing.close();
        }
    }
}

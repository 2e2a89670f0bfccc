package dev.weft.sql.trino.shortcut.direct;

import com.google.common.base.Throwables;
import dev.weft.sql.spi.function.StreamingProcessors;
import dev.weft.sql.trino.plan.FunctionFeed;
import dev.weft.sql.trino.shortcut.direct.ShortRun.Step;
import io.airlift.concurrent.MoreFutures;
import io.trino.connector.CatalogHandle;
import io.trino.metadata.TableFunctionHandle;
import io.trino.spi.Page;
import io.trino.spi.function.table.ConnectorTableFunctionHandle;
import io.trino.spi.function.table.TableFunctionProcessorProvider;
import io.trino.sql.PlannerContext;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.plan.TableFunctionNode;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Gives a few rows to a streaming table function, such as {@code predict}. */
record FunctionStep(
        Step source,
        TableFunctionProcessorProvider processors,
        CatalogHandle catalog,
        ConnectorTableFunctionHandle handle,
        FunctionFeed.Channels channels,
        int[] wanted)
        implements Step {
    private static final int ROWS_MAX = 100;

    /** @param source makes the step below, with the given columns */
    static Step of(
            TableFunctionNode node, List<Symbol> wanted, PlannerContext planner, Function<List<Symbol>, Step> source) {
        TableFunctionHandle function = node.getHandle();
        if (!(planner.getFunctionManager().getTableFunctionProcessorProvider(function)
                instanceof StreamingProcessors processors)) {
            throw new ShortRun.TooMuch();
        }
        List<Symbol> proper = node.getProperOutputs();
        List<Symbol> required = node.getTableArgumentProperties().getFirst().requiredColumns();
        List<Symbol> passed =
                wanted.stream().filter(symbol -> !proper.contains(symbol)).toList();
        List<Symbol> input =
                Stream.concat(required.stream(), passed.stream()).distinct().toList();
        return new FunctionStep(
                source.apply(input),
                processors,
                function.catalogHandle(),
                function.functionHandle(),
                new FunctionFeed.Channels(
                        Steps.channelsOf(required, input), proper.size(), Steps.channelsOf(passed, input)),
                Steps.channelsOf(
                        wanted, Stream.concat(proper.stream(), passed.stream()).toList()));
    }

    @Override
    public void produce(ShortRun run, Consumer<Page> out) {
        Iterator<Page> pages = run.collect(source, ROWS_MAX).iterator();
        try (var feed = new FunctionFeed(
                channels, () -> processors.getDataProcessor(run.session.toConnectorSession(catalog), handle), true)) {
            while (!feed.isFinished()) {
                if (feed.needsInput() && pages.hasNext()) {
                    feed.addInput(pages.next());
                } else if (feed.needsInput()) {
                    feed.finish();
                }
                if (feed.getOutput() instanceof Page page && page.getPositionCount() > 0) {
                    out.accept(page.getColumns(wanted));
                }
                MoreFutures.getFutureValue(feed.isBlocked());
            }
        } catch (Exception e) {
            Throwables.throwIfUnchecked(e);
            throw new IllegalStateException(e);
        }
    }
}

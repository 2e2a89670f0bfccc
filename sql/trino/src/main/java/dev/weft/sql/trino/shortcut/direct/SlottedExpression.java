package dev.weft.sql.trino.shortcut.direct;

import com.google.common.collect.Maps;
import io.trino.operator.project.PageProjection;
import io.trino.operator.project.SelectedPositions;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.block.RunLengthEncodedBlock;
import io.trino.spi.connector.SourcePage;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Lambda;
import io.trino.sql.ir.Let;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.iterative.rule.LambdaCaptureDesugaringRewriter;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * An expression that the engine has compiled as it does a query's. Its slots are columns to it, so one class serves all values.
 *
 * @param inputs where each of its channels comes from
 */
record SlottedExpression(Supplier<PageProjection> compiled, List<BiFunction<ShortRun, Page, Block>> inputs) {
    /** @param columns those of the pages on which it will be evaluated */
    static SlottedExpression of(Expression expression, List<Symbol> columns, PageFunctionCompiler compiler) {
        List<Symbol> used = List.copyOf(SymbolsExtractor.extractUnique(expression));
        Set<Symbol> taken = new HashSet<>(used);
        IrUtils.preOrder(expression).forEach(part -> {
            if (part instanceof Lambda lambda) {
                taken.addAll(lambda.arguments());
            } else if (part instanceof Let let) {
                taken.add(let.name());
            }
        });
        var symbols = new SymbolAllocator(taken);
        Expression plain = EagerOperands.in(LambdaCaptureDesugaringRewriter.rewrite(expression, symbols), symbols);
        return new SlottedExpression(
                compiler.compileProjection(plain, Maps.toMap(used, used::indexOf), Optional.empty()),
                used.stream().map(symbol -> input(symbol, columns)).toList());
    }

    Block evaluate(ShortRun run, Page page) {
        Block[] blocks = new Block[inputs.size()];
        Arrays.setAll(blocks, channel -> inputs.get(channel).apply(run, page));
        int rows = page.getPositionCount();
        PageProjection projection = compiled.get();
        return projection.project(
                run.connectorSession,
                projection.getInputChannels().getInputChannels(SourcePage.create(new Page(rows, blocks))),
                SelectedPositions.positionsRange(0, rows));
    }

    private static BiFunction<ShortRun, Page, Block> input(Symbol symbol, List<Symbol> columns) {
        if (Slots.isSlot(symbol)) {
            int slot = Slots.numberOf(symbol);
            return (run, page) -> RunLengthEncodedBlock.create(
                    symbol.type(), run.slots.get(slot).value(), page.getPositionCount());
        }
        int channel = columns.indexOf(symbol);
        return (_, page) -> page.getBlock(channel);
    }
}

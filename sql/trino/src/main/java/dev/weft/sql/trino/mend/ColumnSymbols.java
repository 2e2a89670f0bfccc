package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.sql.analyzer.Field;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import java.lang.invoke.MethodHandle;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * A repeatable query breaks ties by the names of its symbols. Columns such as {@code x_1} and {@code x_2} get one name, which is
 * numbered in the order of their making. So a table's symbols are made in the order of its columns' names.
 */
public final class ColumnSymbols {
    private static final ScopedValue<Map<Field, Symbol>> MADE = ScopedValue.newInstance();

    private ColumnSymbols() {}

    static Object inOrderOfNames(
            Collection<Field> columns, SymbolAllocator symbols, ScopedValue.CallableOp<Object, Throwable> planScan)
            throws Throwable {
        Map<Field, Symbol> made = new HashMap<>();
        columns.stream()
                .sorted(Comparator.comparing(column -> column.getName().orElse("")))
                .forEachOrdered(column -> made.put(column, symbols.newSymbol(column)));
        return ScopedValue.where(MADE, made).call(planScan);
    }

    @Fault(
            is =
                    "Which tied rows a source takes depends on the order of its table's columns, if their names differ only in a number",
            cure = "Their symbols are numbered in the order of those names",
            test = "`feed/tied-rows`")
    @Mend("sql/planner/SymbolAllocator.newSymbol")
    public static Symbol symbolOf(MethodHandle original, SymbolAllocator symbols, Field column) throws Throwable {
        return MADE.isBound() && MADE.get().remove(column) instanceof Symbol made
                ? made
                : (Symbol) original.invokeExact(symbols, column);
    }
}

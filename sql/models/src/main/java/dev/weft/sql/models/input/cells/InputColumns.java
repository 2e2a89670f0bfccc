package dev.weft.sql.models.input.cells;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.weft.sql.tables.parquet.read.VectorStubs;
import dev.weft.store.Store;
import dev.weft.training.encoding.Cells;
import dev.weft.training.encoding.EncodingMemory;
import dev.weft.training.encoding.RowPage;
import dev.weft.training.encoding.SourceColumn;
import dev.weft.training.encoding.SourceColumn.Kind;
import io.trino.spi.Page;
import io.trino.spi.block.Block;
import io.trino.spi.function.table.TableArgument;
import io.trino.spi.type.ArrayType;
import io.trino.spi.type.MapType;
import io.trino.spi.type.RowType;
import io.trino.spi.type.Type;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The columns that a table function takes from its input. It travels in the function's handle.
 *
 * @param positions where each is among all of the input's columns
 */
public record InputColumns(List<String> names, List<Type> types, List<Integer> positions) {
    /** Finds columns by name. A column without a name goes by the name under which Trino shows it. */
    public static InputColumns select(TableArgument input, List<String> wanted) {
        List<RowType.Field> fields = input.getRowType().getFields();
        List<SourceColumn> all = IntStream.range(0, fields.size())
                .mapToObj(field -> describe(
                        fields.get(field).getName().orElse("_col" + field),
                        fields.get(field).getType()))
                .toList();
        List<Integer> positions =
                wanted.stream().map(SourceColumn.positionsIn(all)::applyAsInt).toList();
        return new InputColumns(
                wanted,
                positions.stream()
                        .map(position -> fields.get(position).getType())
                        .toList(),
                positions);
    }

    public static SourceColumn describe(String name, Type type) {
        if (type instanceof ArrayType array
                && array.getElementType() instanceof RowType step
                && step.getFields().stream().map(RowType.Field::getType).allMatch(InputColumns::isChannel)) {
            List<SourceColumn> fields = Streams.mapWithIndex(
                            step.getFields().stream(),
                            (field, at) -> describe(
                                    field.getName()
                                            .filter(given -> !given.isEmpty())
                                            .orElse("field " + (at + 1)),
                                    field.getType()))
                    .toList();
            return new SourceColumn(name, type.getDisplayName(), Kind.SERIES, fields);
        }
        return new SourceColumn(name, type.getDisplayName(), kindOf(type));
    }

    public List<SourceColumn> columns() {
        return IntStream.range(0, names.size())
                .mapToObj(column -> describe(names.get(column), types.get(column)))
                .toList();
    }

    /** What one thread needs to read the columns that come as stubs, by position. */
    public static Map<Integer, VectorStubs.Fetcher> fetchers(Set<Integer> stubs, Store store) {
        return Maps.toMap(stubs, _ -> new VectorStubs.Fetcher(store::read));
    }

    public RowPage rows(Page page) {
        return rows(page, Map.of());
    }

    /** @param fetchers for the columns that came as stubs, by position */
    public RowPage rows(Page page, Map<Integer, VectorStubs.Fetcher> fetchers) {
        List<Cells> cells = new ArrayList<>();
        for (int column = 0; column < types.size(); column++) {
            Block block = page.getBlock(column);
            cells.add(
                    fetchers.containsKey(column)
                            ? new StubCells(block, fetchers.get(column))
                            : cellsOf(types.get(column), block));
        }
        requireFit(cells, page.getPositionCount());
        return new RowPage(page.getPositionCount(), cells);
    }

    private static Cells cellsOf(Type type, Block block) {
        return type instanceof ArrayType array && array.getElementType() instanceof RowType step
                ? new StepCells(step, block)
                : new BlockCells(type, block);
    }

    private static void requireFit(List<Cells> columns, int rows) {
        List<Cells> ofAnySize = new ArrayList<>();
        long bound = 0;
        for (Cells column : columns) {
            long bytes = switch (column) {
                case BlockCells cells -> cells.heapBytesBound();
                case StepCells cells -> cells.heapBytesBound();
                default -> 0;
            };
            if (bytes > 0) {
                ofAnySize.add(column);
                bound += bytes;
            }
        }
        if (!EncodingMemory.fits(bound)) {
            EncodingMemory.requireFits(EncodingMemory.ofLongest(ofAnySize, rows));
        }
    }

    private static Kind kindOf(Type type) {
        return switch (type) {
            case ArrayType array when isNumber(array.getElementType()) -> Kind.VECTOR;
            case ArrayType array when ScalarForm.of(array.getElementType()) == ScalarForm.TEXT -> Kind.BAG;
            case MapType map when isTerm(map.getKeyType()) && isNumber(map.getValueType()) -> Kind.BAG;
            default -> ScalarForm.of(type).kind();
        };
    }

    private static boolean isNumber(Type type) {
        return ScalarForm.of(type).kind() == Kind.NUMBER;
    }

    private static boolean isChannel(Type type) {
        return !EnumSet.of(ScalarForm.TEXT, ScalarForm.UNIQUE, ScalarForm.OTHER).contains(ScalarForm.of(type));
    }

    private static boolean isTerm(Type type) {
        return ScalarForm.of(type) == ScalarForm.TEXT || ScalarForm.of(type) == ScalarForm.INTEGRAL;
    }
}

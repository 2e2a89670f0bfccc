package dev.weft.sql.trino.mend;

import static io.trino.spi.connector.StandardWarningCode.REDUNDANT_ORDER_BY;

import com.google.common.collect.MapMaker;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.tables.parquet.write.ChunkChoices;
import dev.weft.sql.trino.reflect.PrivateField;
import io.airlift.concurrent.MoreFutures;
import io.trino.execution.warnings.DefaultWarningCollector;
import io.trino.memory.QueryContext;
import io.trino.memory.context.LocalMemoryContext;
import io.trino.operator.OrderByOperator;
import io.trino.operator.TaskContext;
import io.trino.operator.exchange.ScaleWriterExchanger;
import io.trino.parquet.writer.PrimitiveColumnWriter;
import io.trino.parquet.writer.valuewriter.ValuesWriter;
import io.trino.spi.TrinoWarning;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.tree.CreateTableAsSelect;
import io.trino.sql.tree.ExplainAnalyze;
import io.trino.sql.tree.Insert;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.OrderBy;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.TableSubquery;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.format.CompressionCodec;
import org.jspecify.annotations.Nullable;

/** Lets written files be small, and keep the order of their rows. See journal/row-order.md. */
public final class WriterMends {
    /** The analyzer warns of an {@code ORDER BY} straight after marking it, and the warning does not say of which. */
    private static final ThreadLocal<Boolean> LAST_ORDER_KEPT = ThreadLocal.withInitial(() -> false);

    private WriterMends() {}

    @Fault(
            is = "Ids and times are stored plain, and all chunks of a file have one codec",
            cure = "A table's chunks take deltas and Zstandard where those pay",
            test = "`RowOrderTest`")
    @Mend("parquet/writer/valuewriter/TrinoValuesWriterFactory.dictWriterWithFallBack")
    public static ValuesWriter chooseEncoding(
            MethodHandle original,
            Object factory,
            ColumnDescriptor column,
            Object ofDictionary,
            Object ofPages,
            ValuesWriter fallback)
            throws Throwable {
        var usual = (ValuesWriter) original.invoke(factory, column, ofDictionary, ofPages, fallback);
        return ChunkChoices.CURRENT.isBound() ? ChunkChoices.CURRENT.get().values(column, usual) : usual;
    }

    @Fault.SameAs("WriterMends.chooseEncoding")
    @Mend("parquet/writer/PrimitiveColumnWriter.compress")
    public static Object chooseCodec(MethodHandle original, PrimitiveColumnWriter chunk, BytesInput page)
            throws Throwable {
        if (ChunkChoices.CURRENT.isBound()
                && chunk.getCompressionStats().compressedSize() == 0
                && ChunkChoices.CURRENT.get().prefersZstd(page)) {
            Codecs.CODEC.set(chunk, CompressionCodec.ZSTD);
            Codecs.COMPRESSOR.set(chunk, Codecs.compressor(CompressionCodec.ZSTD));
        }
        return original.invoke(chunk, page);
    }

    private static final class Codecs {
        static final PrivateField<CompressionCodec> CODEC =
                PrivateField.of(PrimitiveColumnWriter.class, "compressionCodec");
        static final PrivateField<Object> COMPRESSOR = PrivateField.of(PrimitiveColumnWriter.class, "compressor");

        static Object compressor(CompressionCodec codec) throws ReflectiveOperationException {
            var factory = Class.forName("io.trino.parquet.writer.ParquetCompressor")
                    .getMethod("getCompressor", CompressionCodec.class);
            factory.setAccessible(true);
            return factory.invoke(null, codec);
        }
    }

    @Fault(
            is = "The pages of a split are dealt to all writers in turn, so no row group has neighbouring rows",
            cure = "A split stays with one writer for many pages",
            test = "`RowOrderTest`")
    @Mend("operator/exchange/ScaleWriterExchanger.getNextWriterIndex")
    public static int stayWithWriter(MethodHandle original, ScaleWriterExchanger split) throws Throwable {
        Stay stay = Stay.OF_SPLITS.computeIfAbsent(split, _ -> new Stay());
        if (stay.pages++ % Stay.PAGES == 0) {
            // Each split begins with one writer, and each call may add one.
            for (int call = Stay.WRITERS.get(split).size(); call > 0; call--) {
                int _ = (int) original.invoke(split);
            }
            stay.writer = Math.floorMod(Stay.TURN.getAndIncrement(), Stay.WRITERS_IN_USE.get(split));
        }
        return stay.writer;
    }

    private static final class Stay {
        static final int PAGES = 128;
        static final Map<Object, Stay> OF_SPLITS = new MapMaker().weakKeys().makeMap();
        static final AtomicInteger TURN = new AtomicInteger();
        static final PrivateField<List<?>> WRITERS = PrivateField.of(ScaleWriterExchanger.class, "buffers");
        static final PrivateField<Integer> WRITERS_IN_USE = PrivateField.of(ScaleWriterExchanger.class, "writerCount");

        long pages;
        int writer;
    }

    @Fault(
            is = "`INSERT` and `CREATE TABLE AS` ignore their query's `ORDER BY`",
            cure = "They sort, and do not warn that they may not",
            test = "`RowOrderTest`")
    @Mend("sql/analyzer/Analysis.markRedundantOrderBy")
    public static void keepOrderOfWrite(MethodHandle original, Analysis analysis, OrderBy order) throws Throwable {
        boolean kept = ordersWrittenRows(analysis.getStatement(), order);
        LAST_ORDER_KEPT.set(kept);
        if (!kept) {
            original.invoke(analysis, order);
        }
    }

    @Fault.SameAs("WriterMends.keepOrderOfWrite")
    @Mend("execution/warnings/DefaultWarningCollector.add")
    public static void warnOfDroppedOrderOnly(
            MethodHandle original, DefaultWarningCollector warnings, TrinoWarning warning) throws Throwable {
        if (!warning.getWarningCode().equals(REDUNDANT_ORDER_BY.toWarningCode()) || !LAST_ORDER_KEPT.get()) {
            original.invoke(warnings, warning);
        }
    }

    @Fault(
            is = "A sort's last rows may take all of a query's memory, so the writers after it fail",
            cure = "They spill if the query holds over half of its limit",
            test = "`SortMemoryTest`")
    @Mend("operator/OrderByOperator.finish")
    public static void leaveRoomAfterSort(MethodHandle original, OrderByOperator sort) throws Throwable {
        if (sort.needsInput() && Sorts.REVOKING.get(sort).isEmpty() && Sorts.crowdsItsQuery(sort)) {
            MoreFutures.getFutureValue(sort.startMemoryRevoke());
            sort.finishMemoryRevoke();
        }
        original.invoke(sort);
    }

    private static final class Sorts {
        /** A smaller sort frees too little to be worth a file. */
        static final long SPILLED_BYTES_MIN = 1 << 20;

        static final PrivateField<Optional<?>> REVOKING = PrivateField.of(OrderByOperator.class, "finishMemoryRevoke");
        static final PrivateField<LocalMemoryContext> HELD =
                PrivateField.of(OrderByOperator.class, "revocableMemoryContext");

        /** Counts what its task's other sorts could still spill too, since they may be ending at this moment. */
        static boolean crowdsItsQuery(OrderByOperator sort) {
            TaskContext task = sort.getOperatorContext()
                    .getDriverContext()
                    .getPipelineContext()
                    .getTaskContext();
            QueryContext query = task.getQueryContext();
            long bytes = query.getUserMemoryReservation()
                    + task.getTaskMemoryContext().getRevocableMemory();
            return HELD.get(sort).getBytes() >= SPILLED_BYTES_MIN && bytes > query.getMaxUserMemory() / 2;
        }
    }

    private static boolean ordersWrittenRows(@Nullable Node statement, OrderBy order) {
        return switch (statement) {
            case Insert insert -> endsIn(insert.getQuery(), order);
            case CreateTableAsSelect create -> endsIn(create.getQuery(), order);
            case ExplainAnalyze explain -> ordersWrittenRows(explain.getStatement(), order);
            case null, default -> false;
        };
    }

    @SuppressWarnings("ReferenceEquality") // A subquery may have an equal clause.
    private static boolean endsIn(Node query, OrderBy order) {
        return switch (query) {
            case Query whole ->
                whole.getOrderBy().map(own -> own == order).orElseGet(() -> endsIn(whole.getQueryBody(), order));
            case QuerySpecification select -> select.getOrderBy().orElse(null) == order;
            case TableSubquery inBrackets -> endsIn(inBrackets.getQuery(), order);
            default -> false;
        };
    }
}

package dev.weft.sql.trino.window;

import io.trino.operator.window.FirstValueFunction;
import io.trino.operator.window.LagFunction;
import io.trino.operator.window.LastValueFunction;
import io.trino.operator.window.LeadFunction;
import io.trino.operator.window.NthValueFunction;
import io.trino.spi.block.BlockBuilder;
import io.trino.spi.function.ValueWindowFunction;
import io.trino.spi.function.WindowFunction;
import java.util.Map;

/** The five functions that take {@code IGNORE NULLS}. Each counts values from one end of a stretch of rows. */
public final class IgnoringNulls extends ValueWindowFunction {
    private static final int VALUE = 0;
    private static final int OFFSET = 1;
    private static final int DEFAULT = 2;

    private enum Search {
        FROM_START,
        FROM_END,
        BACK,
        AHEAD
    }

    private static final Map<Class<?>, Search> SEARCHES = Map.of(
            FirstValueFunction.class, Search.FROM_START,
            NthValueFunction.class, Search.FROM_START,
            LastValueFunction.class, Search.FROM_END,
            LagFunction.class, Search.BACK,
            LeadFunction.class, Search.AHEAD);

    private final ValueWindowFunction usual;
    private final Search search;
    private final int arguments;
    private final PresentValues values = new PresentValues();

    private IgnoringNulls(ValueWindowFunction usual, Search search, int arguments) {
        this.usual = usual;
        this.search = search;
        this.arguments = arguments;
    }

    /** Returns any other function as it is. */
    public static WindowFunction inPlaceOf(WindowFunction usual, int arguments) {
        Search search = SEARCHES.get(usual.getClass());
        return search == null ? usual : new IgnoringNulls((ValueWindowFunction) usual, search, arguments);
    }

    @Override
    public void reset() {
        usual.reset(windowIndex);
        values.read(windowIndex);
    }

    @Override
    public void processRow(BlockBuilder out, int start, int end, int row) {
        long offset = arguments <= OFFSET ? 1 : windowIndex.isNull(OFFSET, row) ? 0 : windowIndex.getLong(OFFSET, row);
        boolean isFramed = search == Search.FROM_START || search == Search.FROM_END;
        if (offset < 1 || (isFramed && start < 0)) {
            // There is nothing to search for. Trino knows which of these is NULL, the row itself or an error.
            usual.processRow(out, start, end, row);
            return;
        }
        int from = isFramed ? values.before(start) : search == Search.BACK ? 0 : values.before(row + 1);
        int to = isFramed ? values.before(end + 1) : search == Search.BACK ? values.before(row) : values.count();
        if (offset <= to - from) {
            boolean isForward = search == Search.FROM_START || search == Search.AHEAD;
            windowIndex.appendTo(VALUE, values.rowOf(isForward ? from + (int) offset - 1 : to - (int) offset), out);
        } else if (arguments > DEFAULT) {
            windowIndex.appendTo(DEFAULT, row, out);
        } else {
            out.appendNull();
        }
    }
}

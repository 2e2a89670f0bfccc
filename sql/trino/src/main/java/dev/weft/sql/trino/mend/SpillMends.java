package dev.weft.sql.trino.mend;

import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.operator.WorkProcessor;
import io.trino.spi.connector.LocalProperty;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.optimizations.ActualProperties;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Makes what the planner assumes of an operator hold when that operator spills. */
public final class SpillMends {
    private static final PrivateField<Boolean> LOSES_ORDER =
            PrivateField.of(ActualProperties.Builder.class, "unordered");
    private static final PrivateField<List<LocalProperty<Symbol>>> ORDER =
            PrivateField.of(ActualProperties.Builder.class, "localProperties");

    private record FromRun<T>(T row, int run) {}

    private SpillMends() {}

    /** A window whose input is in order already spills it in consecutive runs, and the planner counts on all of that order afterwards. */
    @Fault(
            is = "A window that spills mixes tied rows, whose order later windows and groupings rely on",
            cure = "A merge takes tied rows run by run",
            test = "`SpillMendsTest`, `SpilledWindowsTest`")
    @Mend("operator/WorkProcessorUtils.mergeSorted")
    @SuppressWarnings("unchecked") // The merge returns the elements that it is given.
    public static <T> WorkProcessor<T> mergeStably(
            MethodHandle original, Iterable<WorkProcessor<T>> runs, Comparator<T> order) throws Throwable {
        List<WorkProcessor<FromRun<T>>> numbered = new ArrayList<>();
        for (WorkProcessor<T> rows : runs) {
            int run = numbered.size();
            numbered.add(rows.map(row -> new FromRun<>(row, run)));
        }
        Comparator<FromRun<T>> stable = (one, other) -> {
            int byKeys = order.compare(one.row(), other.row());
            return byKeys != 0 ? byKeys : Integer.compare(one.run(), other.run());
        };
        return ((WorkProcessor<FromRun<T>>) original.invoke(numbered, stable)).map(FromRun::row);
    }

    /**
     * Each property holds within the groups of those before it. A subquery's outer columns are constant for one outer row, and would
     * pass for constant in all rows if only that grouping were struck out.
     */
    @Fault(
            is =
                    "After a correlated subquery's join, which may spill, the outer columns pass for constants, so `ORDER BY ... LIMIT` takes any rows",
            cure = "What held only within a lost order is forgotten with it",
            test = "rules")
    @Mend("sql/planner/optimizations/ActualProperties$Builder.build")
    public static ActualProperties forgetWithOrder(MethodHandle original, ActualProperties.Builder properties)
            throws Throwable {
        if (LOSES_ORDER.get(properties)) {
            properties.local(ORDER.get(properties).stream()
                    .takeWhile(property -> !property.isOrderSensitive())
                    .toList());
        }
        return (ActualProperties) original.invokeExact(properties);
    }

    /**
     * If NULL fills the table, the work stops as if it lacked memory, and a spill at that moment replaces the table that the rest
     * of the page goes to. A second call grows the table, and there is only one NULL.
     */
    @Fault(
            is = "A grouping by one `BIGINT` can lose rows if NULL fills its table just before a spill",
            cure = "The table grows at once",
            test = "`SpillMendsTest`")
    @Mend("operator/BigintGroupByHash$AddDictionaryPageWork.process")
    public static boolean addWholePage(MethodHandle original, Object work) throws Throwable {
        boolean done = (boolean) original.invoke(work);
        return done || (boolean) original.invoke(work);
    }

    @Fault.SameAs("SpillMends.addWholePage")
    @Mend("operator/BigintGroupByHash$GetDictionaryGroupIdsWork.process")
    public static boolean groupWholePage(MethodHandle original, Object work) throws Throwable {
        return addWholePage(original, work);
    }
}

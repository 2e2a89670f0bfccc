package dev.weft.sql.trino.mend;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import dev.weft.sql.spi.syntax.Tokens;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.execution.ParameterExtractor;
import io.trino.execution.QueryStateMachine;
import io.trino.execution.SqlQueryExecution;
import io.trino.execution.StageId;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spi.type.SqlTimestampWithTimeZone;
import io.trino.spi.type.TimeZoneKey;
import io.trino.sql.planner.optimizations.PlanNodeSearcher;
import io.trino.sql.planner.plan.TableFinishNode;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Prepare;
import io.trino.sql.tree.Use;
import java.lang.invoke.MethodHandle;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Mends what passes between a gateway and its clients: a session's state, requests to cancel, and the spelling of values. */
public final class ProtocolMends {
    private static final Pattern FITS_IN_A_HEADER = Pattern.compile("\\p{Graph}(\\p{Print}*\\p{Graph})?");

    private ProtocolMends() {}

    @Fault(
            is = "A client's partial cancel ends a write's input early, and the write commits what it has",
            cure = "A write ignores it",
            test = "`ProtocolTest`")
    @Mend("execution/SqlQueryExecution.cancelStage")
    public static void cancelPartsOfReadsOnly(MethodHandle original, SqlQueryExecution query, StageId stage)
            throws Throwable {
        boolean onlyReads = query.getQueryPlan()
                .filter(plan -> !PlanNodeSearcher.searchFrom(plan.getRoot())
                        .whereIsInstanceOfAny(TableFinishNode.class)
                        .matches())
                .isPresent();
        if (onlyReads) {
            original.invoke(query, stage);
        }
    }

    @Fault(
            is =
                    "`USE` puts a name into a header as it is. Other letters than ASCII's get lost there, so the client enters another schema",
            cure = "It is refused",
            test = "`ProtocolTest`")
    @Mend("execution/UseTask.execute")
    public static Object use(
            MethodHandle original, Object task, Use use, Object query, List<?> parameters, Object warnings)
            throws Throwable {
        if (!Stream.concat(use.getCatalog().stream(), Stream.of(use.getSchema()))
                .map(Identifier::getValue)
                .allMatch(FITS_IN_A_HEADER.asMatchPredicate())) {
            throw new TrinoException(
                    StandardErrorCode.NOT_SUPPORTED,
                    "Clients can USE only a name in ASCII without spaces at its ends; write this schema before each table's name instead");
        }
        return original.invoke(task, use, query, parameters, warnings);
    }

    @Fault(
            is =
                    "`PREPARE` keeps a statement in its own spelling, in which the parameters of `trim(?, ?)` change places, and `position(? IN ?)` fails",
            cure = "One with parameters is kept as it was sent",
            test = "`ProtocolTest`")
    @Mend("execution/PrepareTask.execute")
    public static ListenableFuture<?> prepare(
            MethodHandle original,
            Object task,
            Prepare prepare,
            QueryStateMachine query,
            List<?> parameters,
            Object warnings)
            throws Throwable {
        if (ParameterExtractor.extractParameters(prepare.getStatement()).isEmpty()) {
            return (ListenableFuture<?>) original.invoke(task, prepare, query, parameters, warnings);
        }
        query.addPreparedStatement(prepare.getName().getValue(), preparedIn(PrivateField.read(query, "query")));
        return Futures.immediateVoidFuture();
    }

    @Fault(
            is =
                    "A time of the hour that is repeated in autumn is sent with its zone's name alone, so clients take the second pass for the first",
            cure = "The second is sent with its offset",
            test = "`PythonTest`")
    @Mend("spi/type/SqlTimestampWithTimeZone.toString")
    public static String oneInstant(MethodHandle original, SqlTimestampWithTimeZone value) throws Throwable {
        ZonedDateTime time = Instant.ofEpochMilli(value.getEpochMillis())
                .atZone(value.getTimeZoneKey().getZoneId());
        if (time.equals(time.withEarlierOffsetAtOverlap())) {
            return (String) original.invoke(value);
        }
        // The mean times of long ago have seconds, which an offset cannot hold.
        int seconds = time.getOffset().getTotalSeconds();
        TimeZoneKey offset = TimeZoneKey.getTimeZoneKeyForOffset(seconds % 60 == 0 ? seconds / 60 : 0);
        return (String) original.invoke(SqlTimestampWithTimeZone.newInstance(
                value.getPrecision(), value.getEpochMillis(), value.getPicosOfMilli(), offset));
    }

    private static String preparedIn(String sql) {
        var tokens = new Tokens(sql);
        if (tokens.accept("EXECUTE", "IMMEDIATE")) {
            return preparedIn(tokens.expect(Tokens.Kind.STRING, "a plain text").text());
        }
        tokens.expect("PREPARE");
        tokens.next();
        tokens.expect("FROM");
        return sql.substring(tokens.peek().start());
    }
}

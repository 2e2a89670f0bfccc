package dev.weft.sql.trino.guard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.weft.sql.trino.web.QueryErrors;
import io.trino.client.QueryData;
import io.trino.client.QueryResults;
import io.trino.client.StatementStats;
import io.trino.dispatcher.DispatchQuery;
import io.trino.execution.QueryState;
import io.trino.spi.QueryId;
import io.trino.spi.StandardErrorCode;
import jakarta.ws.rs.container.ContainerRequestContext;
import jakarta.ws.rs.container.ContainerResponseContext;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

final class RestrictedQueriesTest {
    private static final QueryId ID = new QueryId("query");
    private static final String HIDDEN = "the-hidden-code";

    private final Map<QueryId, DispatchQuery> known =
            new HashMap<>(Map.of(ID, Reflection.newProxy(DispatchQuery.class, (_, _, _) -> QueryState.PLANNING)));
    private final RestrictedQueries restricted = new RestrictedQueries(id -> Optional.ofNullable(known.get(id)));

    @Test
    void theLastPageStaysCutAfterTheEngineHasForgottenItsStatement() {
        assertThat(lastPage().getError().getMessage()).contains(HIDDEN);

        restricted.add(ID, false, true);
        assertIsCut(lastPage());
        known.clear();
        assertIsCut(lastPage());
    }

    private static void assertIsCut(QueryResults page) {
        assertThat(page.getError().getErrorName()).isEqualTo("INVALID_CAST_ARGUMENT");
        assertThat(page.getError().getMessage()).doesNotContain(HIDDEN);
        assertThat(page.getStats().getPhysicalInputBytes()).isZero();
    }

    private QueryResults lastPage() {
        var page = new AtomicReference<>(new QueryResults(
                ID.id(),
                URI.create("/"),
                null,
                null,
                null,
                QueryData.NULL,
                StatementStats.builder()
                        .setState("FAILED")
                        .setProgressPercentage(OptionalDouble.empty())
                        .setRunningPercentage(OptionalDouble.empty())
                        .setPhysicalInputBytes(1226)
                        .build(),
                QueryErrors.of(StandardErrorCode.INVALID_CAST_ARGUMENT, "Cannot cast '" + HIDDEN + "' to INT"),
                List.of(),
                null,
                OptionalLong.empty()));
        restricted.filter(
                Reflection.newProxy(ContainerRequestContext.class, (_, _, _) -> "GET"),
                Reflection.newProxy(
                        ContainerResponseContext.class,
                        (_, _, arguments) ->
                                arguments == null ? page.get() : page.getAndSet((QueryResults) arguments[0])));
        return page.get();
    }
}

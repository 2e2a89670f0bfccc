package dev.weft.sql.trino.internal;

import com.google.common.base.Throwables;
import dev.weft.cluster.rpc.RemoteFailure;
import io.trino.execution.Failure;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Gives their types back to the exceptions of a query. Trino hands on a stand-in for each, which has only its class's name. */
final class QueryFailures {
    private QueryFailures() {}

    static List<RemoteFailure> causesOf(Throwable failure) {
        return Throwables.getCausalChain(failure).stream()
                .map(cause -> cause instanceof Failure standIn ? typed(standIn) : RemoteFailure.of(cause))
                .toList();
    }

    private static RemoteFailure typed(Failure standIn) {
        String type = standIn.getFailureInfo().type();
        return new RemoteFailure(withSuperclasses(type), Objects.requireNonNullElse(standIn.getMessage(), type));
    }

    private static List<String> withSuperclasses(String name) {
        try {
            Class<?> type = Class.forName(name, false, QueryFailures.class.getClassLoader());
            return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                    .map(Class::getName)
                    .toList();
        } catch (ClassNotFoundException _) {
            // It is a class of a connector for attached catalogs.
            return List.of(name);
        }
    }
}

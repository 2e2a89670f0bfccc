package dev.weft.sql.tables.audit;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Keeps the tables that a client's statement reads through the system's own queries, until its line of the log is written. */
public final class InnerReads {
    /** The id of the statement whose command this thread is running. */
    public static final ScopedValue<String> COMMAND = ScopedValue.newInstance();

    private static final Cache<String, List<String>> BY_STATEMENT =
            CacheBuilder.newBuilder().maximumSize(10_000).build();

    private InnerReads() {}

    public static void note(String queryId, List<String> tables) {
        BY_STATEMENT
                .asMap()
                .merge(
                        queryId,
                        tables,
                        (earlier, more) -> Stream.concat(earlier.stream(), more.stream())
                                .distinct()
                                .toList());
    }

    /** It does nothing outside a command, as when a schedule starts a job. */
    public static void noteForCommand(List<String> tables) {
        if (COMMAND.isBound()) {
            note(COMMAND.get(), tables);
        }
    }

    public static List<String> take(String queryId) {
        return Objects.requireNonNullElse(BY_STATEMENT.asMap().remove(queryId), List.of());
    }
}

package dev.weft.faults.client;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;
import java.util.List;
import java.util.function.Function;

/** Something to ask of a gateway. Unless it has an {@code action} of its own, its {@code text} is SQL. */
public record Statement(
        Ask ask, String subject, long argument, String text, Function<Gateway, List<List<String>>> action) {
    public Statement(Ask ask, String subject, long argument, String sql) {
        this(ask, subject, argument, sql, gateway -> gateway.query(sql));
    }

    public Statement(Ask ask, String subject, String sql) {
        this(ask, subject, Call.NO_ARGUMENT, sql);
    }

    public static Statement command(Ask ask, String subject, long argument, List<String> words) {
        return new Statement(ask, subject, argument, "weft " + String.join(" ", words), gateway -> {
            gateway.weft(words);
            return List.of();
        });
    }
}

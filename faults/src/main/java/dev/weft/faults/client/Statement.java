package dev.weft.faults.client;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;

public record Statement(Ask ask, String subject, long argument, String sql) {
    public Statement(Ask ask, String subject, String sql) {
        this(ask, subject, Call.NO_ARGUMENT, sql);
    }
}

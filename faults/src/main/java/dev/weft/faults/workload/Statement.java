package dev.weft.faults.workload;

import dev.weft.faults.record.Ask;
import dev.weft.faults.record.Event.Call;

record Statement(Ask ask, String subject, long argument, String sql) {
    Statement(Ask ask, String subject, String sql) {
        this(ask, subject, Call.NO_ARGUMENT, sql);
    }
}

package dev.weft.sql.trino.preempt;

import io.trino.sql.planner.RuleStatsRecorder;
import io.trino.sql.planner.iterative.Rule;

/** Trino's optimizer never looks whether its query has ended. It reports each rule that it tries here, so this looks for it. */
public final class CancellableRules extends RuleStatsRecorder {
    @Override
    public void record(Rule<?> rule, long nanos, boolean match) {
        TurnThread.checkpoint();
        super.record(rule, nanos, match);
    }
}

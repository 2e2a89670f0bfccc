package io.trino.sql.analyzer;

import io.trino.Session;
import io.trino.execution.warnings.WarningCollector;

/** Analyses a query as a view's is. It is in Trino's package only because {@link StatementAnalyzer} is not public. */
public final class QueryAnalyses {
    private QueryAnalyses() {}

    /** The rights to columns are noted in the result, and not checked. */
    public static void fill(Analysis analysis, Session session, StatementAnalyzerFactory analyzers) {
        analyzers
                .createStatementAnalyzer(analysis, session, WarningCollector.NOOP, CorrelationSupport.ALLOWED)
                .analyze(analysis.getStatement());
    }
}

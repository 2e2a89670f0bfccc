package io.trino.sql.analyzer;

import io.trino.Session;
import io.trino.execution.warnings.WarningCollector;
import io.trino.sql.tree.Query;
import java.util.Map;

/** Analyses a query as a view's is. It is in Trino's package only because {@link StatementAnalyzer} is not public. */
public final class QueryAnalyses {
    private QueryAnalyses() {}

    /** The rights to columns are noted in the result, and not checked. */
    public static Analysis of(Query query, Session session, StatementAnalyzerFactory analyzers) {
        var analysis = new Analysis(query, Map.of(), QueryType.OTHERS);
        analyzers
                .createStatementAnalyzer(analysis, session, WarningCollector.NOOP, CorrelationSupport.ALLOWED)
                .analyze(query);
        return analysis;
    }
}

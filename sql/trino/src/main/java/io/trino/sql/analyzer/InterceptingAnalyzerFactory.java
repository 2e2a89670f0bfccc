package io.trino.sql.analyzer;

import io.opentelemetry.api.trace.Tracer;
import io.trino.Session;
import io.trino.execution.querystats.PlanOptimizersStatsCollector;
import io.trino.execution.warnings.WarningCollector;
import io.trino.sql.rewrite.StatementRewrite;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Lets a subclass see each statement before Trino analyzes it, and the analysis afterwards. It is in Trino's package
 * only because the constructor of {@link Analyzer} is not public.
 */
public abstract class InterceptingAnalyzerFactory extends AnalyzerFactory {
    private final StatementAnalyzerFactory statementAnalyzers;
    private final StatementRewrite rewrite;
    private final Tracer tracer;

    protected InterceptingAnalyzerFactory(
            StatementAnalyzerFactory statementAnalyzers, StatementRewrite rewrite, Tracer tracer) {
        super(statementAnalyzers, rewrite, tracer);
        this.statementAnalyzers = statementAnalyzers;
        this.rewrite = rewrite;
        this.tracer = tracer;
    }

    public StatementAnalyzerFactory statementAnalyzers() {
        return statementAnalyzers;
    }

    protected abstract Analysis intercept(Session session, Statement statement, Function<Statement, Analysis> analyzer);

    @Override
    public Analyzer createAnalyzer(
            Session session,
            List<Expression> parameters,
            Map<NodeRef<Parameter>, Expression> parameterLookup,
            WarningCollector warnings,
            PlanOptimizersStatsCollector statistics) {
        return new Analyzer(
                session, this, statementAnalyzers, parameters, parameterLookup, warnings, statistics, tracer, rewrite) {
            @Override
            public Analysis analyze(Statement statement, QueryType queryType) {
                return intercept(session, statement, given -> super.analyze(given, queryType));
            }
        };
    }
}

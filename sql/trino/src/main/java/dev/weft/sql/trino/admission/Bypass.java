package dev.weft.sql.trino.admission;

import io.trino.Session;
import io.trino.execution.QueryStateMachine;
import io.trino.spi.QueryId;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.planner.plan.PlanNode;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** What answers clients' statements without making queries of them. It learns from those that do become queries. */
public interface Bypass {
    /** A guess at whether a statement will need no slot, and so should be let in although its lane is full. */
    boolean mayAnswer(String text);

    /** Completes with true once the statement has its answer, or with false once it must become a query. */
    CompletableFuture<Boolean> answers(QueryId id);

    /** Whether an answer is there for the statement's client to fetch. */
    boolean holdsAnswer(QueryId id);

    /** The statements that were answered last. */
    Map<QueryId, QueryStateMachine> latest();

    void analyzed(Session session, Analysis analysis);

    /** Is shown a query's plan before anything in it has been folded or moved. */
    void drafted(Session session, PlanNode plan);
}

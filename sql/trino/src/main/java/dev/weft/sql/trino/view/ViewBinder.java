package dev.weft.sql.trino.view;

import static io.trino.spi.StandardErrorCode.INVALID_VIEW;
import static java.util.Locale.ENGLISH;
import static java.util.stream.Collectors.joining;

import dev.weft.sql.tables.catalog.ViewText;
import dev.weft.sql.trino.admission.AnalysisSize;
import dev.weft.sql.trino.reflect.PrivateField;
import io.trino.Session;
import io.trino.spi.ErrorType;
import io.trino.spi.TrinoException;
import io.trino.sql.SqlFormatter;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.QueryAnalyses;
import io.trino.sql.analyzer.QueryType;
import io.trino.sql.analyzer.RelationType;
import io.trino.sql.analyzer.StatementAnalyzerFactory;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.Query;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Makes the {@link ViewText} of a view, in the session in which its query runs. */
public record ViewBinder(Session session, StatementAnalyzerFactory analyzers) {
    /** An analysis that serves only to bind, and is never planned. */
    private record Trial(Analysis analysis, Optional<FormerColumns> former) {}

    /** What is kept of a trial. */
    private record Draft(BoundQuery.Rewritten query, List<String> columns, boolean sourcesDiffer) {}

    private static final ScopedValue<Trial> TRIAL = ScopedValue.newInstance();

    /** The engine's own parser bounds what a text may cost. */
    private static final PrivateField<SqlParser> PARSER = PrivateField.of(StatementAnalyzerFactory.class, "sqlParser");

    /** Binds a view that is being created. */
    public String bindNew(String written, List<String> columns) {
        Draft draft = draft(written, _ -> Optional.empty());
        try {
            return checked(draft, written, columns);
        } catch (TrinoException e) {
            if (e.getErrorCode().getType() != ErrorType.USER_ERROR) {
                throw e;
            }
            throw new TrinoException(
                    INVALID_VIEW,
                    "The columns of this view cannot be fixed (%s); list them by name in the place of its stars"
                            .formatted(e.getRawMessage()),
                    e);
        }
    }

    /** Binds a view of an earlier release or of another engine, to those columns of its sources that it was made for. */
    public String bindEarlier(String text, List<String> columns) {
        if (ViewText.isBound(text)) {
            // Format 5 fixed the columns, and not the fields of their rows.
            Draft draft = draft(ViewText.toRun(text), _ -> Optional.empty());
            return draft.query().namesFields() ? checked(draft, ViewText.asWritten(text), columns) : text;
        }
        String written = formatted(text);
        Draft draft = draft(written, query -> Optional.of(new FormerColumns(text, query, lowered(columns))));
        try {
            return checked(draft, written, columns);
        } catch (TrinoException e) {
            // What would be refused today still reads as it did, while its sources are as they were.
            if (draft.sourcesDiffer() || !draft.columns().equals(lowered(columns))) {
                throw e;
            }
            return text;
        }
    }

    /** A trial takes only the columns of a view beneath it, so that it costs the same at any depth, and whatever state that view is in. */
    public static Optional<String> standIn(Analysis analysis, List<String> columns) {
        return trialOf(analysis)
                .map(_ -> columns.stream()
                        .map(column -> "NULL AS " + BoundQuery.quote(column))
                        .collect(joining(", ", "SELECT ", "")));
    }

    /** Whether this thread is in a trial that must not see its sources as they are. */
    public static boolean isLookingBack() {
        return TRIAL.isBound() && TRIAL.get().former().isPresent();
    }

    /** The columns that an analysis is to find in a relation. */
    public static RelationType asItWas(Analysis analysis, Node relation, RelationType present) {
        return trialOf(analysis)
                .flatMap(Trial::former)
                .map(former -> former.of(relation, present, analysis))
                .orElse(present);
    }

    /** A function's analysis may make others on the same thread, which are no trials. */
    private static Optional<Trial> trialOf(Analysis analysis) {
        return TRIAL.isBound() && TRIAL.get().analysis().equals(analysis) ? Optional.of(TRIAL.get()) : Optional.empty();
    }

    private Draft draft(String formatted, Function<Query, Optional<FormerColumns>> sources) {
        return AnalysisSize.briefly(() -> {
            Query query = parse(formatted);
            Optional<FormerColumns> former = sources.apply(query);
            Analysis analysis = analyze(query, former);
            return new Draft(
                    BoundQuery.of(formatted, analysis),
                    namesIn(analysis),
                    former.filter(FormerColumns::differ).isPresent());
        });
    }

    private String formatted(String text) {
        return AnalysisSize.briefly(() -> SqlFormatter.formatSql(parse(text)));
    }

    private String checked(Draft draft, String written, List<String> columns) {
        String bound = formatted(draft.query().text());
        List<String> found = AnalysisSize.briefly(() -> namesIn(analyze(parse(bound), Optional.empty())));
        if (!found.equals(lowered(columns))) {
            throw new TrinoException(
                    INVALID_VIEW, "its query gives the columns %s, and not %s".formatted(found, columns));
        }
        return ViewText.of(bound, written);
    }

    private Analysis analyze(Query query, Optional<FormerColumns> former) {
        var analysis = new Analysis(query, Map.of(), QueryType.OTHERS);
        ScopedValue.where(TRIAL, new Trial(analysis, former))
                .run(() -> QueryAnalyses.fill(analysis, session, analyzers));
        return analysis;
    }

    private static List<String> namesIn(Analysis analysis) {
        return analysis.getOutputDescriptor().getVisibleFields().stream()
                .map(FormerColumns::nameOf)
                .toList();
    }

    private static List<String> lowered(List<String> names) {
        return names.stream().map(name -> name.toLowerCase(ENGLISH)).toList();
    }

    private Query parse(String text) {
        return (Query) PARSER.get(analyzers).createStatement(text);
    }
}

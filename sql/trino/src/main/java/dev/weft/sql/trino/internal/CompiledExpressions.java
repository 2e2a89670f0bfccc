package dev.weft.sql.trino.internal;

import static io.trino.spi.StandardErrorCode.COLUMN_NOT_FOUND;
import static io.trino.spi.StandardErrorCode.NOT_SUPPORTED;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.inject.Injector;
import dev.weft.cluster.base.DataFormat;
import dev.weft.sql.spi.query.QuerySettings;
import dev.weft.sql.spi.query.RowExpressions;
import dev.weft.sql.trino.mend.ChangedResults;
import dev.weft.sql.trino.mend.EarlierRelease;
import dev.weft.training.encoding.ColumnSpelling;
import io.airlift.slice.Slices;
import io.trino.Session;
import io.trino.execution.warnings.WarningCollector;
import io.trino.metadata.SessionPropertyManager;
import io.trino.operator.project.PageProjection;
import io.trino.operator.project.SelectedPositions;
import io.trino.security.AllowAllAccessControl;
import io.trino.spi.Page;
import io.trino.spi.QueryId;
import io.trino.spi.TrinoException;
import io.trino.spi.block.Block;
import io.trino.spi.connector.CatalogSchemaName;
import io.trino.spi.connector.ColumnMetadata;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.function.FunctionKind;
import io.trino.spi.security.Identity;
import io.trino.spi.type.TimeZoneKey;
import io.trino.spi.type.TimestampType;
import io.trino.spi.type.TimestampWithTimeZoneType;
import io.trino.spi.type.VarcharType;
import io.trino.sql.PlannerContext;
import io.trino.sql.SqlPath;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.CorrelationSupport;
import io.trino.sql.analyzer.ExpressionAnalyzer;
import io.trino.sql.analyzer.ExpressionTreeUtils;
import io.trino.sql.analyzer.Field;
import io.trino.sql.analyzer.QueryType;
import io.trino.sql.analyzer.RelationId;
import io.trino.sql.analyzer.RelationType;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Call;
import io.trino.sql.ir.Constant;
import io.trino.sql.ir.Expression;
import io.trino.sql.ir.ExpressionRewriter;
import io.trino.sql.ir.ExpressionTreeRewriter;
import io.trino.sql.ir.IrUtils;
import io.trino.sql.ir.Reference;
import io.trino.sql.parser.SqlParser;
import io.trino.sql.planner.BuiltinFunctionCallBuilder;
import io.trino.sql.planner.LogicalPlanner;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.SymbolsExtractor;
import io.trino.sql.planner.TranslationMap;
import io.trino.sql.planner.iterative.rule.LambdaCaptureDesugaringRewriter;
import io.trino.sql.tree.AllColumns;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.Identifier;
import io.trino.sql.tree.Query;
import io.trino.sql.tree.QuerySpecification;
import io.trino.sql.tree.SelectItem;
import io.trino.sql.tree.SingleColumn;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes expressions through the same steps as Trino does those of a query, but without a query, and so also on a worker. */
public final class CompiledExpressions implements RowExpressions {
    private final SqlParser parser;
    private final PlannerContext planner;
    private final PageFunctionCompiler compiler;
    private final SessionPropertyManager properties;
    private final Injector trino;
    private final int format;

    public CompiledExpressions(Injector trino) {
        this(trino, DataFormat.CURRENT);
    }

    private CompiledExpressions(Injector trino, int format) {
        this.trino = trino;
        this.format = format;
        parser = trino.getInstance(SqlParser.class);
        planner = trino.getInstance(PlannerContext.class);
        compiler = trino.getInstance(PageFunctionCompiler.class);
        properties = trino.getInstance(SessionPropertyManager.class);
    }

    @Override
    public RowExpressions inFormat(int other) {
        return new CompiledExpressions(trino, other);
    }

    @Override
    public Projection compile(
            String selectList, List<String> wanted, List<ColumnMetadata> input, QuerySettings settings) {
        Session session = sessionOf(settings);
        SymbolAllocator allocator = new SymbolAllocator(List.of());
        List<Symbol> symbols = input.stream()
                .map(column -> allocator.newSymbol("column", column.getType()))
                .toList();
        Scope scope = Scope.builder()
                .withRelationType(
                        RelationId.anonymous(),
                        new RelationType(input.stream()
                                .map(column -> Field.newUnqualified(column.getName(), column.getType()))
                                .toList()))
                .build();
        List<SelectItem> items = parse(selectList);
        if (items.stream()
                .anyMatch(item ->
                        item instanceof AllColumns all && all.getTarget().isPresent())) {
            throw new TrinoException(
                    NOT_SUPPORTED, "A star may stand only for the query's columns; name each field of a row");
        }
        List<Expression> expressions = wanted.stream()
                .map(name -> EarlierRelease.computing(
                        format, () -> translate(find(name, items), scope, symbols, allocator, session)))
                .toList();

        Map<Symbol, Integer> layout = Maps.toMap(symbols, symbols::indexOf);
        Supplier<List<PageProjection>> compiled = Suppliers.memoize(() -> expressions.stream()
                .map(expression -> compiler.compileProjection(expression, layout, Optional.empty())
                        .get())
                .toList());
        return new Projection(
                expressions.stream().map(Expression::type).toList(),
                SymbolsExtractor.extractUnique(expressions).stream()
                        .filter(layout::containsKey)
                        .map(layout::get)
                        .sorted()
                        .toList(),
                IntStream.range(0, wanted.size())
                        .filter(column -> expressions.get(column) instanceof Reference reference
                                && ColumnSpelling.same(
                                        wanted.get(column),
                                        input.get(symbols.indexOf(Symbol.from(reference)))
                                                .getName()))
                        .mapToObj(wanted::get)
                        .toList(),
                IntStream.range(0, wanted.size())
                        .filter(column -> hasChanged(expressions.get(column), session))
                        .mapToObj(wanted::get)
                        .toList(),
                page -> EarlierRelease.computing(format, () -> project(compiled.get(), session, page)));
    }

    private List<SelectItem> parse(String selectList) {
        if (parser.createStatement("SELECT " + selectList + "\n") instanceof Query query
                && query.getQueryBody() instanceof QuerySpecification select
                && !select.getSelect().isDistinct()
                && select.getFrom().isEmpty()) {
            return select.getSelect().getSelectItems();
        }
        throw new TrinoException(NOT_SUPPORTED, "Expected a list of expressions");
    }

    private static io.trino.sql.tree.Expression find(String name, List<SelectItem> items) {
        for (SelectItem item : items) {
            if (item instanceof SingleColumn column
                    && column.getAlias()
                            .or(() -> Optional.of(column.getExpression())
                                    .filter(Identifier.class::isInstance)
                                    .map(Identifier.class::cast))
                            .filter(alias -> ColumnSpelling.same(alias.getValue(), name))
                            .isPresent()) {
                return column.getExpression();
            }
        }
        if (items.stream().anyMatch(AllColumns.class::isInstance) && !name.matches("_col\\d+")) {
            return new Identifier(name, true);
        }
        throw new TrinoException(COLUMN_NOT_FOUND, "Each expression needs a name, given with AS");
    }

    /**
     * Analyses and translates one expression. No rights are checked, since only the built-in functions are on the
     * session's path.
     */
    private Expression translate(
            io.trino.sql.tree.Expression written,
            Scope scope,
            List<Symbol> symbols,
            SymbolAllocator allocator,
            Session session) {
        Analysis analysis = new Analysis(null, Map.of(), QueryType.OTHERS);
        List<FunctionCall> calls = ExpressionTreeUtils.extractExpressions(List.of(written), FunctionCall.class);
        if (calls.stream().anyMatch(call -> call.getWindow().isPresent())) {
            throw notOfOneRow("a window");
        }
        ExpressionAnalyzer.analyzeExpressionWithoutSubqueries(
                session,
                planner,
                new AllowAllAccessControl(),
                scope,
                analysis,
                written,
                NOT_SUPPORTED,
                notOfOneRow("a subquery").getRawMessage(),
                WarningCollector.NOOP,
                CorrelationSupport.DISALLOWED);
        if (calls.stream()
                .flatMap(call -> analysis.getResolvedFunction(call).stream())
                .anyMatch(function -> function.functionKind() != FunctionKind.SCALAR)) {
            throw notOfOneRow("an aggregate");
        }
        Expression translated = new TranslationMap(
                        Optional.empty(),
                        scope,
                        analysis,
                        LogicalPlanner.buildLambdaDeclarationToSymbolMap(analysis, allocator),
                        symbols,
                        session,
                        planner,
                        allocator)
                .rewrite(written);
        return LambdaCaptureDesugaringRewriter.rewrite(
                format < 4 ? withDiffsOfMilliseconds(translated) : translated, allocator);
    }

    private Expression withDiffsOfMilliseconds(Expression expression) {
        return ExpressionTreeRewriter.rewriteWith(
                new ExpressionRewriter<Void>() {
                    @Override
                    public Expression rewriteCall(Call written, Void context, ExpressionTreeRewriter<Void> rewriter) {
                        Call call = rewriter.defaultRewrite(written, context);
                        return call.function().name().functionName().equals("date_diff")
                                ? new Call(
                                        call.function(),
                                        Lists.transform(call.arguments(), value -> inMilliseconds(value)))
                                : call;
                    }
                },
                expression);
    }

    private Expression inMilliseconds(Expression value) {
        return value.type() instanceof TimestampType || value.type() instanceof TimestampWithTimeZoneType
                ? BuiltinFunctionCallBuilder.resolve(planner.getMetadata())
                        .setName("date_trunc")
                        .addArgument(new Constant(VarcharType.VARCHAR, Slices.utf8Slice("millisecond")))
                        .addArgument(value.type(), value)
                        .build()
                : value;
    }

    private boolean hasChanged(Expression expression, Session session) {
        return IrUtils.preOrder(expression)
                .anyMatch(part -> ChangedResults.since(format, session.getTimeZoneKey(), part));
    }

    private static TrinoException notOfOneRow(String what) {
        return new TrinoException(
                NOT_SUPPORTED, "An expression may use only the columns of its own row, and not " + what);
    }

    private static Page project(List<PageProjection> projections, Session session, Page page) {
        SelectedPositions all = SelectedPositions.positionsRange(0, page.getPositionCount());
        return new Page(
                page.getPositionCount(),
                projections.stream()
                        .map(projection -> projection.project(
                                session.toConnectorSession(),
                                projection.getInputChannels().getInputChannels(SourcePage.create(page)),
                                all))
                        .toArray(Block[]::new));
    }

    private Session sessionOf(QuerySettings settings) {
        Identity user = Identity.ofUser(settings.user());
        return Session.builder(properties)
                .setQueryId(new QueryId("expressions"))
                .setIdentity(user)
                .setOriginalIdentity(user)
                .setCatalog(settings.catalog())
                .setSchema(settings.schema())
                .setPath(new SqlPath(List.of(new CatalogSchemaName("system", "builtin")), ""))
                .setTimeZoneKey(TimeZoneKey.getTimeZoneKey(settings.timeZone()))
                .setLocale(Locale.forLanguageTag(settings.language()))
                .setStart(settings.start())
                .build();
    }
}

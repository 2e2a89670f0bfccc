package dev.weft.sql.trino.shortcut.direct;

import com.google.common.base.Suppliers;
import io.airlift.slice.Slices;
import io.trino.Session;
import io.trino.execution.warnings.WarningCollector;
import io.trino.operator.project.PageProjection;
import io.trino.operator.project.SelectedPositions;
import io.trino.security.AllowAllAccessControl;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.block.Block;
import io.trino.spi.connector.SourcePage;
import io.trino.spi.type.BigintType;
import io.trino.spi.type.BooleanType;
import io.trino.spi.type.DateType;
import io.trino.spi.type.DoubleType;
import io.trino.spi.type.IntegerType;
import io.trino.spi.type.RealType;
import io.trino.spi.type.SmallintType;
import io.trino.spi.type.TinyintType;
import io.trino.spi.type.Type;
import io.trino.spi.type.TypeUtils;
import io.trino.spi.type.UuidType;
import io.trino.spi.type.VarcharType;
import io.trino.sql.PlannerContext;
import io.trino.sql.analyzer.Analysis;
import io.trino.sql.analyzer.CorrelationSupport;
import io.trino.sql.analyzer.ExpressionAnalyzer;
import io.trino.sql.analyzer.QueryType;
import io.trino.sql.analyzer.Scope;
import io.trino.sql.gen.PageFunctionCompiler;
import io.trino.sql.ir.Cast;
import io.trino.sql.ir.Constant;
import io.trino.sql.planner.Symbol;
import io.trino.sql.planner.SymbolAllocator;
import io.trino.sql.planner.TranslationMap;
import io.trino.sql.tree.DoubleLiteral;
import io.trino.sql.tree.GenericLiteral;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.LongLiteral;
import io.trino.sql.tree.StringLiteral;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Gives literals their types and values. Trino's analyzer takes longer for one than a small model does for a row, so the usual ones go without it. */
final class LiteralValues {
    private static final List<Type> PLAIN_TYPES = List.of(
            BooleanType.BOOLEAN,
            TinyintType.TINYINT,
            SmallintType.SMALLINT,
            IntegerType.INTEGER,
            BigintType.BIGINT,
            RealType.REAL,
            DoubleType.DOUBLE,
            DateType.DATE,
            UuidType.UUID);
    private static final Symbol TEXT = new Symbol(VarcharType.VARCHAR, "text");

    private final PlannerContext planner;

    /** A literal that names one of these types stands for its text, cast to that type. */
    private final Map<String, BiFunction<String, Session, Constant>> casts = new HashMap<>();

    LiteralValues(PlannerContext planner, PageFunctionCompiler compiler) {
        this.planner = planner;
        for (Type type : PLAIN_TYPES) {
            Supplier<Supplier<PageProjection>> cast = Suppliers.memoize(() -> compiler.compileProjection(
                    new Cast(TEXT.toSymbolReference(), type), Map.of(TEXT, 0), Optional.empty()));
            casts.put(type.getDisplayName().toUpperCase(Locale.ROOT), (text, session) -> {
                SourcePage input = SourcePage.create(TypeUtils.writeNativeValue(TEXT.type(), Slices.utf8Slice(text)));
                Block value = cast.get()
                        .get()
                        .project(session.toConnectorSession(), input, SelectedPositions.positionsRange(0, 1));
                return new Constant(type, TypeUtils.readNativeValue(type, value, 0));
            });
        }
    }

    Constant of(Literal literal, Session session) {
        return switch (literal) {
            case LongLiteral whole ->
                new Constant(
                        whole.getParsedValue() == (int) whole.getParsedValue()
                                ? IntegerType.INTEGER
                                : BigintType.BIGINT,
                        whole.getParsedValue());
            case DoubleLiteral number -> new Constant(DoubleType.DOUBLE, number.getValue());
            case StringLiteral text ->
                new Constant(VarcharType.createVarcharType(text.length()), Slices.utf8Slice(text.getValue()));
            case GenericLiteral typed
            when casts.containsKey(typed.getType()) ->
                Objects.requireNonNull(casts.get(typed.getType())).apply(typed.getValue(), session);
            default -> analyzed(literal, session);
        };
    }

    private Constant analyzed(Literal literal, Session session) {
        var analysis = new Analysis(null, Map.of(), QueryType.OTHERS);
        Scope scope = Scope.create();
        ExpressionAnalyzer.analyzeExpressionWithoutSubqueries(
                session,
                planner,
                new AllowAllAccessControl(),
                scope,
                analysis,
                literal,
                StandardErrorCode.EXPRESSION_NOT_CONSTANT,
                "A literal has no subquery",
                WarningCollector.NOOP,
                CorrelationSupport.DISALLOWED);
        return (Constant) new TranslationMap(
                        Optional.empty(),
                        scope,
                        analysis,
                        Map.of(),
                        List.of(),
                        session,
                        planner,
                        new SymbolAllocator(List.of()))
                .rewrite(literal);
    }
}

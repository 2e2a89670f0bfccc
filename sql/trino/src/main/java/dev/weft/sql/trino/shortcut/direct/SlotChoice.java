package dev.weft.sql.trino.shortcut.direct;

import com.google.common.base.CharMatcher;
import dev.weft.sql.trino.shortcut.statement.QueryText;
import dev.weft.sql.trino.shortcut.statement.QueryText.Spelling;
import io.trino.execution.ParameterExtractor;
import io.trino.execution.QueryPreparer.PreparedQuery;
import io.trino.sql.tree.CallArgument;
import io.trino.sql.tree.DataType;
import io.trino.sql.tree.Expression;
import io.trino.sql.tree.FetchFirst;
import io.trino.sql.tree.FunctionCall;
import io.trino.sql.tree.GroupBy;
import io.trino.sql.tree.Limit;
import io.trino.sql.tree.Literal;
import io.trino.sql.tree.Node;
import io.trino.sql.tree.NodeLocation;
import io.trino.sql.tree.NodeRef;
import io.trino.sql.tree.Offset;
import io.trino.sql.tree.OrderBy;
import io.trino.sql.tree.Parameter;
import io.trino.sql.tree.QueryPeriod;
import io.trino.sql.tree.SubscriptExpression;
import io.trino.sql.tree.TableFunctionArgument;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Says which literals of all statements of one shape are mere values, and so can be <i>slots</i> of one plan. The others, such as a limit,
 * a column's number or a model's name, are a part of the plan.
 */
record SlotChoice(BitSet slots) {
    static SlotChoice of(QueryText text, PreparedQuery query) {
        Map<NodeRef<Parameter>, Expression> parameters =
                ParameterExtractor.bindParameters(query.getStatement(), query.getParameters());
        Stream<Node> nodes = valuesIn(query.getStatement());
        if (!text.body().equals(text.sent())) {
            nodes = nodes.flatMap(node ->
                            Stream.ofNullable(node instanceof Parameter mark ? parameters.get(NodeRef.of(mark)) : null))
                    .flatMap(SlotChoice::valuesIn);
        }
        Map<NodeLocation, Node> found = new HashMap<>();
        nodes.filter(Literal.class::isInstance)
                .forEach(node -> node.getLocation().ifPresent(at -> found.put(at, node)));
        BitSet slots = new BitSet();
        for (int index = 0; index < text.literals().size(); index++) {
            Spelling literal = text.literals().get(index);
            slots.set(
                    index,
                    found.get(locate(text.sent(), literal.start())) instanceof Node node
                            && node.equals(literal.parsed()));
        }
        return new SlotChoice(slots);
    }

    List<Spelling> values(QueryText text) {
        return slots.stream().mapToObj(text.literals()::get).toList();
    }

    List<String> others(QueryText text) {
        return IntStream.range(0, text.literals().size())
                .filter(index -> !slots.get(index))
                .mapToObj(text.literals()::get)
                .map(text::written)
                .toList();
    }

    /** A wrong guess here only costs the short path, since a slot fails when the analysis wants its value. The exceptions are the numbers of columns. */
    private static Stream<Node> valuesIn(Node node) {
        List<? extends Node> children = switch (node) {
            case OrderBy _, GroupBy _, Limit _, Offset _, FetchFirst _, QueryPeriod _, DataType _ -> List.of();
            case SubscriptExpression subscript -> List.of(subscript.getBase());
            case TableFunctionArgument argument when argument.getValue() instanceof Expression -> List.of();
            case FunctionCall call ->
                IntStream.range(0, call.getArguments().size())
                        .filter(index -> !choosesSubject(call, index))
                        .mapToObj(call.argumentValues()::get)
                        .toList();
            default -> node.getChildren();
        };
        return Stream.concat(Stream.of(node), children.stream().flatMap(SlotChoice::valuesIn));
    }

    /** As the name and the tag do in {@code predict('late', ROW(...), tag => 'published')}. */
    private static boolean choosesSubject(FunctionCall call, int index) {
        CallArgument argument = call.getArguments().get(index);
        boolean bare = argument.getValue() instanceof Literal || argument.getValue() instanceof Parameter;
        return bare
                && (argument.getName().isPresent()
                        || (index == 0 && call.getArguments().size() > 1));
    }

    private static NodeLocation locate(String sql, int offset) {
        String before = sql.substring(0, offset);
        return new NodeLocation(
                1 + CharMatcher.is('\n').countIn(before),
                1 + before.codePointCount(before.lastIndexOf('\n') + 1, offset));
    }
}

package dev.weft.sql.trino.mend;

import static io.trino.jsonpath.JsonInputErrorNode.JSON_ERROR;
import static io.trino.spi.type.DoubleType.DOUBLE;
import static io.trino.spi.type.NumberType.NUMBER;
import static io.trino.spi.type.VarcharType.VARCHAR;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.FloatNode;
import dev.weft.sql.spi.Fault;
import dev.weft.sql.spi.Mend;
import io.trino.jsonpath.PathEvaluationContext;
import io.trino.jsonpath.PathEvaluationException;
import io.trino.jsonpath.ir.IrArithmeticBinary;
import io.trino.jsonpath.ir.IrArithmeticUnary;
import io.trino.jsonpath.ir.IrConstantJsonSequence;
import io.trino.jsonpath.ir.IrJsonPathVisitor;
import io.trino.jsonpath.ir.IrLiteral;
import io.trino.jsonpath.ir.IrPathNode;
import io.trino.jsonpath.ir.TypedValue;
import io.trino.operator.scalar.json.JsonInputConversionException;
import io.trino.spi.block.Block;
import io.trino.spi.type.TrinoNumber;
import java.io.IOException;
import java.io.Reader;
import java.lang.invoke.MethodHandle;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Trino's {@code json_value}, {@code json_query} and their like take every fraction for a double. Here it is a decimal in their
 * trees, and a {@link PathNumber} while a path computes with it.
 */
public final class JsonPathMends {
    private static final TypedValue ZERO = new TypedValue(DOUBLE, 0.0);

    private JsonPathMends() {}

    /** The input of these functions. */
    @Fault(
            is =
                    "So do `json_value`, `json_query` and their like, for which a whole number beyond a bigint is an error",
            cure = "A path returns and compares such numbers exactly",
            test = "json")
    @Mend("operator/scalar/json/JsonInputFunctions.toJson")
    public static JsonNode treeOfText(MethodHandle original, Reader text, boolean failOnError) throws IOException {
        try {
            return JsonFractions.readTree(text);
        } catch (JsonProcessingException e) {
            if (failOnError) {
                throw new JsonInputConversionException(e);
            }
            return JSON_ERROR;
        }
    }

    /** A tree is held as a text between two operators. So is the mark of a malformed input, which is no JSON. */
    @Fault.SameAs("JsonPathMends.treeOfText")
    @Mend("type/Json2016Type.getObject")
    public static Object treeInBlock(MethodHandle original, Object type, Block texts, int position) throws Throwable {
        if (texts.isNull(position)) {
            return null;
        }
        Reader text = Reader.of(VARCHAR.getSlice(texts, position).toStringUtf8());
        try {
            return JsonFractions.readTree(text);
        } catch (JsonProcessingException _) {
            return original.invoke(type, texts, position);
        }
    }

    /** What {@code json_array}, {@code json_object} and {@code json_query} make of a value of SQL. */
    @Fault.SameAs("JsonMends.generator")
    @Mend("jsonpath/ir/SqlJsonLiteralConverter.getJsonNode")
    @SuppressWarnings("unchecked")
    public static Object treeOfValue(MethodHandle original, TypedValue value) throws Throwable {
        Optional<JsonNode> tree = (Optional<JsonNode>) original.invoke(value);
        return tree.map(node -> switch (node) {
            case DoubleNode _
            when Double.isFinite(node.doubleValue()) -> new DecimalNode(JsonFractions.of(node.doubleValue()));
            case FloatNode _
            when Float.isFinite(node.floatValue()) -> new DecimalNode(JsonFractions.of(node.floatValue()));
            default -> node;
        });
    }

    @Fault(
            is = "A path computes with doubles, so the `floor()` of 0.99999999999999999999 is 1",
            cure =
                    "It computes with a `PathNumber`, which is exact, until `double()` is called. A quotient that does not end is returned with 40 digits. Two whole numbers are still divided as in SQL",
            test = "json, `JsonNumbersTest`")
    @Mend("jsonpath/JsonPathEvaluator.evaluate")
    public static List<?> evaluate(MethodHandle original, Object evaluator, JsonNode input, Object[] parameters)
            throws Throwable {
        return ((List<?>) original.invoke(evaluator, input, parameters))
                .stream()
                        .map(item -> item instanceof PathNumber exact ? new DecimalNode(exact.asFraction()) : item)
                        .toList();
    }

    /** What a path returns or compares. A fraction is returned as a double if one holds it. */
    @Fault.SameAs("JsonPathMends.treeOfText")
    @Mend("jsonpath/ir/SqlJsonLiteralConverter.getTypedValue")
    public static Object valueOf(MethodHandle original, JsonNode item) throws Throwable {
        return isExact(item) && (item.isBigInteger() || JsonFractions.isLong(item.decimalValue()))
                ? Optional.of(new TypedValue(NUMBER, TrinoNumber.from(item.decimalValue())))
                : original.invoke(item);
    }

    /** What a path computes with. */
    @Fault.SameAs("JsonPathMends.treeOfText")
    @Mend("jsonpath/ir/SqlJsonLiteralConverter.getNumericTypedValue")
    public static Object operandOf(MethodHandle original, JsonNode item) throws Throwable {
        return isExact(item) ? Optional.of(PathNumber.of(item.decimalValue())) : original.invoke(item);
    }

    private static boolean isExact(JsonNode item) {
        return item.isBigDecimal() || (item.isBigInteger() && !item.canConvertToLong());
    }

    @Fault.SameAs("JsonPathMends.treeOfText")
    @Mend("jsonpath/PathPredicateEvaluationVisitor.compare")
    public static Boolean compare(MethodHandle original, Object visitor, Object test, TypedValue left, TypedValue right)
            throws Throwable {
        if (!isExact(left) && !isExact(right)) {
            return (Boolean) original.invoke(visitor, test, left, right);
        }
        Optional<Integer> order =
                PathNumber.of(left).flatMap(first -> PathNumber.of(right).map(first::orderTo));
        // If the other is NaN, infinite or no number, then it compares alike with every finite number.
        return (Boolean)
                (order.isPresent()
                        ? original.invoke(visitor, test, new TypedValue(DOUBLE, (double) order.get()), ZERO)
                        : original.invoke(visitor, test, isExact(left) ? ZERO : left, isExact(right) ? ZERO : right));
    }

    private static boolean isExact(TypedValue value) {
        return value instanceof PathNumber || value.getType().equals(NUMBER);
    }

    /** Trino's arithmetic is left with what involves no exact number, and with what has no finite result. */
    @Fault.SameAs("JsonPathMends.evaluate")
    @Mend("jsonpath/PathEvaluationVisitor.visitIrArithmeticBinary")
    public static List<?> arithmetic(
            MethodHandle original, Object visitor, IrArithmeticBinary node, PathEvaluationContext context)
            throws Throwable {
        TypedValue left = operand(visitor, node.left(), context);
        TypedValue right = operand(visitor, node.right(), context);
        Optional<PathNumber> exact = isExact(left) || isExact(right)
                ? PathNumber.of(left)
                        .flatMap(first -> PathNumber.of(right).flatMap(second -> first.apply(node.operator(), second)))
                : Optional.empty();
        return exact.isPresent()
                ? List.of(exact.get())
                : (List<?>) original.invoke(
                        visitor,
                        new IrArithmeticBinary(node.operator(), literal(left), literal(right), node.type()),
                        context);
    }

    @SuppressWarnings("unchecked")
    private static TypedValue operand(Object visitor, IrPathNode path, PathEvaluationContext context) {
        var evaluator = (IrJsonPathVisitor<List<Object>, PathEvaluationContext>) visitor;
        List<Object> values = new ArrayList<>();
        for (Object item : evaluator.process(path, context)) {
            if (item instanceof JsonNode json) {
                // A plus sign unwraps an array in lax mode, and refuses what is no number.
                IrPathNode constant = IrConstantJsonSequence.singletonSequence(json, Optional.empty());
                values.addAll(evaluator.process(
                        new IrArithmeticUnary(IrArithmeticUnary.Sign.PLUS, constant, Optional.empty()), context));
            } else {
                values.add(item);
            }
        }
        if (values.size() != 1) {
            throw new PathEvaluationException("each side of an arithmetic operator must be one number");
        }
        return (TypedValue) values.getFirst();
    }

    private static IrLiteral literal(TypedValue value) {
        return new IrLiteral(Optional.of(value.getType()), value.getValueAsObject());
    }

    @Fault.SameAs("JsonPathMends.evaluate")
    @Mend("jsonpath/PathEvaluationVisitor.negate")
    public static TypedValue negated(MethodHandle original, TypedValue value) throws Throwable {
        return value instanceof PathNumber exact ? exact.negated() : (TypedValue) original.invokeExact(value);
    }

    @Fault.SameAs("JsonPathMends.evaluate")
    @Mend("jsonpath/PathEvaluationVisitor.getAbsoluteValue")
    public static TypedValue absolute(MethodHandle original, TypedValue value) throws Throwable {
        return value instanceof PathNumber exact ? exact.absolute() : (TypedValue) original.invokeExact(value);
    }

    @Fault.SameAs("JsonPathMends.evaluate")
    @Mend("jsonpath/PathEvaluationVisitor.getFloor")
    public static TypedValue floor(MethodHandle original, TypedValue value) throws Throwable {
        return value instanceof PathNumber exact
                ? exact.whole(RoundingMode.FLOOR)
                : (TypedValue) original.invokeExact(value);
    }

    @Fault.SameAs("JsonPathMends.evaluate")
    @Mend("jsonpath/PathEvaluationVisitor.getCeiling")
    public static TypedValue ceiling(MethodHandle original, TypedValue value) throws Throwable {
        return value instanceof PathNumber exact
                ? exact.whole(RoundingMode.CEILING)
                : (TypedValue) original.invokeExact(value);
    }

    /** The method {@code double()} asks for the rounding. */
    @Fault.SameAs("JsonPathMends.evaluate")
    @Mend("jsonpath/PathEvaluationVisitor.getDouble")
    public static TypedValue rounded(MethodHandle original, TypedValue value) throws Throwable {
        return value instanceof PathNumber
                ? new TypedValue(DOUBLE, value.getDoubleValue())
                : (TypedValue) original.invokeExact(value);
    }
}

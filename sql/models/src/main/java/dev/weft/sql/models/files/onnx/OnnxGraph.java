package dev.weft.sql.models.files.onnx;

import dev.weft.sql.spi.web.WebService.Body;
import dev.weft.training.model.ModelException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An ONNX graph under construction. Values are known by their names, and each method returns that of the value it adds.
 * The numbers of the fields are those of {@code onnx.proto}.
 */
final class OnnxGraph {
    private static final int IR_VERSION = 8;
    private static final Map<String, Integer> OPERATOR_SETS = Map.of("", 17, "ai.onnx.ml", 2);

    enum Type {
        FLOAT(1),
        INT64(7),
        STRING(8),
        DOUBLE(11);

        private final int code;

        Type(int code) {
            this.code = code;
        }
    }

    private final ProtoMessage graph = new ProtoMessage();
    private final Set<String> names = new HashSet<>();
    private int values;

    /** Declares an input. Each dimension is a number, or the name of a size that the caller chooses. */
    String input(String name, Type type, Object... dimensions) {
        graph.add(11, declaration(claim(name), type, dimensions));
        return name;
    }

    void output(String name, String value, Type type, Object... dimensions) {
        graph.add(1, new ProtoMessage().add(1, value).add(2, name).add(4, "Identity"));
        graph.add(12, declaration(claim(name), type, dimensions));
    }

    String apply(String operator, String... inputs) {
        return apply(operator, Map.of(), inputs);
    }

    /** @param attributes whole numbers, strings, or lists of either */
    String apply(String operator, Map<String, ?> attributes, String... inputs) {
        String output = newName(operator);
        ProtoMessage node = new ProtoMessage();
        Arrays.stream(inputs).forEach(input -> node.add(1, input));
        node.add(2, output).add(4, operator);
        attributes.keySet().stream().sorted().forEach(name -> node.add(5, attribute(name, attributes.get(name))));
        graph.add(1, node.add(7, operator.equals("LabelEncoder") ? "ai.onnx.ml" : ""));
        return output;
    }

    String cast(String value, Type to) {
        return apply("Cast", Map.of("to", to.code), value);
    }

    /** The shape of a matrix that has as many rows as a value. */
    String shapeLike(String value, int cols) {
        return apply("Concat", Map.of("axis", 0), apply("Shape", Map.of("end", 1), value), longs(cols));
    }

    String matrix(String name, int rows, int cols, Body littleEndianFloats) {
        return constant(
                names.add(name) ? name : newName(name),
                Type.FLOAT,
                new ProtoMessage().add(1, rows).add(1, cols).add(9, littleEndianFloats));
    }

    String scalar(float value) {
        return vector(Type.FLOAT, 1, buffer(Float.BYTES).putFloat(value));
    }

    String doubles(double... elements) {
        ByteBuffer bytes = buffer(elements.length * Double.BYTES);
        bytes.asDoubleBuffer().put(elements);
        return vector(Type.DOUBLE, elements.length, bytes);
    }

    String longs(long... elements) {
        ByteBuffer bytes = buffer(elements.length * Long.BYTES);
        bytes.asLongBuffer().put(elements);
        return vector(Type.INT64, elements.length, bytes);
    }

    String strings(List<String> elements) {
        ProtoMessage tensor = new ProtoMessage().add(1, elements.size());
        elements.forEach(element -> tensor.add(6, element));
        return constant(newName("Constant"), Type.STRING, tensor);
    }

    Body toModel(String name, Map<String, String> metadata) {
        ProtoMessage model =
                new ProtoMessage().add(1, IR_VERSION).add(2, "Weft").add(7, graph.add(2, name));
        OPERATOR_SETS.keySet().stream()
                .sorted()
                .forEach(
                        domain -> model.add(8, new ProtoMessage().add(1, domain).add(2, OPERATOR_SETS.get(domain))));
        metadata.forEach(
                (key, value) -> model.add(14, new ProtoMessage().add(1, key).add(2, value)));
        return model.toBody();
    }

    private String vector(Type type, int length, ByteBuffer bytes) {
        return constant(
                newName("Constant"), type, new ProtoMessage().add(1, length).add(9, Body.of(bytes.array())));
    }

    private String constant(String name, Type type, ProtoMessage tensor) {
        graph.add(5, tensor.add(2, type.code).add(8, name));
        return name;
    }

    /** Reserves a name. Columns lend their names to inputs, and a file with two values of one name would not load. */
    private String claim(String name) {
        if (!names.add(name)) {
            throw ModelException.invalid(
                    "ONNX needs the name '%s' for two things; rename that column in the model's query", name);
        }
        return name;
    }

    private String newName(String hint) {
        return "/" + hint + "_" + values++;
    }

    private static ByteBuffer buffer(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static ProtoMessage declaration(String name, Type type, Object... dimensions) {
        ProtoMessage shape = new ProtoMessage();
        for (Object dimension : dimensions) {
            shape.add(
                    1,
                    dimension instanceof Integer size
                            ? new ProtoMessage().add(1, size)
                            : new ProtoMessage().add(2, (String) dimension));
        }
        ProtoMessage tensor = new ProtoMessage().add(1, type.code).add(2, shape);
        return new ProtoMessage().add(1, name).add(2, new ProtoMessage().add(1, tensor));
    }

    /** Encodes an attribute. Its field 20 says which of the other fields holds the value. */
    private static ProtoMessage attribute(String name, Object value) {
        ProtoMessage attribute = new ProtoMessage().add(1, name);
        return switch (value) {
            case Integer number -> attribute.add(3, number).add(20, 2);
            case String text -> attribute.add(4, text).add(20, 3);
            case long[] numbers -> attribute.addPacked(8, numbers).add(20, 7);
            case List<?> list
            when list.getFirst() instanceof Integer -> {
                list.forEach(number -> attribute.add(8, (Integer) number));
                yield attribute.add(20, 7);
            }
            case List<?> list -> {
                list.forEach(text -> attribute.add(9, (String) text));
                yield attribute.add(20, 8);
            }
            default -> throw new IllegalArgumentException("Not an attribute: " + value);
        };
    }
}

package dev.weft.sql.models.files;

import static dev.weft.training.model.ModelException.invalid;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weft.cluster.base.Heap;
import dev.weft.cluster.base.Json;
import dev.weft.tensor.Matrix;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.ToDoubleFunction;

/** The head of a safetensors file. The tensors' elements follow it without gaps, row by row, in this order. */
record Safetensors(List<Tensor> tensors, Map<String, String> metadata) {
    private static final String METADATA = "__metadata__";

    /** The format's own limit. */
    private static final long HEADER_BYTES_MAX = 100_000_000;

    /** What a header takes on the heap for each of its bytes while it is read, if it is one long text, such as an encoding. */
    private static final int HEAP_BYTES_PER_BYTE = 5;

    /** And for each of its tokens, of which it may have enough for twenty thousand tensors with the smallest heap. */
    private static final int HEAP_BYTES_PER_TOKEN = 50;

    private static final long TOKENS_MAX = Heap.BYTES / 2000;

    enum Element {
        /** This type is used only for the ids of keys. */
        I64(8, ByteBuffer::getLong),
        F64(8, ByteBuffer::getDouble),
        F32(4, ByteBuffer::getFloat),
        F16(2, bytes -> Float.float16ToFloat(bytes.getShort())),
        BF16(2, bytes -> Float.intBitsToFloat(bytes.getShort() << 16));

        private final int bytes;
        private final ToDoubleFunction<ByteBuffer> next;

        Element(int bytes, ToDoubleFunction<ByteBuffer> next) {
            this.bytes = bytes;
            this.next = next;
        }

        /** Fills the matrix with the stream's next elements. */
        void read(InputStream in, Matrix into) throws IOException {
            for (int row = 0; row < into.rows(); row++) {
                ByteBuffer elements = readFully(in, Math.multiplyExact(into.cols(), bytes));
                for (int col = 0; col < into.cols(); col++) {
                    into.set(row, col, (float) next.applyAsDouble(elements));
                }
            }
        }
    }

    record Tensor(String name, Element element, List<Long> shape, long offset) {
        long bytes() {
            return shape.stream().reduce((long) element.bytes, (a, b) -> a * b);
        }
    }

    static Safetensors read(InputStream in, LongConsumer claimHeapBytes) throws IOException {
        long length = readFully(in, Long.BYTES).getLong();
        if (length < 2 || length > HEADER_BYTES_MAX) {
            throw invalid("This is not a safetensors file");
        }
        List<Tensor> tensors = new ArrayList<>();
        Map<String, String> metadata = new HashMap<>();
        claimHeapBytes.accept(length * HEAP_BYTES_PER_BYTE + Math.min(length, TOKENS_MAX) * HEAP_BYTES_PER_TOKEN);
        byte[] header = readFully(in, (int) length).array();
        try (JsonParser tokens = Json.MAPPER.createParser(header)) {
            requireFewTokens(tokens, TOKENS_MAX);
        }
        for (var entry : Json.MAPPER.readTree(header).properties()) {
            if (entry.getKey().equals(METADATA)) {
                entry.getValue().forEachEntry((key, value) -> metadata.put(key, value.asText()));
            } else {
                tensors.add(tensor(entry.getKey(), entry.getValue()));
            }
        }
        tensors.sort(Comparator.comparingLong(Tensor::offset).thenComparingLong(Tensor::bytes));
        long end = 0;
        for (Tensor tensor : tensors) {
            if (tensor.offset() != end) {
                throw invalid("The file is damaged: tensor '%s' does not begin where the last one ends", tensor.name());
            }
            end += tensor.bytes();
        }
        return new Safetensors(tensors, metadata);
    }

    /** Goes through some JSON before it is read into objects, which can take thirty times its size. */
    static void requireFewTokens(JsonParser json, long tokensMax) throws IOException {
        for (long tokens = 0; json.nextToken() != null; tokens++) {
            if (tokens > tokensMax) {
                throw invalid("The file's header has more parts than this gateway's memory limit allows");
            }
        }
    }

    /** Encodes the head. It is padded, so that a reader who maps the file finds the elements aligned. */
    byte[] toBytes() {
        ObjectNode header = Json.MAPPER.createObjectNode();
        metadata.forEach(header.putObject(METADATA)::put);
        for (Tensor tensor : tensors) {
            ObjectNode entry = header.putObject(tensor.name())
                    .put("dtype", tensor.element().name());
            tensor.shape().forEach(entry.putArray("shape")::add);
            entry.putArray("data_offsets").add(tensor.offset()).add(tensor.offset() + tensor.bytes());
        }
        byte[] json = Json.toBytes(header);
        int padded = Math.ceilDiv(json.length, Long.BYTES) * Long.BYTES;
        byte[] head = new byte[Long.BYTES + padded];
        Arrays.fill(head, (byte) ' ');
        return ByteBuffer.wrap(head)
                .order(LITTLE_ENDIAN)
                .putLong(padded)
                .put(json)
                .array();
    }

    private static Tensor tensor(String name, JsonNode entry) {
        String type = entry.path("dtype").asText();
        Element element = Arrays.stream(Element.values())
                .filter(known -> known.name().equals(type))
                .findFirst()
                .orElseThrow(() -> invalid("Tensor '%s' is of type %s, not F64, F32, F16 or BF16", name, type));
        List<Long> shape =
                entry.path("shape").valueStream().map(JsonNode::asLong).toList();
        return new Tensor(
                name, element, shape, entry.path("data_offsets").path(0).asLong(-1));
    }

    static ByteBuffer readFully(InputStream in, int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length) {
            throw invalid("The file ends too early");
        }
        return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    }
}

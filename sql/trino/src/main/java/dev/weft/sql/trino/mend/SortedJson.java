package dev.weft.sql.trino.mend;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Comparators;
import io.airlift.slice.DynamicSliceOutput;
import io.airlift.slice.Slice;
import io.airlift.slice.SliceOutput;
import io.trino.util.JsonUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Copies a value in the form that {@code json_parse} gives it: with sorted keys, and with every digit. It builds no tree, so
 * it takes texts that are too long for that function. Members that have the same key all stay, in their order.
 * Its loops get checkpoints as the engine's do, which also look at the heap.
 */
final class SortedJson {
    private static final JsonFactory FACTORY = JsonUtil.createJsonFactory();
    private static final Comparator<Member> BY_KEY = Comparator.comparing(Member::key);

    private final JsonParser source;
    private final JsonGenerator copy;
    private final SliceOutput bytes;

    /** Where a key and its value have been written. */
    private record Member(String key, int start, int end) {}

    private SortedJson(JsonParser source, JsonGenerator copy, SliceOutput bytes) {
        this.source = source;
        this.copy = copy;
        this.bytes = bytes;
    }

    /** Takes the parser from the first token of a value to its last. */
    static Slice copyOf(JsonParser source) throws IOException {
        SliceOutput bytes = new DynamicSliceOutput(64);
        try (JsonGenerator copy = generator(bytes)) {
            new SortedJson(source, copy, bytes).copyValue();
        }
        return bytes.slice();
    }

    static JsonGenerator generator(OutputStream bytes) throws IOException {
        return FACTORY.createGenerator(bytes);
    }

    private void copyValue() throws IOException {
        switch (source.currentToken()) {
            case START_OBJECT -> copyObject();
            case START_ARRAY -> {
                copy.writeStartArray();
                while (source.nextToken() != JsonToken.END_ARRAY) {
                    copyValue();
                }
                copy.writeEndArray();
            }
            case VALUE_NUMBER_FLOAT -> copyFraction();
            default -> copy.copyCurrentEvent(source);
        }
    }

    private void copyFraction() throws IOException {
        String text = source.getText();
        copy.writeNumber(JsonFractions.parse(text).map(BigDecimal::toString).orElse(text));
    }

    private void copyObject() throws IOException {
        copy.writeStartObject();
        List<Member> members = new ArrayList<>();
        while (source.nextToken() == JsonToken.FIELD_NAME) {
            String key = source.currentName();
            int start = members.isEmpty() ? position() : position() + ",".length();
            copy.writeFieldName(key);
            source.nextToken();
            copyValue();
            members.add(new Member(key, start, position()));
        }
        if (!Comparators.isInOrder(members, BY_KEY)) {
            sortWritten(members);
        }
        copy.writeEndObject();
    }

    private void sortWritten(List<Member> members) throws IOException {
        copy.flush();
        int first = members.getFirst().start();
        Slice written = bytes.slice().slice(first, position() - first);
        Slice unsorted = written.copy();
        members.sort(BY_KEY);
        SliceOutput sorted = written.getOutput();
        for (Member member : members) {
            if (sorted.size() > 0) {
                sorted.writeByte(',');
            }
            sorted.writeBytes(unsorted, member.start() - first, member.end() - member.start());
        }
    }

    private int position() {
        return bytes.size() + copy.getOutputBuffered();
    }
}

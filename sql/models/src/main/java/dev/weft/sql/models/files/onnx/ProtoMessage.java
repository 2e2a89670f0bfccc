package dev.weft.sql.models.files.onnx;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weft.sql.spi.web.WebService.Body;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A Protocol Buffers message under construction. The usual library needs a field's bytes in memory, whereas here the
 * weights are read only as the message is written.
 */
final class ProtoMessage {
    private static final int VARINT = 0;
    private static final int LENGTH_DELIMITED = 2;

    private final List<Body> pieces = new ArrayList<>();

    ProtoMessage add(int field, long value) {
        return varint((long) field << 3 | VARINT).varint(value);
    }

    ProtoMessage add(int field, String value) {
        return add(field, Body.of(value.getBytes(UTF_8)));
    }

    ProtoMessage add(int field, ProtoMessage message) {
        return add(field, message.toBody());
    }

    ProtoMessage add(int field, Body value) {
        varint((long) field << 3 | LENGTH_DELIMITED)
                .varint(value.length())
                .pieces
                .add(value);
        return this;
    }

    ProtoMessage addPacked(int field, long[] values) {
        var bytes = new ByteArrayOutputStream();
        Arrays.stream(values).forEach(value -> bytes.writeBytes(bytesOf(value)));
        return add(field, Body.of(bytes.toByteArray()));
    }

    Body toBody() {
        return Body.of(List.copyOf(pieces));
    }

    private ProtoMessage varint(long value) {
        pieces.add(Body.of(bytesOf(value)));
        return this;
    }

    private static byte[] bytesOf(long value) {
        byte[] bytes = new byte[10];
        int length = 0;
        long rest = value;
        for (; rest >>> 7 != 0; rest >>>= 7) {
            bytes[length++] = (byte) (rest | 0x80);
        }
        bytes[length++] = (byte) rest;
        return Arrays.copyOf(bytes, length);
    }
}

package dev.weft.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Damages sound inputs, with a liking for the numbers that lengths and counts are tested least with. */
record Mutator(List<byte[]> seeds, Random random) {
    private static final long[] EDGES = {
        0,
        1,
        -1,
        -16,
        127,
        255,
        65_536,
        1 << 24,
        200_000_000,
        1 << 30,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        1L << 40,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };
    private static final Pattern TOKEN = Pattern.compile("\\w+|\\W");
    private static final Pattern NUMBER = Pattern.compile("[0-9]+");
    private static final int REPEATED_BYTES_MAX = 20_000;

    byte[] next() {
        byte[] input = seed();
        do {
            input = input.length == 0 ? seed() : damage(input);
        } while (random.nextInt(3) == 0);
        return input;
    }

    private byte[] damage(byte[] input) {
        int at = random.nextInt(input.length);
        int few = 1 + random.nextInt(8);
        long edge = EDGES[random.nextInt(EDGES.length)];
        ByteOrder order = random.nextBoolean() ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN;
        return switch (random.nextInt(12)) {
            case 0, 1 -> overwrite(input, at, (byte) (input[at] ^ 1 << random.nextInt(8)));
            case 2 -> overwrite(input, at, (byte) random.nextInt());
            case 3 ->
                overwrite(
                        input,
                        at,
                        ByteBuffer.allocate(4).order(order).putInt((int) edge).array());
            case 4 -> overwrite(input, at, varint(edge));
            case 5 -> splice(input, at, 1, varint(edge));
            case 6 -> splice(input, at, random.nextInt(4) == 0 ? input.length : few);
            case 7 -> splice(input, at, 0, repeated(input, at, few));
            case 8 -> replace(input, NUMBER, String.valueOf(edge));
            case 9, 10 -> {
                String other = new String(seed(), ISO_8859_1);
                yield replace(
                        input,
                        TOKEN,
                        match(other, TOKEN).map(MatchResult::group).orElse(""));
            }
            default -> {
                byte[] other = seed();
                int from = random.nextInt(other.length);
                yield overwrite(input, at, Arrays.copyOfRange(other, from, Math.min(other.length, from + 4 * few)));
            }
        };
    }

    /** Repeats a stretch of the input, now and then very often, which is what overflows a stack. */
    private byte[] repeated(byte[] input, int at, int length) {
        int times = random.nextInt(20) == 0 ? REPEATED_BYTES_MAX / length : 1 + random.nextInt(4);
        return new String(input, at, Math.min(length, input.length - at), ISO_8859_1)
                .repeat(times)
                .getBytes(ISO_8859_1);
    }

    private byte[] replace(byte[] input, Pattern pattern, String text) {
        return match(new String(input, ISO_8859_1), pattern)
                .map(found -> splice(input, found.start(), found.end() - found.start(), text.getBytes(ISO_8859_1)))
                .orElse(input);
    }

    private Optional<MatchResult> match(String text, Pattern pattern) {
        Matcher matcher = pattern.matcher(text);
        if (!matcher.find(random.nextInt(text.length()))) {
            return Optional.empty();
        }
        // The first may be only the tail of a word.
        MatchResult first = matcher.toMatchResult();
        return Optional.of(matcher.find() ? matcher.toMatchResult() : first);
    }

    /** Encodes a number as Thrift and Parquet do, signed or not. */
    private byte[] varint(long value) {
        var bytes = new ByteArrayOutputStream();
        long left = random.nextBoolean() ? value : value << 1 ^ value >> 63;
        for (; left >>> 7 != 0; left >>>= 7) {
            bytes.write((int) left | 0x80);
        }
        bytes.write((int) left);
        return bytes.toByteArray();
    }

    private byte[] seed() {
        return seeds.get(random.nextInt(seeds.size()));
    }

    private static byte[] overwrite(byte[] input, int at, byte... bytes) {
        byte[] output = input.clone();
        System.arraycopy(bytes, 0, output, at, Math.min(bytes.length, input.length - at));
        return output;
    }

    private static byte[] splice(byte[] input, int at, int removed, byte... inserted) {
        int rest = Math.max(0, input.length - at - removed);
        return ByteBuffer.allocate(at + inserted.length + rest)
                .put(input, 0, at)
                .put(inserted)
                .put(input, input.length - rest, rest)
                .array();
    }
}

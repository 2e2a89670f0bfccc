package dev.weft.training.scoring.metrics;

import dev.weft.training.encoding.exact.ExactSum;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Optional;

/** The exact total weight of some rows. A {@link Ranking} has many, so rows that weigh 1 are only counted. */
final class Weight {
    private long ones;
    private Optional<ExactSum> others = Optional.empty();

    void add(double weight) {
        if (weight == 1) {
            ones++;
        } else {
            others().add(weight);
        }
    }

    void add(Weight other) {
        ones += other.ones;
        other.others.ifPresent(sum -> others().add(sum));
    }

    double value() {
        return ones + others.map(ExactSum::value).orElse(0.0);
    }

    void writeTo(ByteArrayOutputStream out) {
        byte[] sum = others.map(ExactSum::toBytes).orElse(new byte[0]);
        out.writeBytes(ByteBuffer.allocate(Long.BYTES + Short.BYTES)
                .putLong(ones)
                .putShort((short) sum.length)
                .array());
        out.writeBytes(sum);
    }

    static Weight readFrom(ByteBuffer bytes) {
        Weight weight = new Weight();
        weight.ones = bytes.getLong();
        byte[] sum = new byte[bytes.getShort()];
        bytes.get(sum);
        weight.others = sum.length == 0 ? Optional.empty() : Optional.of(ExactSum.fromBytes(sum));
        return weight;
    }

    private ExactSum others() {
        if (others.isEmpty()) {
            others = Optional.of(new ExactSum());
        }
        return others.get();
    }
}

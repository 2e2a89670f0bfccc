package dev.weft.store.upkeep;

import dev.weft.cluster.base.Clock;
import dev.weft.cluster.base.Deadline;
import dev.weft.store.FileRef;
import dev.weft.store.disk.LocalCopies;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Slowly reads every copy, so that rot is found while the other copies are still good. A failed read does the rest. */
public final class Scrubber {
    private static final int BYTES_PER_STEP = 2 << 20;
    private static final int BYTES_PER_READ = 256 << 10;

    /** What opening a file is charged as, however small it is. */
    private static final int BYTES_PER_READ_MIN = 32 << 10;

    private static final Duration PASS_INTERVAL_MIN = Duration.ofSeconds(30);

    private final LocalCopies copies;
    private final Clock clock;
    private final RandomGenerator random;
    private final ByteBuffer buffer = ByteBuffer.allocate(BYTES_PER_READ);
    private final List<FileRef> left = new ArrayList<>();
    private long position;
    private Deadline nextPass;

    public Scrubber(LocalCopies copies, Clock clock, RandomGenerator random) {
        this.copies = copies;
        this.clock = clock;
        this.random = random;
        this.nextPass = Deadline.after(Duration.ZERO, clock);
    }

    public void step() {
        if (left.isEmpty() && nextPass.passed()) {
            nextPass = Deadline.after(PASS_INTERVAL_MIN, clock);
            left.addAll(copies.good());
            // Otherwise a node that restarts often would never reach its last files.
            Collections.shuffle(left, random);
        }
        for (int budget = BYTES_PER_STEP; budget > 0 && !left.isEmpty(); ) {
            FileRef file = left.getLast();
            int length = (int) Math.min(BYTES_PER_READ, file.size() - position);
            boolean good = copies.read(file, position, buffer.clear().limit(length));
            position += length;
            budget -= Math.max(length, BYTES_PER_READ_MIN);
            if (!good || position == file.size()) {
                left.removeLast();
                position = 0;
            }
        }
    }
}

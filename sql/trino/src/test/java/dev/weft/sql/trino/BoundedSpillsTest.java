package dev.weft.sql.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.DiskReserve;
import io.trino.operator.SpillContext;
import io.trino.spiller.SingleStreamSpillerFactory;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

final class BoundedSpillsTest {
    private static final long DISK_BYTES = 1 << 30;
    private static final long PAGE_BYTES = 1 << 20;

    @Test
    void aSpillThatGrowsWithoutEndFailsWhileOthersStillHaveRoom() {
        var spilled = new AtomicLong();
        var counter = new AtomicReference<SpillContext>();
        SingleStreamSpillerFactory files = (_, context, _, _) -> {
            counter.set(context);
            return null;
        };
        new BoundedSpills(files, new DiskReserve(() -> DISK_BYTES - spilled.get()), spilled::get)
                .create(List.of(), spilled::addAndGet, null, false);

        assertThatThrownBy(() -> {
                    while (spilled.get() < DISK_BYTES) {
                        counter.get().updateBytes(PAGE_BYTES);
                    }
                })
                .hasMessageContaining("cannot spill more to its disk (the disk is full)");
        assertThat(spilled.get()).isGreaterThan(DISK_BYTES / 2);
        assertThat(DISK_BYTES - spilled.get()).isGreaterThan(DiskReserve.BYTES + spilled.get() / 4);

        counter.get().updateBytes(-spilled.get());
        assertThat(spilled).hasValue(0);
    }
}

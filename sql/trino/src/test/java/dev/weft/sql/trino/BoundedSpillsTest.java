package dev.weft.sql.trino;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weft.cluster.base.DiskReserve;
import io.trino.operator.SpillContext;
import io.trino.spi.QueryId;
import io.trino.spi.StandardErrorCode;
import io.trino.spi.TrinoException;
import io.trino.spiller.SingleStreamSpillerFactory;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        new BoundedSpills(files, new DiskReserve(() -> DISK_BYTES - spilled.get()), spilled::get, Optional::empty)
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

    /** A job fails for the first of these errors, and waits out the second. */
    @ParameterizedTest
    @CsvSource({"0, 0, EXCEEDED_SPILL_LIMIT", "200, 0, OUT_OF_SPILL_SPACE", "0, 600, OUT_OF_SPILL_SPACE"})
    void aJobsScanIsBlamedOnlyForADiskThatItHasFilledItself(
            long othersSpillMegabytes, long storedMegabytes, StandardErrorCode expected) {
        var spilled = new AtomicLong(othersSpillMegabytes << 20);
        var counter = new AtomicReference<SpillContext>();
        SingleStreamSpillerFactory files = (_, context, _, _) -> {
            counter.set(context);
            return null;
        };
        var reserve = new DiskReserve(() -> DISK_BYTES - (storedMegabytes << 20) - spilled.get());
        new BoundedSpills(files, reserve, spilled::get, () -> Optional.of(new QueryId("scan")))
                .create(List.of(), spilled::addAndGet, null, false);

        assertThatThrownBy(() -> {
                    while (spilled.get() < DISK_BYTES) {
                        counter.get().updateBytes(PAGE_BYTES);
                    }
                })
                .isInstanceOfSatisfying(
                        TrinoException.class, e -> assertThat(e.getErrorCode()).isEqualTo(expected.toErrorCode()));
    }
}

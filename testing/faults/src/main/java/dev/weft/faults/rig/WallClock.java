package dev.weft.faults.rig;

import dev.weft.harness.Command;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** One node's time of day, which libfaketime lets us set. Its monotonic clock is left alone. */
public final class WallClock {
    private final Path file;

    WallClock(Path file) {
        this.file = file;
        setOffset(0);
    }

    /** Sets the clock off by so many seconds. The node notices within a second. */
    public void setOffset(long seconds) {
        Sandbox.shell("echo %+d > '%2$s.new'; mv '%2$s.new' '%2$s'", seconds, file);
    }

    /** The variables that load libfaketime into a node. The dynamic linker expands $LIB. */
    Map<String, String> environment() {
        return Map.of(
                "LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1",
                "FAKETIME_TIMESTAMP_FILE", file.toString(),
                "FAKETIME_CACHE_DURATION", "1",
                "FAKETIME_DONT_FAKE_MONOTONIC", "1",
                "FAKETIME_FORCE_MONOTONIC_FIX", "0",
                "NO_FAKE_STAT", "1");
    }

    /** Fails unless the clock can be set. Without the library the linker only warns, and no clock would ever jump. */
    void checkWorks() {
        setOffset(-System.currentTimeMillis() / 2000);
        long seen = Long.parseLong(
                Command.run(List.of("date", "+%s"), environment()).out().strip());
        setOffset(0);
        if (seen > System.currentTimeMillis() / 1500) {
            throw new IllegalArgumentException("Clock jumps need the package libfaketime");
        }
    }
}

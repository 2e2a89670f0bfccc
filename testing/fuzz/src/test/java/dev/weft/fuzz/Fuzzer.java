package dev.weft.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Gives a reader 100,000 damaged copies of sound inputs. It may accept each, or refuse it in the ways that its callers
 * expect; it may not throw anything else, run on, or allocate much. {@code -Dfuzz.seed} and {@code -Dfuzz.inputs} try others.
 */
public final class Fuzzer {
    private static final int INPUTS = Integer.getInteger("fuzz.inputs", 100_000);
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int HANG_SECONDS = 60;
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    public interface Reader {
        void read(byte[] input) throws Exception;
    }

    private final String name;
    private final List<byte[]> seeds;
    private final Map<String, String> findings = new TreeMap<>();
    private final AtomicInteger done = new AtomicInteger();
    private List<Class<? extends Exception>> refusals = List.of();
    private long allocationMax = 16 << 20;
    private volatile byte[] current;
    private int accepted;
    private long allocationSeen;

    private Fuzzer(String name, List<byte[]> seeds) {
        this.name = name;
        this.seeds = seeds;
    }

    public static Fuzzer of(String name, List<byte[]> seeds) {
        return new Fuzzer(name, seeds);
    }

    public static Fuzzer ofText(String name, String... seeds) {
        return of(
                name,
                Stream.of(seeds)
                        .map(seed -> seed.getBytes(StandardCharsets.UTF_8))
                        .toList());
    }

    public Fuzzer refusingWith(List<Class<? extends Exception>> expected) {
        refusals = expected;
        return this;
    }

    /** Counts all that one input allocates on the heap, not only what is live at once. */
    public Fuzzer allocatingAtMost(long bytes) {
        allocationMax = bytes;
        return this;
    }

    public void run(Reader reader) throws Exception {
        for (byte[] seed : seeds) {
            reader.read(seed);
        }
        Thread worker = Thread.ofPlatform().daemon().start(() -> {
            Mutator mutator = new Mutator(seeds, new Random(SEED));
            for (; done.get() < INPUTS; done.incrementAndGet()) {
                current = mutator.next();
                attempt(reader, current);
            }
        });
        for (int before = 0; !worker.join(Duration.ofSeconds(HANG_SECONDS)); before = done.get()) {
            assertThat(done.get())
                    .as("%s hangs on %s at %s", name, keep(current), List.of(worker.getStackTrace()))
                    .isGreaterThan(before);
        }
        System.out.printf(
                "%s: %d inputs, %d accepted, at most %d kB allocated%n",
                name, done.get(), accepted, allocationSeen >> 10);
        assertThat(findings.entrySet()).as(name).isEmpty();
        assertThat(done.get()).isEqualTo(INPUTS);
        assertThat(accepted).as("inputs that %s accepted", name).isBetween(1, INPUTS - 1);
    }

    private void attempt(Reader reader, byte[] input) {
        long before = THREADS.getCurrentThreadAllocatedBytes();
        String end = "success";
        try {
            reader.read(input);
            accepted++;
        } catch (Throwable e) {
            end = e.getClass().getSimpleName();
            if (refusals.stream().noneMatch(type -> type.isInstance(e))
                    || Throwables.getRootCause(e) instanceof Error) {
                String place = Stream.of(Throwables.getRootCause(e).getStackTrace())
                        .limit(5)
                        .toList()
                        .toString();
                findings.computeIfAbsent(end + " at " + place, _ -> e.getMessage() + " on " + keep(input) + "\n");
            }
        }
        long allocated = THREADS.getCurrentThreadAllocatedBytes() - before;
        allocationSeen = Math.max(allocationSeen, allocated);
        if (allocated > allocationMax) {
            findings.computeIfAbsent("allocation before " + end, _ -> allocated + " bytes on " + keep(input) + "\n");
        }
    }

    private Path keep(byte[] input) {
        try {
            return Files.write(Path.of("target", name.replace(' ', '-') + "-" + done.get() + ".input"), input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

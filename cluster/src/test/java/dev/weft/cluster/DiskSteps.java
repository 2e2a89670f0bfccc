package dev.weft.cluster;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.lang.StackWalker.StackFrame;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The disk of one gateway, which fails each kind of step the first time that the running replica takes it. A kind is an
 * operation with the code that asks for it. The steps of mending are left to {@code CatalogFolderTest}.
 */
public final class DiskSteps {
    /** Every thread of a gateway descends from the one that started it. */
    private static final ThreadLocal<DiskSteps> OF_THIS_GATEWAY = new InheritableThreadLocal<>();

    private static final int CALLERS_NAMED = 3;

    private final Predicate<String> chosen;
    private final Set<String> failed = ConcurrentHashMap.newKeySet();
    private volatile boolean well;

    DiskSteps(Predicate<String> chosen) {
        this.chosen = chosen;
    }

    void putUnder(Runnable launch) {
        OF_THIS_GATEWAY.set(this);
        try {
            launch.run();
        } finally {
            OF_THIS_GATEWAY.remove();
        }
    }

    Set<String> failed() {
        return failed;
    }

    void heal() {
        well = true;
    }

    /** {@link SteppingLoader} adds the calls of this method. */
    public static void step(String operation) throws IOException {
        DiskSteps disk = OF_THIS_GATEWAY.get();
        if (disk == null || disk.well) {
            return;
        }
        List<String> callers = StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName()
                                .matches("(org\\.apache\\.ratis\\.server|dev\\.weft\\.cluster\\.raft)\\..*"))
                        .map(DiskSteps::name)
                        .toList());
        if (callers.isEmpty() || callers.contains("CatalogFolder.mend")) {
            return;
        }
        String kind = callers.stream().limit(CALLERS_NAMED).collect(joining(" < ", operation + " in ", ""));
        if (disk.chosen.test(kind) && disk.failed.add(kind)) {
            throw new IOException("The disk failed to " + kind);
        }
    }

    private static String name(StackFrame frame) {
        return frame.getClassName().replaceFirst(".*\\.", "") + "." + frame.getMethodName();
    }
}

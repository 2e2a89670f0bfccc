package dev.weft.sql.trino.mend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.weft.sql.preempt.Stops;
import java.lang.reflect.Method;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

final class CacheMendsTest {
    @Test
    void aQueryThatWaitsForAStoppedLoaderGetsItsEntry() throws Exception {
        RuntimeException stop = Stops.remember(new CancellationException("The query has ended"));
        Stops.forget();
        assertThat(waitingBehind(new IllegalStateException(stop)).get()).isEqualTo("its own");
    }

    @Test
    void anyOtherFailureIsShared() throws Exception {
        var failure = new IllegalArgumentException("No such type");
        assertThatThrownBy(waitingBehind(failure)::get).rootCause().isSameAs(failure);
    }

    /** Asks for an entry that another thread is loading, and has that thread fail. */
    private static FutureTask<Object> waitingBehind(RuntimeException failure) throws ReflectiveOperationException {
        ClassLoader mended = new MendedClasses(Cache.class.getPackageName());
        Class<?> builder = mended.loadClass(CacheBuilder.class.getName());
        Object cache = builder.getMethod("build")
                .invoke(builder.getMethod("newBuilder").invoke(null));
        Method get = mended.loadClass(Cache.class.getName()).getMethod("get", Object.class, Callable.class);
        var other = new FutureTask<>(() -> get.invoke(cache, "key", (Callable<String>) () -> "its own"));
        Callable<String> loader = () -> {
            Thread waiting = Thread.ofPlatform().start(other);
            while (!(LockSupport.getBlocker(waiting) instanceof Future)) {
                Thread.onSpinWait();
            }
            throw failure;
        };
        assertThatThrownBy(() -> get.invoke(cache, "key", loader)).hasStackTraceContaining(failure.toString());
        return other;
    }
}

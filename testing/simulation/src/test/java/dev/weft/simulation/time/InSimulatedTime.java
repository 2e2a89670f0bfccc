package dev.weft.simulation.time;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/** Gives a test class a copy of Weft whose threads, locks, waits and clocks belong to a {@link Scheduler}. */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(RewritingInterceptor.class)
public @interface InSimulatedTime {
    /** Classes with further stand-ins, beside those of {@link Jdk}. {@link Rewriter} says what a stand-in is. */
    Class<?>[] standIns() default {};
}

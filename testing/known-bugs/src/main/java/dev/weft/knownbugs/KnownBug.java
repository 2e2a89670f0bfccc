package dev.weft.knownbugs;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows a bug which is still open. The test is run, and counts as skipped while it fails for the
 * stated reason. It fails the suite if it passes, or if it fails for another reason.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** The name of the bug's file in {@code journal/bugs}, without its ending. */
    String value();

    /** A text that the message of the failure, or of one of its causes, must contain. */
    String failsWith();
}

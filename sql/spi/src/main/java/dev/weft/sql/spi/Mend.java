package dev.weft.sql.spi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a public static method that the engine's {@code MendingAgent} puts in the place of one of Trino's. It is given a handle on
 * Trino's method, then the receiver if there is one, and then the arguments. {@code Object} stands for any class that
 * we cannot name.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Mend {
    /** The class from {@code io/trino/} on, or any other in full after a slash, and after a dot the method. */
    String value();

    /**
     * For a mend that changes a scalar function's result, the {@code DataFormat} of the first release that has it. A version that was
     * trained earlier computes its {@code TRANSFORM} without the mend.
     */
    int since() default 0;
}

package dev.weft.sql.spi;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Says which fault a {@link Mend} cures. Each mend has this or {@link SameAs}. The texts are Markdown, and {@code MendsTest} makes them a
 * row of the table in the module's README.
 */
@Retention(RetentionPolicy.CLASS)
@Target(ElementType.METHOD)
public @interface Fault {
    /** What goes wrong without the mend. */
    String is();

    String cure();

    /** The script or the test that fails without the mend. */
    String test();

    /** Marks a mend that is a part of another's cure. */
    @Retention(RetentionPolicy.CLASS)
    @Target(ElementType.METHOD)
    @interface SameAs {
        /** The mend that has the {@link Fault}, as its class's simple name, a dot and its method. */
        String value();
    }
}

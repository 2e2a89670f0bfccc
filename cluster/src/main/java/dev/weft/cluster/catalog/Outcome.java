package dev.weft.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** The catalog's final decision on a transaction. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
    @Type(value = Outcome.Committed.class, name = "committed"),
    @Type(value = Outcome.Conflict.class, name = "conflict")
})
public sealed interface Outcome {
    record Committed(long revision) implements Outcome {}

    /** Nothing was written, and nothing ever will be under this request id. */
    record Conflict(long revision, Condition failed) implements Outcome {}

    /** The revision at which it was decided. */
    long revision();

    default boolean committed() {
        return this instanceof Committed;
    }
}

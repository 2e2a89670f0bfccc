package dev.weft.cluster.catalog;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** The catalog's final decision on a transaction. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
@JsonSubTypes({
    @Type(value = TransactionOutcome.Committed.class, name = "committed"),
    @Type(value = TransactionOutcome.Conflict.class, name = "conflict")
})
public sealed interface TransactionOutcome {
    record Committed(long revision) implements TransactionOutcome {}

    /** Nothing was written, and nothing ever will be under this request id. */
    record Conflict(long revision, Condition failed) implements TransactionOutcome {}

    /** The revision at which it was decided. */
    long revision();

    default boolean committed() {
        return this instanceof Committed;
    }
}

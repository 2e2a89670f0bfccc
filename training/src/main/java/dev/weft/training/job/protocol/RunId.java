package dev.weft.training.job.protocol;

import com.fasterxml.jackson.annotation.JsonProperty;

/** One attempt of one job. On the wire, the attempt is called {@code epoch}. */
public record RunId(long job, @JsonProperty("epoch") long attempt) {
    @Override
    public String toString() {
        return job + "." + attempt;
    }
}

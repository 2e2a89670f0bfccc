package dev.weft.trainer.job.protocol;

import dev.weft.store.Lease;
import java.util.Map;

/** A grant, and the lease under which to write each version that it keeps. */
public record Permit(RunId run, Grant grant, Map<Long, Lease> leases) {}

package dev.weft.training.scoring;

/** The processor time that clients' long work may have on this node. */
public interface CpuQuota {
    void charge(long cpuNanos);

    /** How long until more work may be done. Zero means now. */
    long waitNanos();
}

package dev.weft.trainer.score;

/** The processor time that clients' long work may have on this node. */
public interface Ration {
    void charge(long cpuNanos);

    /** How long until more work may be done. Zero means now. */
    long waitNanos();
}

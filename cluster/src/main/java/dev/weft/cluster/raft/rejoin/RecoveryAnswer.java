package dev.weft.cluster.raft.rejoin;

/**
 * What a gateway did when {@code weft recover} reached it.
 *
 * @param description continues a sentence that begins with the gateway's address
 */
public record RecoveryAnswer(boolean changed, String description) {
    public static final RecoveryAnswer NOT_WAITING = new RecoveryAnswer(false, "was not waiting");

    public static RecoveryAnswer goesOn(String obstacle) {
        return new RecoveryAnswer(true, "will go on, although " + obstacle);
    }

    public static RecoveryAnswer refused(String reason) {
        return new RecoveryAnswer(false, "cannot go on, because " + reason);
    }
}

package dev.weft.sql.tables.catalog;

import dev.weft.cluster.catalog.CatalogUnavailable;
import io.trino.spi.ErrorCode;
import io.trino.spi.ErrorCodeSupplier;
import io.trino.spi.ErrorType;
import io.trino.spi.TrinoException;

/** Errors that clients can tell apart by name. */
public enum WeftError implements ErrorCodeSupplier {
    /** No majority of the gateways answered. Nothing was changed, and the statement can be sent again. */
    CATALOG_UNAVAILABLE,
    /** The gateways stopped answering during a commit, or the statement was interrupted then. */
    OUTCOME_UNKNOWN,
    /** A node failed too late for the statement to be restarted unseen. Nothing was changed, and it can be sent again. */
    NODE_FAILED,
    /** No copy of a file can be read just now, or the statement's snapshot has expired. It can be sent again. */
    FILE_UNAVAILABLE,
    /** Every copy of a file is gone. Sending the statement again is of no use until a disk is back. */
    FILE_LOST,
    /** New files could not be stored, for want of machines or of room, or were given up. Nothing was changed. */
    CANNOT_STORE_FILES;

    private static final int FIRST_CODE = 0x7E00_0000;

    @Override
    public ErrorCode toErrorCode() {
        return new ErrorCode(FIRST_CODE + ordinal(), name(), ErrorType.EXTERNAL);
    }

    /** The error for an outage in a statement that makes its one commit through {@code Catalog.update}. */
    public static TrinoException ofCommand(CatalogUnavailable outage) {
        return outage instanceof CatalogUnavailable.DuringCommit
                ? OUTCOME_UNKNOWN.withoutRestart(
                        outage.getMessage() + "; send SETTLE WRITES and look before repeating it", outage)
                : CATALOG_UNAVAILABLE.withoutRestart(
                        outage.getMessage() + "; nothing was changed, and the statement can be retried", outage);
    }

    /** Makes an error after which the engine does not restart the statement, as it otherwise would if it could. */
    public TrinoException withoutRestart(String message, Throwable cause) {
        ErrorCode code = new ErrorCode(toErrorCode().getCode(), name(), ErrorType.EXTERNAL, true);
        return new TrinoException(() -> code, message, cause);
    }

    public TrinoException because(String message, Throwable cause) {
        return new TrinoException(this, message, cause);
    }
}

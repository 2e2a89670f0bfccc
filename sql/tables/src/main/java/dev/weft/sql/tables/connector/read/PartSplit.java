package dev.weft.sql.tables.connector.read;

import dev.weft.sql.spi.statement.WorkUnit;
import io.trino.spi.HostAddress;
import java.util.List;

/** A part of a provided table or of a table function. */
public record PartSplit(WorkUnit part, List<HostAddress> hosts) implements WorkUnit.Carrier {
    @Override
    public boolean isRemotelyAccessible() {
        return !part.gateway();
    }

    @Override
    public List<HostAddress> getAddresses() {
        return hosts;
    }

    @Override
    public long getRetainedSizeInBytes() {
        return 256 + part.payload().length();
    }
}
